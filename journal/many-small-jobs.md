# A night of many small jobs on 25 hosts

## Question for real hosts

One machine shows the coordinators' limit, but not the cost of the network, nor whether the cores stay busy when transfers take time.
Where does the time of 5,925 mostly small jobs go on 25 hosts of 4 cores, and what does each change gain there?

A second question, on the same hosts: do jobs over a billion rows still collapse on 1,000 workers of 256 MB? A dozen workers on one machine cannot show the number of transfers.

/** Real HDFS and Kerberos servers on 127.0.0.1, for tests and benchmarks. */
package io.willow.filesystem.minicluster;

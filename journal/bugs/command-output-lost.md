# Commands exited 0 when their output was lost

Found by a model that did not write the code (clients-11 and its leads; clients-24).

- Symptom: Listings on a full disk exited 0, `sql` with a closed output crashed, and `sql -` replaced invalid UTF-8.
- Cause: `System.out` hides errors, `sql` closed descriptor 1, and standard input was decoded leniently.
- Fix: `WillowCommand` checks the stream, `sql` only flushes, and invalid input is refused. The run id of `examples/nightly-step.sh` now has the directory's name.
- Test: `CommandLineTest.lostOutputOrUndecodableInputIsAnError`.

# A child JVM's crash report was committed as rows

Found by a model that did not write the code, while it tested the fix of [a caught allocation failure](function-catches-failed-allocation.md).

- **Symptom:** A function's background thread failed to allocate a direct buffer. The job committed thousands of wrong rows, one of them with the text of the JVM's report.
- **Cause:** That fix aborts the JVM, whose report goes to descriptor 1. The main thread was writing a reply to the same descriptor.
- **Fix:** The child moves its replies to another descriptor at its start, and descriptor 1 becomes the error stream. That covers native libraries too.
- **Rejected:** Suppressing the report, from which the worker learns that memory was the cause.
- **Test:** `FunctionFaultTest.outputOnDescriptorOneIsNoPartOfAReply`.
- **Cost:** Each child JVM links one native call at its start; not measured.
- **Open, from the same fix:** Closing a large read-only mapping counts as allocated memory, and an allocator's optional reservation of 1 GB ends the process. Both fail the job with `LIMIT_EXCEEDED`.
  The kernel keeps no peak of a process's data alone, and without these checks a failed allocation can be committed as NULL, which is worse.

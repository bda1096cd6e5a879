# A worker could read a truncated `kernels.compile-commands`

Found by a model that did not write the code.

- **Symptom:** One cluster started its workers while another's first start wrote the file.
- **Cause:** The file was written in place.
- **Fix:** It is replaced atomically.
- **Test:** `KernelCompileCommandsTest.readerOfTheFileIsUnaffectedByItsReplacement`
- **Cost:** None.

# A statement that did not read a lazy cache stored its rows

Found by a model that did not write the code.

- **Symptom:** After `CACHE LAZY TABLE`, `EXPLAIN`, `DESCRIBE` or a query of another stored view fixed the rows, so the first reader missed a later write.
- **Cause:** Every statement with a query counted as a reader, and every stored view as a reader of all cached ones.
- **Fix:** `CacheTracker` skips those statements, and follows the inputs of the views that the catalog or the script defines.
- **Test:** `CachedViewTest.onlyAReaderStoresALazyCache`.
- **Remains:** A name of a metastore, or one that another unfinished job defines, still counts as a reader. Scripts are split without them.
- **Rejected, not built:** A job that stores the rows only if its snapshot shows that the reader reaches the view. The script would not know the result, so each later statement with such a name would need that job too. It would also lock the reader's inputs whole, which gives readers of single partitions false dependency cycles.

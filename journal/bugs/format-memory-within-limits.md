# Wide nested columns and high compression levels failed within the limits

Found by a model that did not write the code (formats-2, 9).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Rows of 5 KB exceeded the row size limit if an array or inner struct had 400 leaves | Only a top-level struct was decoded in parts | Structs are divided at any depth, and the parts are merged element by element | `FormatContractTest.readsWideStructsInsideOtherTypesAtItsMinimum` |
| Avro with xz level 9 needed 64 MB | The library allocates the stated dictionary | The header's size is lowered to 2 MB, the most that a block may have | `AvroScanTest.readsABlockThatStatesALargeWindow` |
| Avro with zstandard level 12 exceeded the window limit | Blocks above 256 KB were streamed | Up to 1.5 MB they are decompressed whole, which needs no window | The same |

- **Cost:** A scan that is short of memory now walks each element of a wide struct, where it concatenated the parts. That was not measured.

package io.willow.format.parquet.read;

import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.codec.Decompressor;
import io.willow.format.io.InputFile;
import io.willow.format.parquet.RowGroupMetadata;
import io.willow.memory.Scratch;

/**
 * What the column readers of one row group share.
 *
 * @param maxWholePageBytes larger pages are decompressed incrementally
 * @param compressedPage holds a page between its read and its decompression
 */
record ReadContext(
    InputFile file,
    int readAheadBytes,
    int maxWholePageBytes,
    RowGroupMetadata rowGroup,
    Scratch scratch,
    BufferAllocator allocator,
    Decompressor decompressor,
    Buffer compressedPage) {
  ReadContext(
      InputFile file,
      int readAheadBytes,
      int maxWholePageBytes,
      RowGroupMetadata rowGroup,
      Scratch scratch,
      BufferAllocator allocator) {
    this(
        file,
        readAheadBytes,
        maxWholePageBytes,
        rowGroup,
        scratch,
        allocator,
        new Decompressor(allocator),
        allocator.newBuffer());
  }
}

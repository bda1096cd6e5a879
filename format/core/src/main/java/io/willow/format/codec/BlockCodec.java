package io.willow.format.codec;

/** A codec whose blocks are compressed and decompressed whole. DEFLATE has no zlib header. */
public enum BlockCodec {
  NONE,
  DEFLATE,
  SNAPPY,
  LZ4,
  LZO,
  ZSTD,
  BROTLI
}

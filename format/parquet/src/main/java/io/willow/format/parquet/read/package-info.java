/**
 * The Parquet reader, in layers: split, row group, batch, column, page, values. Native memory has
 * no bounds checks, so decoders take their input through {@link
 * io.willow.format.buffer.ByteWindow}, and overread by no more than the 64 bytes that the pool
 * allows.
 */
package io.willow.format.parquet.read;

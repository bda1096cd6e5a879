/**
 * Table files. Coordinators start at {@link io.willow.format.table.FileCatalog}, which needs only
 * heap. Tasks read with {@link io.willow.format.scan.SplitScanner} and write with {@link
 * io.willow.format.parquet.write.ParquetWriter}, whose buffers come from the pool.
 */
package io.willow.format;

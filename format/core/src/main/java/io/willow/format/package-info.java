/**
 * Table files. Coordinators start at {@link io.willow.format.table.FileCatalog}, which needs only
 * heap. Tasks read with {@link io.willow.format.scan.SplitScanner} and write with a {@link
 * io.willow.format.RowWriter}, whose buffers come from the pool. Each format implements {@link
 * io.willow.format.Format} in a module of its own.
 */
package io.willow.format;

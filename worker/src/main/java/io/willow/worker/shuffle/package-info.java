/**
 * The materialized shuffle.
 *
 * <p>A map task's {@link io.willow.worker.shuffle.ShuffleWriter} buffers rows, sorts them by
 * partition and encodes them as checksummed columnar <em>blocks</em>. Each flush of the buffer is
 * one <em>run</em>: a byte stream in unpinned pool pages, ordered by partition. The bytes of one
 * partition range in one run are a <em>segment</em>.
 *
 * <p>A reduce task's {@link io.willow.worker.shuffle.ShuffleReader} makes one request to each
 * source worker, whose response is the concatenation of the segments of all its map tasks. The
 * reader pulls bytes into a buffer of its own, so the TCP window is its credit to the sender. A
 * sender that has no credit holds no pool memory.
 */
package io.willow.worker.shuffle;

/** The row storage, hashing and spill partitions that hash aggregation and hash join share. */
package io.willow.exec.hash;

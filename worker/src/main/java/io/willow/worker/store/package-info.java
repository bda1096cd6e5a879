/**
 * A worker's part of the replicated table store: immutable, checksummed files called blocks.
 *
 * <p>A block exists once it is synced and renamed into the block directory, so a crash leaves no
 * partial block. Workers keep no index of their own: the catalog says which blocks are needed, the
 * directory says which are here, and coordinators repair and collect the difference.
 */
package io.willow.worker.store;

/** Embeds Apache Ratis as a log of opaque entries that tolerates old and erased disks. */
package io.willow.coordinator.raft;

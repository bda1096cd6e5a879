/**
 * The duties of the Raft leader: job admission, driver assignment, repair and garbage collection.
 */
package io.willow.coordinator.leader;

/** Forwards, merges, replicates and frees shuffle output. */
package io.willow.coordinator.driver.shuffle;

/** Runs jobs: stages, task attempts, retries, adoption after a failover, and the commit. */
package io.willow.coordinator.driver;

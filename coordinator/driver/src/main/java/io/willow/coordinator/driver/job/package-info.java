/** Sequences a job's stages, retries them, and adopts running tasks after a failover. */
package io.willow.coordinator.driver.job;

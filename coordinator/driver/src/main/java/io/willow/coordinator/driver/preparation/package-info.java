/** What a driver needs from planning: a job's stages, splits and committer. */
package io.willow.coordinator.driver.preparation;

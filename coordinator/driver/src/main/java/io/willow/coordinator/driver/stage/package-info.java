/** The state of a job's stages and tasks. */
package io.willow.coordinator.driver.stage;

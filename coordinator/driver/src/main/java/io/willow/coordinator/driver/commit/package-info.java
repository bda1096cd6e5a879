/** Commits a job's output, and releases the files that it does not commit. */
package io.willow.coordinator.driver.commit;

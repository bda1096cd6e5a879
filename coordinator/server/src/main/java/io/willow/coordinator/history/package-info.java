/** The history of runs, stages and worker memory: local to each coordinator, outside the log. */
package io.willow.coordinator.history;

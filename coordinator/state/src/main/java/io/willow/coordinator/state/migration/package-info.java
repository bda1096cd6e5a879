/** Reads the log entries and snapshots of earlier releases. See docs/stored-formats.md. */
package io.willow.coordinator.state.migration;

/** The event loop and the log interface on which the deterministic control logic runs. */
package io.willow.coordinator.runtime;

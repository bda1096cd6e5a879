/** Turns submitted statements into ordered jobs, and jobs into stages with splits. */
package io.willow.coordinator.planning;

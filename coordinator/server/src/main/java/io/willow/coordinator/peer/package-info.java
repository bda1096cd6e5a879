/** Requests between coordinators. */
package io.willow.coordinator.peer;

/** Implements the client API on request threads, on top of the event loop's state. */
package io.willow.coordinator.service;

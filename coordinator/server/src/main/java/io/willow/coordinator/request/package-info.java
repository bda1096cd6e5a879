/** What every request thread uses: its caller, the event loop, fences and errors. */
package io.willow.coordinator.request;

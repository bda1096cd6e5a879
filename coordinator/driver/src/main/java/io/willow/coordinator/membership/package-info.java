/** The workers connected to one coordinator, and failure detection. */
package io.willow.coordinator.membership;

/** When two jobs conflict, and graphs of the order that follows. */
package io.willow.coordinator.dependency;

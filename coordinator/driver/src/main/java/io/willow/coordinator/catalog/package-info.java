/** Finds the connector or external catalog that a name belongs to. */
package io.willow.coordinator.catalog;

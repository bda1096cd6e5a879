/** Creates a driver for each running job, and admits or suspends jobs by memory and disk space. */
package io.willow.coordinator.driver;

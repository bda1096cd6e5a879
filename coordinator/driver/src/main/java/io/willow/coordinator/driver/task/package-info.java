/** Places, launches, splits and completes task attempts. */
package io.willow.coordinator.driver.task;

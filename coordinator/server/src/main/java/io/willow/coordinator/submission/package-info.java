/** Validates runs and statements, and logs each exactly once. */
package io.willow.coordinator.submission;

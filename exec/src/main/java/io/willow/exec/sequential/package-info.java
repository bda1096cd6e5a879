/** Runs a task one operator at a time, for rows that are too wide for a pipeline. */
package io.willow.exec.sequential;

/** Runs the task attempts that drivers assign, and holds their state until it is released. */
package io.willow.worker.task;

/** Reads a reduce task's packets from local pages, forwarded copies and other workers. */
package io.willow.worker.shuffle.read;

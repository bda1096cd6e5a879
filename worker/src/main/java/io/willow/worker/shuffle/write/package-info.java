/** Turns a map task's rows into spools: partitioning, buffering and encoding. */
package io.willow.worker.shuffle.write;

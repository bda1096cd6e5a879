/** Internal: runs the scheduler's decisions on virtual threads, and implements reservations. */
package io.willow.memory.executor;

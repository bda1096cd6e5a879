/** Internal: grants, admission and core scheduling, as state machines without threads or I/O. */
package io.willow.memory.arbiter;

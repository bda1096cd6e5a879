/** Internal: spill files and the scheduling of their I/O. */
package io.willow.memory.spill;

/** Internal: address space, block allocation, pinning and eviction. */
package io.willow.memory.pool;

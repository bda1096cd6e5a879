/** Internal: address space, allocation, pinning and eviction. */
package io.willow.memory.pool;

/** Internal: address space, span allocation, pinning and eviction. */
package io.willow.memory.pool;

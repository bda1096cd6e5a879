package io.willow.memory;

/**
 * A limit on the resident size of the whole process. The pool shrinks when the JVM grows.
 *
 * @param limitBytes the limit on the pool plus the JVM's heap, code, stacks and native allocations
 * @param slackBytes stays unused, for what the JVM can allocate before the pool has shrunk
 * @param minPoolBytes the pool never shrinks below this size, and every task's minimum must fit it
 */
public record ProcessLimit(long limitBytes, long slackBytes, long minPoolBytes) {}

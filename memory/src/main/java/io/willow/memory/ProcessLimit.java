package io.willow.memory;

/**
 * A limit on the resident size of the whole process. The pool shrinks when the JVM grows.
 *
 * @param limitBytes the limit on the pool plus the JVM's heap, code, stacks and native allocations
 * @param slackBytes stays unused, for what the JVM can allocate before the pool has shrunk
 * @param guaranteedPoolBytes the part of the pool that a lone task's minimum may take, however
 *     large the JVM is. The pool is otherwise free to shrink to half of this
 */
public record ProcessLimit(long limitBytes, long slackBytes, long guaranteedPoolBytes) {}

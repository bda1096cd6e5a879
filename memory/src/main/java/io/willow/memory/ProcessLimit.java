package io.willow.memory;

import java.util.function.Consumer;

/**
 * A limit on the resident size of the whole process. The pool shrinks when the JVM grows.
 *
 * @param limitBytes the limit on the pool plus the JVM's heap, code, stacks and native allocations
 * @param slackBytes stays unused, for what the JVM can allocate before the pool has shrunk
 * @param guaranteedPoolBytes the part of the pool that a lone task's minimum may take
 * @param exhaustionHandler receives a description when the minimums and the trimmed JVM together
 *     are about to reach {@code limitBytes}. Only a new process can then stay below it
 */
public record ProcessLimit(
    long limitBytes,
    long slackBytes,
    long guaranteedPoolBytes,
    Consumer<String> exhaustionHandler) {
  public ProcessLimit(long limitBytes, long slackBytes, long guaranteedPoolBytes) {
    this(limitBytes, slackBytes, guaranteedPoolBytes, _ -> {});
  }
}

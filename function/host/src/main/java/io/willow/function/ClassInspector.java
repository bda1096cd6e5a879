package io.willow.function;

import com.sun.management.OperatingSystemMXBean;
import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.filesystem.FileStore;
import io.willow.function.ChildProcess.ChildException;
import io.willow.function.ChildProcess.Request;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.FunctionDescription;
import io.willow.plan.function.PinnedJar;
import io.willow.plan.function.UserCode;
import io.willow.plan.function.UserFunction;
import io.willow.plan.sizing.FunctionMinimums.ProcessKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a coordinator the result types of Java functions, which only their own code knows. It runs
 * that code in a few child processes, and remembers the answers. Thread-safe; its methods block.
 */
public final class ClassInspector {
  private static final int MAX_PROCESS_COUNT = 4;
  private static final int MAX_CACHED_COUNT = 10_000;
  private static final long MEMORY_BYTES = 256 << 20;
  private static final long MIN_BUDGET_BYTES = 512 << 20;
  private static final long MAX_BUDGET_BYTES = 4L << 30;
  private static final int HOST_SHARE_DIVISOR = 4;
  private static final long IDLE_SECONDS = 20;
  private static final int CONSTANT_SLACK_BYTES = 64 << 10;

  /** {@code arguments} are literals, or columns that stand for any other value of their type. */
  private record Question(
      ProcessKey process,
      String className,
      @Nullable DataType declaredType,
      @Nullable List<Expression> arguments) {}

  private record IdleChild(ProcessKey key, ChildProcess child) {}

  private final FunctionConfig config;
  private final JarCache jars;
  private final ChildLauncher launcher;
  private final Semaphore permits = new Semaphore(MAX_PROCESS_COUNT, true);
  private final ChildBudget budget;
  private final Deque<IdleChild> idleChildren = new ConcurrentLinkedDeque<>();
  private final Map<Question, FunctionDescription> answers = new ConcurrentHashMap<>();

  /** The jobs of a run are planned together, and call the same functions. */
  private final Map<Question, Object> questionLocks = new ConcurrentHashMap<>();

  public ClassInspector(FunctionConfig config, FileStore storage) {
    this.config = config;
    jars = new JarCache(storage, config.directory().resolve("jars"));
    launcher = new ChildLauncher(config, jars);
    budget =
        new ChildBudget(config.isAllowed() ? computeBudgetBytes() : 0, this::killOldestIdleChild);
  }

  /** In a container, the total memory is its limit. */
  private static long computeBudgetBytes() {
    long hostBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(hostBytes / HOST_SHARE_DIVISOR, MIN_BUDGET_BYTES, MAX_BUDGET_BYTES);
  }

  public FunctionConfig getConfig() {
    return config;
  }

  /** Fixes the present content of the jar at {@code location}. */
  public PinnedJar pinJar(String location) {
    try {
      return jars.pinJar(location);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Without {@code arguments}, the class is only loaded, and the result type is VOID. */
  public FunctionDescription describeClass(
      String name,
      UserCode.JavaClass code,
      List<PinnedJar> pinnedJars,
      @Nullable List<Expression> arguments,
      UserFunction.Settings settings) {
    config.checkAllowed(name);
    Question question =
        new Question(
            new ProcessKey(true, pinnedJars, settings.timeZone(), settings.userName()),
            code.className(),
            code.resultType(),
            arguments == null
                ? null
                : arguments.stream()
                    .map(
                        argument ->
                            argument instanceof Literal
                                ? argument
                                : new Expression.ColumnReference(0, argument.type()))
                    .toList());
    if (answers.size() >= MAX_CACHED_COUNT || questionLocks.size() >= MAX_CACHED_COUNT) {
      answers.clear();
      questionLocks.clear();
    }
    synchronized (questionLocks.computeIfAbsent(question, _ -> new Object())) {
      FunctionDescription answer = answers.get(question);
      if (answer == null) {
        permits.acquireUninterruptibly();
        try {
          answer = askWithRetries(question, code, settings);
        } catch (ChildException e) {
          throw e.toUserError(name);
        } catch (IOException e) {
          throw new UncheckedIOException(e.getMessage(), e);
        } finally {
          permits.release();
        }
        answers.put(question, answer);
      }
      return answer;
    }
  }

  private FunctionDescription askWithRetries(
      Question question, UserCode.JavaClass code, UserFunction.Settings settings)
      throws IOException {
    long maxBytes = budget.getTotalBytes();
    long memoryBytes = Math.clamp(settings.memoryBytes(), MEMORY_BYTES, maxBytes);
    for (ChildProcess idle = takeIdleChild(question.process); ; idle = null) {
      ChildProcess child = idle != null ? idle : startChild(question.process, memoryBytes);
      try {
        if (idle == null) {
          child.prepare(false, FunctionProcess.START_TIMEOUT_SECONDS);
        }
        FunctionDescription answer = askChild(child, question, code, settings.timeoutSeconds());
        keepIdleChild(new IdleChild(question.process, child));
        return answer;
      } catch (ChildException e) {
        child.kill();
        boolean mayBeEarlierFunction =
            idle != null
                && (e.reason == ChildException.Reason.CRASH
                    || e.reason == ChildException.Reason.OUT_OF_MEMORY);
        if (!mayBeEarlierFunction) {
          if (e.reason != ChildException.Reason.OUT_OF_MEMORY || memoryBytes == maxBytes) {
            throw e;
          }
          memoryBytes = Math.min(2 * memoryBytes, maxBytes);
        }
      } catch (RuntimeException e) {
        child.kill();
        throw e;
      }
    }
  }

  private ChildProcess startChild(ProcessKey key, long memoryBytes) throws IOException {
    budget.acquireBytes(memoryBytes);
    try {
      ChildProcess child = launcher.startChild(key, memoryBytes);
      child.runAfterExit(() -> budget.releaseBytes(memoryBytes));
      return child;
    } catch (IOException | RuntimeException e) {
      budget.releaseBytes(memoryBytes);
      throw e;
    }
  }

  private void killOldestIdleChild() {
    if (idleChildren.pollLast() instanceof IdleChild oldest) {
      oldest.child.kill();
    }
  }

  private @Nullable ChildProcess takeIdleChild(ProcessKey key) {
    for (IdleChild idle : List.copyOf(idleChildren)) {
      if (idle.key.equals(key) && idleChildren.remove(idle)) {
        return idle.child;
      }
    }
    return null;
  }

  private void keepIdleChild(IdleChild idle) {
    idleChildren.addFirst(idle);
    if (idleChildren.size() > MAX_PROCESS_COUNT) {
      killOldestIdleChild();
    }
    CompletableFuture.delayedExecutor(IDLE_SECONDS, TimeUnit.SECONDS, ChildProcess.IO_THREADS)
        .execute(
            () -> {
              if (idleChildren.remove(idle)) {
                idle.child.kill();
              }
            });
  }

  private static FunctionDescription askChild(
      ChildProcess child, Question question, UserCode.JavaClass code, long timeoutSeconds) {
    List<Expression> arguments = Objects.requireNonNullElse(question.arguments, List.of());
    ByteBuffer traits =
        child.call(
            new Request(Protocol.DEFINE, 0, 0, 0, timeoutSeconds),
            Protocol.encodeDefinition(
                code,
                arguments.stream().map(Expression::type).toList(),
                arguments.stream().map(Literal.class::isInstance).toList(),
                code.resultType(),
                false));
    DataType resultType =
        question.arguments == null
            ? DataType.VOID
            : Protocol.readType(
                child.call(
                    new Request(Protocol.DESCRIBE, 0, 1, 0, timeoutSeconds),
                    encodeConstants(arguments)));
    return new FunctionDescription(
        resultType, traits.getInt() != 0, traits.getInt() != 0, question.process.jars());
  }

  private static byte[] encodeConstants(List<Expression> arguments) {
    for (long capacity = CONSTANT_SLACK_BYTES; ; capacity *= 4) {
      try (Arena arena = Arena.ofConfined()) {
        long address = arena.allocate(capacity + Scratch.ALIGNMENT, Scratch.ALIGNMENT).address();
        Scratch scratch = new Scratch(address, capacity);
        Batch row =
            new Batch(
                arguments.stream()
                    .map(
                        argument ->
                            Values.constant(
                                argument.type(),
                                argument instanceof Literal literal ? literal.value() : null,
                                scratch))
                    .toArray(Vector[]::new),
                1);
        long encoded = scratch.allocate(ColumnCodec.measureBytes(row, 1));
        return NativeMemory.toByteArray(encoded, ColumnCodec.encodeColumns(row, encoded));
      } catch (ScratchExhaustedException needsLargerCapacity) {
        // The next iteration has four times as much.
      }
    }
  }
}

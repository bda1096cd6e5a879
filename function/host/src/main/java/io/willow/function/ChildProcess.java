package io.willow.function;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.function.sandbox.SandboxMain;
import io.willow.function.sandbox.SystemCalls;
import io.willow.memory.NativeMemory;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One child process, which answers one request at a time.
 *
 * <p>A sampler kills it once it has exceeded its {@link MemoryLimit}. No reply counts until that
 * limit is checked, since the function may have caught a failed allocation.
 */
final class ChildProcess {
  static final ExecutorService IO_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("function-io-", 0).daemon().factory());

  private static final ScheduledExecutorService SAMPLER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("function-sampler").daemon().factory());

  /** Listing many files must not delay the samples of memory. */
  private static final ScheduledExecutorService DISK_SAMPLER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("function-disk-sampler").daemon().factory());

  private static final long SAMPLE_INTERVAL_MILLIS = 2;
  private static final long IDLE_SAMPLE_INTERVAL_MILLIS = 10;
  private static final long DISK_SAMPLE_INTERVAL_MILLIS = 250;
  private static final int SIGKILL_STATUS = 128 + 9;

  /** The sandbox ends a process in this way for one allocation that exceeds its memory. */
  private static final int SIGSYS_STATUS = 128 + 31;

  /** The time in which a process that has timed out prints its stack. */
  private static final long TERMINATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int COPY_BYTES = 32 << 10;
  private static final int MAX_OUTPUT_CHARACTERS = 4_000;
  private static final int MAX_MESSAGE_BYTES = 64 << 10;

  /** What the JVM, Python and native libraries print when an allocation fails. */
  private static final Pattern OUT_OF_MEMORY =
      Pattern.compile(
          "OutOfMemoryError|MemoryError|insufficient memory|Cannot allocate memory|bad_alloc|[Mm]emory allocation");

  /** The process has ended, or its reply is of no use. */
  static final class ChildException extends RuntimeException {
    private static final long serialVersionUID = 1;

    enum Reason {
      OUT_OF_MEMORY,
      CRASH,
      TIMEOUT,
      /** The user's code has thrown. */
      FAILURE,
      REFUSAL,
      NOT_ISOLATED
    }

    final Reason reason;

    ChildException(Reason reason, String message) {
      super(message);
      this.reason = reason;
    }

    WillowException toUserError(String functionName) {
      return new WillowException(
          switch (reason) {
            case OUT_OF_MEMORY -> ErrorCode.LIMIT_EXCEEDED;
            case REFUSAL -> ErrorCode.UNSUPPORTED;
            case NOT_ISOLATED -> ErrorCode.PERMISSION_DENIED;
            case CRASH, TIMEOUT, FAILURE -> ErrorCode.FUNCTION_FAILED;
          },
          "The function " + functionName + " " + String.valueOf(getMessage()).strip());
    }
  }

  /** A request without its payload. {@code replyBytes} is a hint for the child. */
  record Request(int kind, int functionId, int rowCount, long replyBytes, long timeoutSeconds) {}

  private final Process process;
  private final long memoryBytes;
  private final byte[] buffer = new byte[COPY_BYTES];

  @SuppressWarnings("JdkObsolete") // Two threads use it.
  private final StringBuffer recentOutput = new StringBuffer();

  private final CompletableFuture<?> outputReader;
  private final MemoryLimit memoryLimit;

  /** Null while no request is running. */
  private volatile @Nullable Long deadlineNanos;

  private volatile boolean hasTimedOut;
  private volatile boolean hasExceededMemory;
  private volatile boolean hasExceededDisk;
  private volatile boolean isKilled;
  private volatile boolean isIsolated;

  ChildProcess(Process process, Path temporaryDirectory, long memoryBytes) {
    this.process = process;
    this.memoryBytes = memoryBytes;
    memoryLimit = new MemoryLimit(process.pid(), memoryBytes);
    scheduleSample();
    ScheduledFuture<?> diskSampler =
        DISK_SAMPLER.scheduleWithFixedDelay(
            () -> {
              if (TemporaryFiles.exceedLimit(temporaryDirectory, process.pid())) {
                hasExceededDisk = true;
                kill();
              }
            },
            DISK_SAMPLE_INTERVAL_MILLIS,
            DISK_SAMPLE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    outputReader = CompletableFuture.runAsync(this::readOutput, IO_THREADS);
    var _ =
        process
            .onExit()
            .thenRunAsync(
                () -> {
                  diskSampler.cancel(false);
                  TemporaryFiles.deleteDirectory(temporaryDirectory);
                },
                IO_THREADS);
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  void runAfterExit(Runnable action) {
    var _ = process.onExit().thenRun(action);
  }

  boolean isAlive() {
    return !isKilled && process.isAlive();
  }

  /** Returns once its memory is free. Thread-safe, and never waits for another thread. */
  void kill() {
    isKilled = true;
    if (process.isAlive()) {
      // Unlike the method of Process, this leaves the streams to their readers.
      process.toHandle().destroyForcibly();
      SystemCalls.releaseMemory(process.pid());
    }
  }

  private void scheduleSample() {
    var _ =
        SAMPLER.schedule(
            () -> {
              if (process.isAlive()) {
                checkLimits();
                scheduleSample();
              }
            },
            deadlineNanos == null ? IDLE_SAMPLE_INTERVAL_MILLIS : SAMPLE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Returns false, and kills the process, unless it has always been within its memory. */
  private boolean enforceMemoryLimit() {
    boolean wasIsolated = isIsolated;
    try {
      if (!memoryLimit.wasExceeded()) {
        return true;
      }
      hasExceededMemory = true;
      kill();
    } catch (IOException hasNoMainThread) {
      if (!wasIsolated) {
        // The sandbox executes the runtime from a second thread, which ends the main one.
        return true;
      }
      // Its other threads would run without a limit. A process that is exiting keeps its status.
      process.toHandle().destroyForcibly();
    }
    return false;
  }

  private void checkLimits() {
    if (!enforceMemoryLimit()) {
      return;
    }
    if (deadlineNanos instanceof Long deadline && System.nanoTime() - deadline > 0) {
      if (!hasTimedOut) {
        hasTimedOut = true;
        process.toHandle().destroy();
      } else if (System.nanoTime() - deadline > TERMINATION_NANOS) {
        kill();
      }
    }
  }

  private void readOutput() {
    appendOutput(process.getErrorStream());
  }

  private void appendOutput(InputStream stream) {
    try (Reader reader = new InputStreamReader(stream, StandardCharsets.UTF_8)) {
      char[] characters = new char[1024];
      for (int count; (count = reader.read(characters)) >= 0; ) {
        synchronized (recentOutput) {
          recentOutput.append(characters, 0, count);
          recentOutput.delete(0, Math.max(0, recentOutput.length() - MAX_OUTPUT_CHARACTERS));
        }
      }
    } catch (IOException hasExited) {
      // What was read is all that there is.
    }
  }

  /**
   * Waits for the runtime and its own libraries, and then limits the memory that user code can add.
   */
  void prepare(boolean needsPandas, long timeoutSeconds) {
    try {
      memoryLimit.liftDataLimit();
      var _ =
          call(
              new Request(Protocol.PREPARE, 0, needsPandas ? 1 : 0, 0, timeoutSeconds),
              new byte[0]);
      isIsolated = true;
      memoryLimit.applyDataLimit();
    } catch (IOException e) {
      throw describeEnd(timeoutSeconds);
    }
  }

  /** Exchanges small messages. */
  ByteBuffer call(Request request, byte[] payload) {
    try {
      writeHeader(request, payload.length).write(payload);
      return readMessage(readHeader(request));
    } catch (IOException e) {
      throw describeEnd(request.timeoutSeconds);
    } finally {
      deadlineNanos = null;
    }
  }

  /**
   * Sends the {@code length} bytes at {@code address}, overwrites them with the reply, and returns
   * its length. If that exceeds {@code capacity}, the process is killed instead.
   */
  int call(Request request, long address, int length, long capacity) {
    try {
      OutputStream output = writeHeader(request, length);
      for (int offset = 0, count; offset < length; offset += count) {
        count = Math.min(COPY_BYTES, length - offset);
        NativeMemory.copyToArray(address + offset, buffer, 0, count);
        output.write(buffer, 0, count);
      }
      int replyLength = readHeader(request);
      if (replyLength > capacity) {
        kill();
        return replyLength;
      }
      for (int offset = 0, count; offset < replyLength; offset += count) {
        count = Math.min(COPY_BYTES, replyLength - offset);
        readFully(buffer, count);
        NativeMemory.copyFromArray(buffer, 0, address + offset, count);
      }
      return replyLength;
    } catch (IOException e) {
      throw describeEnd(request.timeoutSeconds);
    } finally {
      deadlineNanos = null;
    }
  }

  private OutputStream writeHeader(Request request, int payloadLength) throws IOException {
    // Earlier output may be that of another job.
    recentOutput.setLength(isIsolated ? 0 : recentOutput.length());
    deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(request.timeoutSeconds);
    ByteBuffer header =
        ByteBuffer.wrap(buffer)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(request.kind)
            .putInt(Protocol.REQUEST_PREFIX_BYTES + payloadLength)
            .putInt(request.functionId)
            .putInt(request.rowCount)
            .putLong(request.replyBytes);
    process.getOutputStream().write(buffer, 0, header.position());
    return process.getOutputStream();
  }

  /** Returns the length of a successful reply, and throws for any other. */
  private int readHeader(Request request) throws IOException {
    process.getOutputStream().flush();
    readFully(buffer, Protocol.HEADER_BYTES);
    ByteBuffer header = ByteBuffer.wrap(buffer).order(ByteOrder.LITTLE_ENDIAN);
    int status = header.getInt();
    int length = header.getInt();
    if (status < Protocol.SUCCESS || status > Protocol.REFUSAL || length < 0) {
      // A crashing JVM reports its cause on standard output.
      appendOutput(process.getInputStream());
      throw describeEnd(request.timeoutSeconds);
    }
    if (!enforceMemoryLimit()) {
      throw describeEnd(request.timeoutSeconds);
    }
    if (status == Protocol.SUCCESS) {
      return length;
    }
    String text = Protocol.readString(readMessage(length));
    String message = text.substring(0, Math.min(text.length(), MAX_OUTPUT_CHARACTERS));
    throw status == Protocol.REFUSAL
        ? new ChildException(ChildException.Reason.REFUSAL, "cannot be used. " + message)
        : new ChildException(ChildException.Reason.FAILURE, "failed: " + message);
  }

  private ByteBuffer readMessage(int length) throws IOException {
    byte[] message = new byte[Math.min(length, MAX_MESSAGE_BYTES)];
    readFully(message, message.length);
    if (length > message.length) {
      kill();
    }
    return ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN);
  }

  private void readFully(byte[] target, int count) throws IOException {
    if (process.getInputStream().readNBytes(target, 0, count) < count) {
      throw new EOFException();
    }
  }

  private ChildException describeEnd(long timeoutSeconds) {
    // The end of its error stream shows that it has exited, or is about to.
    var _ =
        outputReader.copy().completeOnTimeout(null, TERMINATION_NANOS, TimeUnit.NANOSECONDS).join();
    var _ =
        process.onExit().completeOnTimeout(process, TERMINATION_NANOS, TimeUnit.NANOSECONDS).join();
    boolean wasKilledByNode = isKilled;
    kill();
    int status = process.onExit().join().exitValue();
    String output = recentOutput.toString().stripTrailing();
    if (hasTimedOut) {
      return new ChildException(
          ChildException.Reason.TIMEOUT,
          "returned no row within %d s, which is the limit of willow.function.timeout.%n%s"
              .formatted(timeoutSeconds, output));
    }
    if (!isIsolated && status == SandboxMain.REFUSAL_STATUS) {
      return new ChildException(
          ChildException.Reason.NOT_ISOLATED, "cannot be isolated on this host: " + output);
    }
    if (hasExceededDisk) {
      return new ChildException(
          ChildException.Reason.CRASH,
          "exceeded the limit of %d MB for its temporary files, or has one whose path is too long or unreadable"
              .formatted(TemporaryFiles.MAX_BYTES >> 20));
    }
    if (!wasKilledByNode && status == SIGKILL_STATUS) {
      // That is no fault of the function, so its batch is repeated.
      return new ChildException(
          ChildException.Reason.OUT_OF_MEMORY,
          "was killed in a process of %d MB, as the kernel does for lack of memory.%n%s"
              .formatted(memoryBytes >> 20, output));
    }
    return hasExceededMemory || status == SIGSYS_STATUS || OUT_OF_MEMORY.matcher(output).find()
        ? new ChildException(
            ChildException.Reason.OUT_OF_MEMORY,
            "ran out of memory in a process of %d MB.%n%s".formatted(memoryBytes >> 20, output))
        : new ChildException(
            ChildException.Reason.CRASH,
            "ended its process with exit status %d.%n%s".formatted(status, output));
  }
}

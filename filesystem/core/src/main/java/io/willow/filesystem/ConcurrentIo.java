package io.willow.filesystem;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Overlaps the latencies of many small file operations. */
public final class ConcurrentIo {
  /** Gives 1,300 requests a second at a latency of 50 ms, below S3's limit for one prefix. */
  private static final int CONCURRENCY = 64;

  /** An operation without parameters. */
  @FunctionalInterface
  public interface Call<T extends @Nullable Object> {
    T call() throws IOException;
  }

  /** An operation with a result. */
  @FunctionalInterface
  public interface Mapper<T, R> {
    R apply(T item) throws IOException;
  }

  /** An operation without a result. */
  @FunctionalInterface
  public interface Action<T> {
    void accept(T item) throws IOException;
  }

  /** An operation without parameters or a result. */
  @FunctionalInterface
  public interface Step {
    void run() throws IOException;
  }

  private ConcurrentIo() {}

  public static <T extends @Nullable Object> T callUnchecked(Call<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /**
   * Runs {@code call} on a thread of its own. An I/O error becomes {@link UncheckedIOException}.
   */
  public static <T extends @Nullable Object> CompletableFuture<T> startCall(Call<T> call) {
    return CompletableFuture.supplyAsync(() -> callUnchecked(call), Thread::startVirtualThread);
  }

  /** Runs {@code steps} concurrently, and returns when all have ended. */
  public static void runAll(Step... steps) throws IOException {
    forEach(Stream.of(steps), Step::run);
  }

  /** Maps lazily and in order. Reports I/O errors as {@link UncheckedIOException}. */
  public static <T, R> Stream<R> map(Stream<T> items, Mapper<T, R> mapper) {
    return items.gather(
        Gatherers.mapConcurrent(CONCURRENCY, item -> callUnchecked(() -> mapper.apply(item))));
  }

  public static <T> void forEach(Stream<T> items, Action<T> action) throws IOException {
    try {
      map(
              items,
              item -> {
                action.accept(item);
                return item;
              })
          .forEach(_ -> {});
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }
}

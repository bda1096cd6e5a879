package io.willow.worker.store;

import io.willow.memory.TaskContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Runs operations that throw {@link IOException} on an executor. */
final class BlockingIo {
  /** For network operations, which park a virtual thread without occupying its carrier. */
  static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  @FunctionalInterface
  interface Operation {
    void run() throws IOException;
  }

  private BlockingIo() {}

  static <T> CompletableFuture<T> startCall(Executor executor, TaskContext.BlockingCall<T> call) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return call.call();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  static CompletableFuture<?> startOperation(Executor executor, Operation operation) {
    return startCall(
        executor,
        () -> {
          operation.run();
          return true;
        });
  }

  /** Waits for a future from this class, and rethrows its {@link IOException}. */
  static <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
  }

  static void runOperation(Executor executor, Operation operation) throws IOException {
    awaitResult(startOperation(executor, operation));
  }
}

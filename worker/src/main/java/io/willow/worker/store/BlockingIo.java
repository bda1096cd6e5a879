package io.willow.worker.store;

import io.willow.memory.TaskContext;
import io.willow.worker.disk.DataDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs operations that throw {@link IOException} on an executor. */
final class BlockingIo {
  /** For network operations, which park a virtual thread without occupying its carrier. */
  static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  @FunctionalInterface
  interface Operation {
    void run() throws IOException;
  }

  private BlockingIo() {}

  /** Returns a pool whose threads end when they are idle. */
  static Executor createExecutor(String namePrefix, int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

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

  /**
   * Like {@link #awaitResult}, but abandons the operation once {@code disk} is out of use, since a
   * system call on a hung disk cannot be interrupted. It may still run afterwards.
   */
  static <T> T awaitWhileUsable(DataDisk disk, CompletableFuture<T> future) throws IOException {
    if (!future.isDone() && !disk.watchOperation(future).join()) {
      throw new DiskFaultException(
          "The disk of " + disk.getBlockDirectory() + " is out of use", null);
    }
    return awaitResult(future);
  }

  static void runOperation(Executor executor, Operation operation) throws IOException {
    awaitResult(startOperation(executor, operation));
  }
}

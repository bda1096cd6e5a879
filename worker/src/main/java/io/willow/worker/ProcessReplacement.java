package io.willow.worker;

import static io.willow.memory.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.worker.task.CrashRecorder;
import java.io.File;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Replaces the worker's JVM by a new one in the same process, which needs no supervisor. That is
 * the only way to free loaded classes. To the cluster it is a restart of the worker.
 */
final class ProcessReplacement {
  private static final String REPLACEMENT_PROPERTY = "willow.worker.replacement";
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;
  private static final int FIRST_PRIVATE_DESCRIPTOR = 3;

  private ProcessReplacement() {}

  /** Returns whether this JVM has replaced the one that the launcher started. */
  static boolean isReplacement() {
    return Boolean.getBoolean(REPLACEMENT_PROPERTY);
  }

  /**
   * Never returns. The first JVM may have grown through earlier jobs, so only a replacement blames
   * its running tasks, which then run alone and fail if they exhaust the limit again.
   */
  static void replaceJvm(Path nodeDirectory, String reason) {
    try {
      System.getLogger(ProcessReplacement.class.getName())
          .log(Level.WARNING, reason + "; restarting the JVM");
      if (isReplacement()) {
        CrashRecorder.writeReport(nodeDirectory, reason + ". Raise --worker-memory");
      }
      executeCommand(listArguments());
    } catch (Throwable e) {
      System.err.println("Cannot restart the JVM: " + e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static List<String> listArguments() throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                new String(Files.readAllBytes(Path.of("/proc/self/cmdline")), UTF_8).split("\0")));
    if (!isReplacement()) {
      arguments.add(1, "-D" + REPLACEMENT_PROPERTY + "=true");
    }
    return arguments;
  }

  private static void executeCommand(List<String> arguments) throws Throwable {
    MethodHandle execv = linkFunction("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    MethodHandle fcntl =
        linkFunction(
            "fcntl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    Arena arena = Arena.global();
    MemorySegment vector = arena.allocate(ADDRESS, arguments.size() + 1L);
    for (int index = 0; index < arguments.size(); index++) {
      vector.setAtIndex(ADDRESS, index, arena.allocateFrom(arguments.get(index)));
    }
    // The JDK's descriptors would survive, with their ports and file locks.
    for (String name : Objects.requireNonNull(new File("/proc/self/fd").list())) {
      int descriptor = Integer.parseInt(name);
      if (descriptor >= FIRST_PRIVATE_DESCRIPTOR) {
        int _ = (int) fcntl.invokeExact(descriptor, F_SETFD, FD_CLOEXEC);
      }
    }
    int _ = (int) execv.invokeExact(vector.getAtIndex(ADDRESS, 0), vector);
    throw new IOException("execv of " + arguments.getFirst() + " failed");
  }
}

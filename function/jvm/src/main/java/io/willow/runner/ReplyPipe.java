package io.willow.runner;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Constructor;

/** Moves the pipe of the replies off descriptor 1, to which the JVM and native code print. */
final class ReplyPipe {
  private static final int STANDARD_OUTPUT = 1;
  private static final int STANDARD_ERROR = 2;

  private ReplyPipe() {}

  /** Afterwards descriptor 1 is the standard error stream. */
  @SuppressWarnings("restricted")
  static OutputStream takeStandardOutput() throws IOException {
    Linker linker = Linker.nativeLinker();
    // Both functions share one signature, since each further one delays the start.
    MethodHandle call = linker.downcallHandle(FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    try {
      int pipe =
          (int) call.invokeExact(linker.defaultLookup().findOrThrow("dup"), STANDARD_OUTPUT, 0);
      int result =
          (int)
              call.invokeExact(
                  linker.defaultLookup().findOrThrow("dup2"), STANDARD_ERROR, STANDARD_OUTPUT);
      if (pipe < 0 || result < 0) {
        throw new IOException("dup returned %d and dup2 %d".formatted(pipe, result));
      }
      Constructor<FileDescriptor> constructor =
          FileDescriptor.class.getDeclaredConstructor(int.class);
      constructor.setAccessible(true);
      return new FileOutputStream(constructor.newInstance(pipe));
    } catch (Throwable e) {
      throw new IOException("Cannot move the replies off the standard output", e);
    }
  }
}

package io.willow.memory.spill;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The Linux system calls for asynchronous I/O and hole punching, which the JDK lacks. */
enum SystemCall {
  OPENAT(257, 56),
  CLOSE(3, 57),
  DUP3(292, 24),
  FALLOCATE(285, 47),
  IO_SETUP(206, 0),

  IO_SUBMIT(209, 2),
  IO_GETEVENTS(208, 4);

  private static final boolean IS_AMD64 = System.getProperty("os.arch").equals("amd64");
  private static final boolean IS_AARCH64 = System.getProperty("os.arch").equals("aarch64");
  private static final int AT_FDCWD = -100;
  private static final int O_RDWR = 2;
  private static final int O_CLOEXEC = 0x80000;
  private static final int O_DIRECT = IS_AMD64 ? 0x4000 : 0x10000;
  private static final MethodHandle SYSCALL = linkSyscall();

  private final long amd64Number;
  private final long aarch64Number;

  SystemCall(long amd64Number, long aarch64Number) {
    this.amd64Number = amd64Number;
    this.aarch64Number = aarch64Number;
  }

  /** Returns a file descriptor for {@code path}, or -1. */
  static int openFile(Path path, boolean isDirect) {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      return (int) OPENAT.invoke(AT_FDCWD, name, O_RDWR | (isDirect ? O_DIRECT : 0) | O_CLOEXEC, 0);
    }
  }

  /**
   * Moves the file of {@code source} to {@code target}, and returns its descriptor. Closing {@code
   * target} instead could give its number to another file during a concurrent call.
   */
  static int replaceFile(int source, int target) {
    if (DUP3.invoke(source, target, O_CLOEXEC, 0) < 0) {
      return source;
    }
    CLOSE.invoke(source, 0, 0, 0);
    return target;
  }

  /** Returns the result, or -1 on failure and on other architectures. A fifth argument is 0. */
  long invoke(long first, long second, long third, long fourth) {
    if (!IS_AMD64 && !IS_AARCH64) {
      return -1;
    }
    long number = IS_AMD64 ? amd64Number : aarch64Number;
    try {
      return (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot make the system call " + this, e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}

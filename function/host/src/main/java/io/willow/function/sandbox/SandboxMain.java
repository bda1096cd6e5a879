package io.willow.function.sandbox;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Isolates its own process, and then replaces it by a command. The restrictions apply to one thread
 * and to what it executes, so a JVM cannot apply them to itself.
 *
 * <p>The arguments are the parent's process id, the largest allocation in bytes, the readable
 * paths, {@code --}, the writable paths, {@code --} and the command.
 */
public final class SandboxMain {
  public static final String SEPARATOR = "--";

  /** The exit status if the process cannot be isolated. */
  public static final int REFUSAL_STATUS = 77;

  private static final int GETPID = 39;
  private static final int GETPPID = 110;
  private static final int CAPSET = 126;
  private static final int GETRANDOM = 318;
  private static final int PR_SET_PDEATHSIG = 1;
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final int RLIMIT_CORE = 4;
  private static final int SIGKILL = 9;
  private static final long CAPABILITY_VERSION_3 = 0x20080522;

  private SandboxMain() {}

  public static void main(String[] arguments) {
    try {
      executeCommand(List.of(arguments));
    } catch (IOException e) {
      System.err.println(e.getMessage());
      System.exit(REFUSAL_STATUS);
    }
  }

  private static void executeCommand(List<String> arguments) throws IOException {
    if (!System.getProperty("os.arch").equals("amd64")) {
      throw new IOException("only x86-64 is supported");
    }
    int readableEnd = arguments.indexOf(SEPARATOR);
    List<String> rest = arguments.subList(readableEnd + 1, arguments.size());
    int writableEnd = rest.indexOf(SEPARATOR);
    List<String> command = rest.subList(writableEnd + 1, rest.size());
    Arena arena = Arena.global();
    long argumentVector = allocateVector(command, arena);
    List<String> environment = new ArrayList<>();
    System.getenv().forEach((name, value) -> environment.add(name + "=" + value));
    long environmentVector = allocateVector(environment, arena);

    SystemCalls.invoke("prctl", SystemCalls.PRCTL, PR_SET_PDEATHSIG, SIGKILL);
    if (SystemCalls.tryInvoke(GETPPID) != Long.parseLong(arguments.getFirst())) {
      throw new IOException("the node has ended");
    }
    long zeros = arena.allocate(JAVA_LONG, 3).address();
    SystemCalls.invoke("prlimit", SystemCalls.PRLIMIT, 0, RLIMIT_CORE, zeros);
    SystemCalls.invoke("prctl", SystemCalls.PRCTL, PR_SET_NO_NEW_PRIVS, 1);
    Landlock.restrictFiles(
        toPaths(arguments.subList(2, readableEnd)), toPaths(rest.subList(0, writableEnd)), arena);
    // Without new privileges, not even root regains a capability by executing a program.
    SystemCalls.invoke(
        "capset", CAPSET, arena.allocateFrom(JAVA_LONG, CAPABILITY_VERSION_3).address(), zeros);
    MemorySegment executionKey = arena.allocate(JAVA_LONG);
    SystemCalls.invoke("getrandom", GETRANDOM, executionKey.address(), executionKey.byteSize());
    SeccompFilter.install(
        (int) SystemCalls.tryInvoke(GETPID),
        Long.parseLong(arguments.get(1)),
        executionKey.get(JAVA_LONG, 0),
        arena);
    SystemCalls.invoke(
        "execve of " + command.getFirst(),
        SystemCalls.EXECVE,
        arena.allocateFrom(command.getFirst()).address(),
        argumentVector,
        environmentVector,
        executionKey.get(JAVA_LONG, 0));
  }

  private static List<Path> toPaths(List<String> names) {
    List<Path> paths = new ArrayList<>();
    for (String name : names) {
      paths.add(Path.of(name));
    }
    return paths;
  }

  private static long allocateVector(List<String> strings, Arena arena) {
    long[] addresses = new long[strings.size() + 1];
    for (int index = 0; index < strings.size(); index++) {
      addresses[index] = arena.allocateFrom(strings.get(index)).address();
    }
    return arena.allocateFrom(JAVA_LONG, addresses).address();
  }
}

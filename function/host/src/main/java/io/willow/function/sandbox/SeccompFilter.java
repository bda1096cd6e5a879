package io.willow.function.sandbox;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Allows only the system calls that a JVM, Python and their numeric libraries need. Each of them
 * affects only the process itself, or takes a path, which Landlock checks.
 */
final class SeccompFilter {
  private static final int[] ALLOWED_CALLS = {
    0, 1, 17, 18, 19, 20, 295, 296, 327, 328, // read, write and their variants
    2, 85, 257, 3, 8, 32, 33, 292, // open, creat, openat, close, lseek, dup, dup2, dup3
    4, 5, 6, 262, 332, 137, 138, // stat, statfs and their variants
    21, 269, 439, 89, 267, 78, 217, // access, readlink, getdents and their variants
    79, 80, 81, 95, 83, 258, 84, // getcwd, chdir, fchdir, umask, mkdir, mkdirat, rmdir
    82, 264, 316, 86, 265, 87, 263, 88, 266, // rename, link, unlink, symlink and their variants
    73, 74, 75, 76, 77, // flock, fsync, fdatasync, truncate, ftruncate
    40, 326, 187, 221, // sendfile, copy_file_range, readahead, fadvise64
    11, 12, 26, 27, 28, 324, // munmap, brk, msync, mincore, madvise, membarrier
    22, 293, 284, 290, 283, 286, 287, // pipe, eventfd, timerfd and their variants
    7, 271, 23, 270, 213, 291, 232, 281, 441, 233, // poll, select, epoll and their variants
    44, 45, 48, 51, 52, 55, // sendto, recvfrom, shutdown, getsockname, getpeername, getsockopt
    13, 14, 15, 127, 128, 130, 131, 34, 219, // signal handling, pause, restart_syscall
    35, 230, 96, 201, 228, 229, // nanosleep, clock_nanosleep and the clocks
    36, 37, 38, 222, 223, 224, 225, 226, // getitimer, alarm, setitimer, POSIX timers
    202, 218, 273, 334, 158, // futex, set_tid_address, set_robust_list, rseq, arch_prctl
    60, 231, 61, 24, // exit, exit_group, wait4, sched_yield
    143, 145, 146, 147, 204, 140, 309, 239, // reads of the scheduling and NUMA policies, getcpu
    39, 110, 111, 121, 124, 186, 102, 104, 107, 108, 115, 118, 120, // process, user and group ids
    63, 97, 98, 99, 100, 318, // uname, getrlimit, getrusage, sysinfo, times, getrandom
  };

  /** Descriptors, flags and locks. The others send signals, watch directories or take leases. */
  private static final int[] ALLOWED_FCNTL_COMMANDS = {0, 1, 2, 3, 4, 5, 6, 7, 36, 37, 38, 1030};

  /** FIONREAD, FIONBIO, FIONCLEX, FIOCLEX. */
  private static final int[] ALLOWED_IOCTL_REQUESTS = {0x541B, 0x5421, 0x5450, 0x5451};

  /** PR_SET_NAME, PR_GET_NAME, PR_SET_TIMERSLACK. */
  private static final int[] ALLOWED_PRCTL_OPTIONS = {15, 16, 29};

  private static final int MMAP = 9;
  private static final int MPROTECT = 10;
  private static final int IOCTL = 16;
  private static final int MREMAP = 25;
  private static final int SOCKETPAIR = 53;
  private static final int CLONE = 56;
  private static final int KILL = 62;
  private static final int FCNTL = 72;
  private static final int SCHED_SETAFFINITY = 203;
  private static final int TGKILL = 234;
  private static final int FALLOCATE = 285;

  /** The C library falls back to an older call if this or a later one fails with ENOSYS. */
  private static final int CLONE3 = 435;

  private static final int AUDIT_ARCH_X86_64 = 0xC000003E;
  private static final int CLONE_THREAD_AND_FILES = 0x10400;
  private static final int PROT_WRITE = 2;
  private static final int MAP_SHARED = 1;
  private static final int MAP_SHARED_ANONYMOUS = 0x21;
  private static final int MAP_GROWSDOWN = 0x100;
  private static final int MAP_HUGETLB = 0x40000;
  private static final int AF_UNIX = 1;
  private static final int SOCK_STREAM = 1;
  private static final int SOCK_TYPE_MASK = 0xF;
  private static final int PR_SET_SECCOMP = 22;
  private static final int SECCOMP_MODE_FILTER = 2;

  // The offsets in struct seccomp_data.
  private static final int NUMBER = 0;
  private static final int ARCHITECTURE = 4;
  private static final int ARGUMENTS = 16;

  // Classic BPF.
  private static final int LOAD = 0x20;
  private static final int AND = 0x54;
  private static final int JUMP_IF_EQUAL = 0x15;
  private static final int JUMP_IF_GREATER = 0x25;
  private static final int JUMP_IF_AT_LEAST = 0x35;
  private static final int RETURN = 0x06;

  private static final int ALLOW = 0x7FFF0000;
  private static final int KILL_PROCESS = 0x80000000;
  private static final int EPERM = 0x50001;
  private static final int ENOTTY = 0x50019;
  private static final int ENOSYS = 0x50026;
  private static final int EOPNOTSUPP = 0x5005F;

  private final List<Long> program = new ArrayList<>();
  private int ruleStart;

  private SeccompFilter() {}

  /**
   * @param maxMappingBytes a request for more private writable memory ends the process with SIGSYS
   * @param executionKey the fourth argument that execve must have. The kernel ignores it, and the
   *     executed program cannot learn it
   */
  static void install(int ownPid, long maxMappingBytes, long executionKey, Arena arena)
      throws IOException {
    long[] instructions = new SeccompFilter().buildProgram(ownPid, maxMappingBytes, executionKey);
    MemorySegment header =
        arena.allocateFrom(
            JAVA_LONG, instructions.length, arena.allocateFrom(JAVA_LONG, instructions).address());
    SystemCalls.invoke(
        "seccomp", SystemCalls.PRCTL, PR_SET_SECCOMP, SECCOMP_MODE_FILTER, header.address());
  }

  private long[] buildProgram(int ownPid, long maxMappingBytes, long executionKey) {
    addInstruction(LOAD, 0, 0, ARCHITECTURE);
    addInstruction(JUMP_IF_EQUAL, 1, 0, AUDIT_ARCH_X86_64);
    addInstruction(RETURN, 0, 0, EPERM);
    addInstruction(LOAD, 0, 0, NUMBER);

    // RLIMIT_DATA counts neither shared memory nor stacks, and the resident size no huge pages.
    beginRule();
    returnIfEqual(3, MAP_SHARED_ANONYMOUS, MAP_SHARED_ANONYMOUS, EPERM);
    returnUnlessEqual(3, MAP_GROWSDOWN | MAP_HUGETLB, 0, EPERM);
    returnIfEqual(3, MAP_SHARED, MAP_SHARED, ALLOW);
    returnIfEqual(2, PROT_WRITE, 0, ALLOW);
    killIfGreater(1, maxMappingBytes);
    endRule(MMAP, ALLOW);

    beginRule();
    returnIfEqual(2, PROT_WRITE, 0, ALLOW);
    killIfGreater(1, maxMappingBytes);
    endRule(MPROTECT, ALLOW);

    beginRule();
    killIfGreater(2, maxMappingBytes);
    endRule(MREMAP, ALLOW);

    // The node sees only the descriptors that a thread shares with the main one.
    beginRule();
    returnUnlessEqual(0, CLONE_THREAD_AND_FILES, CLONE_THREAD_AND_FILES, EPERM);
    endRule(CLONE, ALLOW);

    // Event loops need a connected pair. A datagram socket could send to any path.
    beginRule();
    returnUnlessEqual(0, -1, AF_UNIX, EPERM);
    returnUnlessEqual(1, SOCK_TYPE_MASK, SOCK_STREAM, EPERM);
    endRule(SOCKETPAIR, ALLOW);

    beginRule();
    returnUnlessEqual(0, -1, 0, EPERM);
    denyUnlessEqual(2, 0);
    endRule(SystemCalls.PRLIMIT, ALLOW);

    // An execve from a second thread would clear the signal that ends the process with its node.
    beginRule();
    denyUnlessEqual(3, executionKey);
    endRule(SystemCalls.EXECVE, ALLOW);

    allowValues(KILL, 0, EPERM, ownPid);
    allowValues(TGKILL, 0, EPERM, ownPid);
    allowValues(SCHED_SETAFFINITY, 0, EPERM, 0);
    allowValues(SystemCalls.PRCTL, 0, EPERM, ALLOWED_PRCTL_OPTIONS);
    allowValues(FCNTL, 1, EPERM, ALLOWED_FCNTL_COMMANDS);
    allowValues(IOCTL, 1, ENOTTY, ALLOWED_IOCTL_REQUESTS);
    // It would fill a disk between two samples. The C library writes the blocks instead.
    allowValues(FALLOCATE, 0, EOPNOTSUPP);
    for (int number : ALLOWED_CALLS) {
      addInstruction(JUMP_IF_EQUAL, 0, 1, number);
      addInstruction(RETURN, 0, 0, ALLOW);
    }
    addInstruction(JUMP_IF_AT_LEAST, 0, 1, CLONE3);
    addInstruction(RETURN, 0, 0, ENOSYS);
    addInstruction(RETURN, 0, 0, EPERM);
    return program.stream().mapToLong(Long::longValue).toArray();
  }

  private void allowValues(int number, int argumentIndex, int error, int... values) {
    beginRule();
    for (int value : values) {
      returnIfEqual(argumentIndex, -1, value, ALLOW);
    }
    endRule(number, error);
  }

  /** Starts the checks of one call's arguments, with a jump that {@link #endRule} completes. */
  private void beginRule() {
    ruleStart = program.size();
    program.add(0L);
  }

  private void endRule(int number, int defaultAction) {
    addInstruction(RETURN, 0, 0, defaultAction);
    program.set(
        ruleStart, encodeInstruction(JUMP_IF_EQUAL, 0, program.size() - ruleStart - 1, number));
  }

  private void returnIfEqual(int argumentIndex, int mask, int value, int action) {
    compareWord(ARGUMENTS + 8 * argumentIndex, mask, value, true, action);
  }

  private void returnUnlessEqual(int argumentIndex, int mask, int value, int action) {
    compareWord(ARGUMENTS + 8 * argumentIndex, mask, value, false, action);
  }

  /** Compares all 64 bits of an argument. */
  private void denyUnlessEqual(int argumentIndex, long value) {
    compareWord(ARGUMENTS + 8 * argumentIndex, -1, (int) value, false, EPERM);
    compareWord(ARGUMENTS + 8 * argumentIndex + 4, -1, (int) (value >>> 32), false, EPERM);
  }

  private void compareWord(int offset, int mask, int value, boolean returnsIfEqual, int action) {
    addInstruction(LOAD, 0, 0, offset);
    addInstruction(AND, 0, 0, mask);
    addInstruction(JUMP_IF_EQUAL, returnsIfEqual ? 0 : 1, returnsIfEqual ? 1 : 0, value);
    addInstruction(RETURN, 0, 0, action);
  }

  /** Compares all 64 bits of an argument, the upper half first. */
  private void killIfGreater(int argumentIndex, long limit) {
    addInstruction(LOAD, 0, 0, ARGUMENTS + 8 * argumentIndex + 4);
    addInstruction(JUMP_IF_GREATER, 3, 0, (int) (limit >>> 32));
    addInstruction(JUMP_IF_EQUAL, 0, 3, (int) (limit >>> 32));
    addInstruction(LOAD, 0, 0, ARGUMENTS + 8 * argumentIndex);
    addInstruction(JUMP_IF_GREATER, 0, 1, (int) limit);
    addInstruction(RETURN, 0, 0, KILL_PROCESS);
  }

  private void addInstruction(int code, int skipIfTrue, int skipIfFalse, int operand) {
    program.add(encodeInstruction(code, skipIfTrue, skipIfFalse, operand));
  }

  private static long encodeInstruction(int code, int skipIfTrue, int skipIfFalse, int operand) {
    return code | (long) skipIfTrue << 16 | (long) skipIfFalse << 24 | (long) operand << 32;
  }
}

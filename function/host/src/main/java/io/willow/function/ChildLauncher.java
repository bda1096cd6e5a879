package io.willow.function;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.columnar.ZoneConverter;
import io.willow.function.sandbox.SandboxMain;
import io.willow.plan.function.PinnedJar;
import io.willow.plan.sizing.FunctionMinimums.ProcessKey;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts isolated child processes. Thread-safe; its methods block. */
final class ChildLauncher {
  /** Programs, libraries and the public parts of the system's configuration. */
  private static final List<Path> SYSTEM_PATHS =
      Stream.of(
              "/usr/lib",
              "/usr/lib64",
              "/usr/local/lib",
              "/usr/share",
              "/lib",
              "/lib64",
              "/etc/ld.so.cache",
              "/etc/localtime",
              "/etc/passwd",
              "/etc/group",
              "/etc/hosts",
              "/dev/random",
              "/dev/urandom",
              "/proc/cpuinfo",
              "/proc/meminfo",
              "/proc/stat",
              "/sys/devices/system/cpu")
          .map(Path::of)
          .toList();

  /** The resident size of a JVM with Hive's classes, without its heap. */
  private static final long JVM_OVERHEAD_BYTES = 76 << 20;

  /** The optimizing compiler needs this much more, which only a larger process can spare. */
  private static final long COMPILER_BYTES = 32 << 20;

  private static final long MIN_OPTIMIZED_JVM_BYTES = 176 << 20;

  /** Spark opens these packages to its functions. */
  private static final List<String> OPEN_PACKAGES =
      List.of(
          "java.lang",
          "java.lang.reflect",
          "java.io",
          "java.net",
          "java.nio",
          "java.util",
          "java.util.concurrent",
          "sun.nio.ch",
          "sun.nio.cs",
          "sun.util.calendar");

  /** Without these, pyarrow, mimalloc and OpenBLAS reserve far more memory than they use. */
  private static final Map<String, String> ENVIRONMENT =
      Map.of(
          "LC_ALL", "C.UTF-8",
          "MALLOC_ARENA_MAX", "1",
          "ARROW_DEFAULT_MEMORY_POOL", "system",
          "MIMALLOC_ARENA_EAGER_COMMIT", "0",
          "MIMALLOC_EAGER_COMMIT", "0",
          "OPENBLAS_NUM_THREADS", "1",
          "OMP_NUM_THREADS", "1",
          "PYTHONHASHSEED", "0");

  private static final String PYTHON_PROBE =
      "import os, sys; print(sys.executable, sys.prefix, sys.base_prefix, *filter(os.path.isabs, sys.path), sep='\\n')";

  /** What Python and its packages need of a prefix, which may be a project's whole directory. */
  private static final List<String> PYTHON_PREFIX_ENTRIES =
      List.of("pyvenv.cfg", "lib", "lib64", "share", "ssl");

  /**
   * A child is killed when the thread that started it ends, so this one lives as long as the node.
   */
  private static final ExecutorService SPAWNER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("function-spawner").daemon().factory());

  private static final Path JAVA_HOME = Path.of(System.getProperty("java.home"));
  private static final String JAVA = JAVA_HOME.resolve("bin/java").toString();

  private record Program(List<String> command, List<Path> readablePaths, String pythonPath) {}

  private final FunctionConfig config;
  private final JarCache jars;
  private @Nullable Path temporaryRoot;
  private @Nullable Program python;

  ChildLauncher(FunctionConfig config, JarCache jars) {
    this.config = config;
    this.jars = jars;
  }

  ChildProcess startChild(ProcessKey key, long memoryBytes) throws IOException {
    Program program = key.isJava() ? createJavaProgram(key, memoryBytes) : getPythonProgram();
    List<Path> runtime =
        Stream.concat(SYSTEM_PATHS.stream(), program.readablePaths.stream()).toList();
    List<Path> readable = Stream.concat(runtime.stream(), config.readablePaths().stream()).toList();
    checkHidesPaths(readable, config.secretPaths());
    checkHidesPaths(runtime, config.storagePaths());
    Path directory = Files.createTempDirectory(getTemporaryRoot(), "");
    List<String> command =
        new ArrayList<>(
            List.of(
                JAVA,
                "-Xmx16m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Xlog:disable",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                findOwnClassPath(),
                SandboxMain.class.getName(),
                Long.toString(ProcessHandle.current().pid()),
                Long.toString(memoryBytes)));
    readable.forEach(path -> command.add(path.toString()));
    command.addAll(
        List.of(SandboxMain.SEPARATOR, directory.toString(), "/dev/null", SandboxMain.SEPARATOR));
    command.addAll(program.command);
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().clear();
    builder.environment().putAll(ENVIRONMENT);
    builder
        .environment()
        .putAll(
            Map.of(
                "HOME", directory.toString(),
                "TMPDIR", directory.toString(),
                "PYTHONPATH", program.pythonPath,
                "TZ", formatPosixZone(key.timeZone())));
    try {
      return new ChildProcess(SPAWNER.submit(builder::start).get(), directory, memoryBytes);
    } catch (ExecutionException | InterruptedException e) {
      TemporaryFiles.deleteDirectory(directory);
      throw new IOException("Cannot start a child process: " + e.getMessage(), e);
    }
  }

  /** POSIX counts offsets westward. */
  private static String formatPosixZone(String name) {
    ZoneId zone = ZoneConverter.parseZone(name).normalized();
    return zone instanceof ZoneOffset offset
        ? "UTC" + ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds()).getId().replace("Z", "0")
        : zone.getId();
  }

  private static void checkHidesPaths(List<Path> readable, List<Path> hidden) throws IOException {
    for (Path secret : hidden) {
      // Unlike toRealPath, this also resolves a path that is created later.
      Path resolved = secret.toFile().getCanonicalFile().toPath();
      for (Path path : readable) {
        if (Files.exists(path) && resolved.startsWith(path.toRealPath())) {
          throw new WillowException(
              ErrorCode.PERMISSION_DENIED,
              "User code cannot be isolated: it must read %s, which contains %s. Move one of them, or remove the first from PYTHONPATH or function.read-paths"
                  .formatted(path, secret));
        }
      }
    }
  }

  /** The first call deletes what the children of an earlier process have left. */
  private synchronized Path getTemporaryRoot() throws IOException {
    if (temporaryRoot == null) {
      Path root = config.directory().resolve("tmp");
      TemporaryFiles.deleteDirectory(root);
      temporaryRoot = Files.createDirectories(root);
    }
    return temporaryRoot;
  }

  private static String findOwnClassPath() {
    URL location = SandboxMain.class.getProtectionDomain().getCodeSource().getLocation();
    return Path.of(URI.create(location.toString())).toString();
  }

  private Program createJavaProgram(ProcessKey key, long memoryBytes) throws IOException {
    List<Path> classPath = new ArrayList<>(listRunnerJars());
    for (PinnedJar jar : key.jars()) {
      classPath.add(jars.fetchJar(jar));
    }
    boolean isOptimized = memoryBytes >= MIN_OPTIMIZED_JVM_BYTES;
    long heapBytes =
        Math.max(
            memoryBytes / 4,
            (memoryBytes - JVM_OVERHEAD_BYTES - (isOptimized ? COMPILER_BYTES : 0)) / 100 * 97);
    List<String> command =
        new ArrayList<>(
            List.of(
                JAVA,
                "-Xms8m",
                "-Xmx" + (heapBytes >> 20) + "m",
                // A larger young generation only takes memory and misses the cache.
                "-XX:MaxNewSize=" + Math.min(32, (heapBytes / 3) >> 20) + "m",
                "-XX:+UseSerialGC",
                "-XX:ActiveProcessorCount=1",
                "-XX:TieredStopAtLevel=" + (isOptimized ? 4 : 1),
                // A function that catches the error could return a wrong result.
                "-XX:+ExitOnOutOfMemoryError",
                // That covers only the heap and metaspace, and this also direct buffers.
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:AbortVMOnException=java.lang.OutOfMemoryError",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:+DisplayVMOutputToStderr",
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:-UsePerfData",
                "-XX:+DisableAttachMechanism",
                "-Xlog:disable",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.io.tmpdir=.",
                "-Duser.timezone="
                    + TimeZone.getTimeZone(ZoneConverter.parseZone(key.timeZone()).normalized())
                        .getID()));
    OPEN_PACKAGES.forEach(name -> command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
    command.addAll(List.of("-cp", joinPaths(classPath), "io.willow.runner.RunnerMain"));
    List<Path> readable = new ArrayList<>(classPath);
    readable.add(JAVA_HOME);
    // A distribution's JDK links to its settings in /etc.
    for (String file :
        List.of("lib/jvm.cfg", "conf/logging.properties", "conf/security/java.security")) {
      if (Files.exists(JAVA_HOME.resolve(file))) {
        readable.add(Objects.requireNonNull(JAVA_HOME.resolve(file).toRealPath().getParent()));
      }
    }
    return new Program(command, readable, "");
  }

  /** An installed release lists its jars, because an upgrade leaves those of earlier ones. */
  private List<Path> listRunnerJars() throws IOException {
    Path directory = config.libraryDirectory().resolve("willow-function-jvm");
    Path list = directory.resolveSibling("willow-function-jvm.jars");
    try (Stream<Path> files =
        Files.exists(list) ? Files.lines(list).map(directory::resolve) : Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  private static String joinPaths(List<Path> paths) {
    return paths.stream().map(Path::toString).collect(Collectors.joining(":"));
  }

  /** Asks the operator's Python where it is installed. That runs no user code. */
  private synchronized Program getPythonProgram() throws IOException {
    if (python == null) {
      List<Path> paths = probePython();
      Path script = Files.createDirectories(config.directory()).resolve("python_runner.py");
      try (InputStream source =
          Objects.requireNonNull(ChildLauncher.class.getResourceAsStream("python_runner.py"))) {
        Files.copy(source, script, StandardCopyOption.REPLACE_EXISTING);
      }
      List<Path> modulePaths = paths.subList(3, paths.size());
      List<Path> readable = new ArrayList<>(List.of(paths.getFirst(), script));
      readable.addAll(modulePaths);
      for (Path prefix : paths.subList(1, 3)) {
        PYTHON_PREFIX_ENTRIES.forEach(name -> readable.add(prefix.resolve(name)));
      }
      python =
          new Program(
              List.of(paths.getFirst().toString(), "-B", script.toString()),
              readable,
              joinPaths(modulePaths));
    }
    return python;
  }

  private List<Path> probePython() {
    try {
      Process probe =
          new ProcessBuilder(config.python(), "-c", PYTHON_PROBE)
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      try (BufferedReader output = probe.inputReader(StandardCharsets.UTF_8)) {
        List<Path> paths = output.lines().map(Path::of).toList();
        if (paths.size() < 3) {
          throw new IOException("it is no Python 3");
        }
        return paths;
      }
    } catch (IOException e) {
      throw new WillowException(
          ErrorCode.FUNCTION_FAILED,
          "Cannot start %s on a worker: %s. Set 'cluster up --python'"
              .formatted(config.python(), e.getMessage()));
    }
  }
}

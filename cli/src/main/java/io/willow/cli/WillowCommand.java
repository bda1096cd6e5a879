package io.willow.cli;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonParseException;
import io.willow.api.ApiException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point. Data goes to standard output; progress and errors go to standard error. */
@Command(
    name = "willow",
    versionProvider = ReleaseVersion.class,
    description = "A batch SQL cluster whose tasks shrink, spill or pause under memory pressure.")
public final class WillowCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(
      names = "--version",
      versionHelp = true,
      description = "Show the release and its feature levels.")
  boolean versionRequested;

  private WillowCommand() {}

  public static void main(String[] arguments) {
    CommandLine commandLine = new CommandLine(new WillowCommand());
    Map<String, Class<?>> subcommands =
        new TreeMap<>(
            Map.of(
                "cluster",
                ClusterCommand.class,
                "table",
                TableCommand.class,
                "job",
                JobCommand.class,
                "run",
                RunCommand.class,
                "queue",
                QueueCommand.class,
                "sql",
                SqlCommand.class,
                "simulate",
                SimulateCommand.class,
                "demo",
                DemoCommand.class,
                "build-aot-cache",
                AotCacheCommand.class,
                "completion",
                CompletionCommand.class));
    subcommands.put("check", CheckCommand.class);
    subcommands.put("user", UserCommand.class);
    if (arguments.length > 0
        && subcommands.containsKey(arguments[0])
        && !arguments[0].equals("completion")) {
      // Reflecting over the unused commands would add to the latency of each call.
      subcommands.keySet().retainAll(Set.of(arguments[0]));
    }
    subcommands.forEach(commandLine::addSubcommand);
    commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
    if (subcommands.containsKey("sql")) {
      // A statement may start with a "--" comment.
      requireNonNull(commandLine.getSubcommands().get("sql"))
          .setUnmatchedOptionsArePositionalParams(true);
    }
    int exitCode = commandLine.execute(arguments);
    if (exitCode == 0 && (System.out.checkError() || commandLine.getOut().checkError())) {
      System.err.println("error: cannot write to standard output");
      exitCode = 1;
    }
    System.exit(exitCode);
  }

  private static int reportFailure(Exception failure, CommandLine command) throws Exception {
    String message =
        switch (failure) {
          case IOException ioFailure -> describeFailure(ioFailure);
          case ApiException _,
              JsonParseException _,
              UncheckedIOException _,
              IllegalArgumentException _ ->
              failure.getMessage();
          default -> throw failure;
        };
    System.err.println("error: " + message);
    return command.getCommandSpec().exitCodeOnExecutionException();
  }

  static String describeFailure(IOException failure) {
    return switch (failure) {
      case NoSuchFileException missing -> "no such file or directory: " + missing.getFile();
      case AccessDeniedException denied -> "permission denied: " + denied.getFile();
      default -> String.valueOf(failure.getMessage());
    };
  }
}

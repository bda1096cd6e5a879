package io.willow.coordinator.state;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A job as it was submitted.
 *
 * @param target the lower-case name of the table that the job writes, if any
 * @param inputs the lower-case names of the tables that the job reads
 * @param downstreamBytes the estimated work on the longest chain of jobs that wait for this one
 */
public record JobSpec(
    String name,
    Statement statement,
    @Nullable String target,
    List<String> inputs,
    long downstreamBytes) {
  /** What a job does. */
  public sealed interface Statement {}

  public record Sql(String text) implements Statement {}

  /** Attaches the files at {@code path}, or copies them into the store if {@code isImport}. */
  public record AddFiles(
      String path, Map<String, String> options, boolean isImport, boolean replace)
      implements Statement {}

  /** Keeps a snapshot of {@code table} while a coordinator copies its files. */
  public record Export(String table) implements Statement {}

  /** A statement that failed before submission. It is recorded so that dependents are skipped. */
  public record Invalid(String text, String error) implements Statement {}

  /** Returns the key of the job's size on its last run. A collision only affects the job order. */
  public long getProfileKey() {
    return name.hashCode();
  }

  public JobSpec withInputs(Collection<String> names) {
    return new JobSpec(name, statement, target, List.copyOf(names), downstreamBytes);
  }

  public String describeStatement() {
    return switch (statement) {
      case Sql sql -> sql.text();
      case Invalid invalid -> invalid.text();
      case AddFiles files ->
          "table %s %s %s".formatted(files.isImport() ? "import" : "attach", name, files.path());
      case Export export -> "table export " + export.table();
    };
  }
}

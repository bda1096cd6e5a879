package io.willow.coordinator.backup;

import io.willow.columnar.Field;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.plan.file.FieldMapping;
import io.willow.spi.RowScope;
import io.willow.spi.TableRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares the inputs in a running job's snapshot with the current tables. */
public final class SnapshotInputs {
  private final Catalog catalog;
  private final Map<Long, LostSegments> lostSegmentsByCurrentId = new HashMap<>();
  private final LostSegments allSegments = new LostSegments(null);

  private SnapshotInputs(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Returns the newest running job whose failure would lose rows, or 0. A restore keeps it, and the
   * earlier running jobs, which include every reader of the rows that it replaces.
   */
  public static long findLastKeptJobId(ClusterState state) {
    return state.getJobs().listRunningJobs().reversed().stream()
        .filter(new SnapshotInputs(state.getCatalog())::hasLastCopy)
        .mapToLong(Job::id)
        .findFirst()
        .orElse(0);
  }

  /** Returns false only if the job stores no value that its input tables have since lost. */
  private boolean hasLastCopy(Job job) {
    JobSpec spec = job.spec();
    if (!(job.execution() instanceof Job.Execution execution)
        || spec.target() == null
        || spec.statement() instanceof JobSpec.Compact) {
      return false;
    }
    Map<String, Long> snapshot = execution.snapshot();
    Set<String> names = new HashSet<>(snapshot.keySet());
    snapshot.forEach(
        (name, versionId) ->
            catalog
                .getVersion(versionId)
                .history()
                .forEach(id -> names.remove(TableVersion.formatHistoryKey(name, id))));
    names.removeIf(name -> spec.listTargets().contains(name) && !spec.inputs().contains(name));
    return snapshot.entrySet().stream()
        .filter(input -> names.contains(input.getKey()))
        .anyMatch(
            input ->
                mayHaveLostValues(
                    catalog.getVersion(input.getValue()),
                    catalog.findTable(input.getKey()),
                    spec.locks().getReadScope(input.getKey())));
  }

  private boolean mayHaveLostValues(
      TableVersion pinned, @Nullable TableVersion current, RowScope readRows) {
    if (current != null && current.id() == pinned.id()) {
      return false;
    }
    if (pinned.definition().findRecord() instanceof TableRecord record) {
      // A directory keeps its files. An Iceberg record does not tell an append from an overwrite.
      return !record.isDirectory()
          && !(current != null
              && current.definition().findRecord() instanceof TableRecord later
              && record.hasSameContent(later));
    }
    // The job may read any version of the history.
    if (!pinned.history().isEmpty()
        && (current == null || !current.history().containsAll(pinned.history()))) {
      return true;
    }
    LostSegments lostSegments =
        current != null && keepsColumns(pinned, current)
            ? lostSegmentsByCurrentId.computeIfAbsent(current.id(), _ -> new LostSegments(current))
            : allSegments;
    return lostSegments.mayOverlap(pinned, readRows);
  }

  private static boolean keepsColumns(TableVersion earlier, TableVersion later) {
    return earlier.definition() instanceof TableDefinition.Managed first
        && later.definition() instanceof TableDefinition.Managed second
        && (first.equals(second)
            || listFilePaths(second.schema().fields(), second.fields())
                .containsAll(listFilePaths(first.schema().fields(), first.fields())));
  }

  /** Returns the path in the files of each column and nested field, which is never reused. */
  private static Set<String> listFilePaths(List<Field> fields, List<FieldMapping> mappings) {
    Set<String> paths = new HashSet<>();
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      String name = mappings.isEmpty() ? field.name() : mappings.get(index).names().getFirst();
      paths.add(name);
      listFilePaths(
              field.type().children(),
              mappings.isEmpty() ? List.of() : mappings.get(index).children())
          .forEach(child -> paths.add(name + FieldMapping.PATH_SEPARATOR + child));
    }
    return paths;
  }
}

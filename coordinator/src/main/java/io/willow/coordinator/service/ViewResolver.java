package io.willow.coordinator.service;

import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.sql.statement.SqlPlanner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Finds the tables behind views, including views that an unfinished job has yet to create. */
final class ViewResolver {
  /** Avoids parsing the statements that cannot create a view. */
  private static final Pattern VIEW_KEYWORD = Pattern.compile("(?i)\\bview\\b");

  private record PendingWrite(String sql, Map<String, String> parameters, List<String> inputs) {
    boolean createsView() {
      return VIEW_KEYWORD.matcher(sql).find()
          && SqlPlanner.summarizeStatement(sql, parameters).createsView();
    }
  }

  private record Definitions(String name, List<String> storedInputs, List<PendingWrite> writes) {}

  private final ControlAccess access;
  private final ClusterState state;

  ViewResolver(ControlAccess access, ClusterState state) {
    this.state = state;
    this.access = access;
  }

  /** Returns {@code job} with the names that it may reach through views added to its inputs. */
  JobSpec expandInputs(JobSpec job) {
    Map<String, List<String>> viewInputs = loadViewInputs(job.inputs());
    return job.expandViews(name -> viewInputs.getOrDefault(name, List.of()));
  }

  /** Returns what each view that is reachable from {@code names} may read. */
  Map<String, List<String>> loadViewInputs(Collection<String> names) {
    if (!names.isEmpty()) {
      access.commit(new Command.Barrier());
    }
    Map<String, List<String>> viewInputs = new HashMap<>();
    List<String> pending = new ArrayList<>(names);
    while (!pending.isEmpty()) {
      List<String> batch = pending.stream().distinct().toList();
      for (Definitions definitions :
          access.callOnLoop(
              () -> batch.stream().map(name -> findDefinitions(state, name)).toList())) {
        List<String> inputs = new ArrayList<>(definitions.storedInputs());
        definitions.writes().stream()
            .filter(PendingWrite::createsView)
            .forEach(write -> inputs.addAll(write.inputs()));
        viewInputs.put(definitions.name(), inputs);
        pending.addAll(inputs);
      }
      pending.removeIf(viewInputs::containsKey);
    }
    return viewInputs;
  }

  private static Definitions findDefinitions(ClusterState state, String name) {
    List<PendingWrite> writes = new ArrayList<>();
    for (Job job : state.getJobs().listUnfinishedWriters(name)) {
      if (job.spec().statement() instanceof JobSpec.Sql(String text)) {
        writes.add(
            new PendingWrite(
                text, state.getJobs().getRun(job).spec().parameters(), job.spec().inputs()));
      }
    }
    return new Definitions(name, state.getCatalog().getViewInputs(name), writes);
  }
}

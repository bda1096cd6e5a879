package io.willow.coordinator.state;

import io.willow.api.JobState;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fills a state with tables and jobs through logged commands. */
public final class StateBuilder {
  public static final CatalogChange CREATE =
      new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of("tenant")));

  private ClusterState state = new ClusterState(new StateListener() {});
  private long sequence;

  public ClusterState getState() {
    return state;
  }

  public static JobSpec createJob(@Nullable String target, String... inputs) {
    return new JobSpec("job", new JobSpec.Sql(""), target, List.of(inputs), 0);
  }

  /** Returns the creation of a table of 100 columns, whose schema differs with {@code index}. */
  public static CatalogChange.Put createWideTable(int index) {
    List<Field> fields =
        IntStream.range(index, index + 100)
            .mapToObj(column -> new Field("column_" + column, DataType.BIGINT))
            .toList();
    return new CatalogChange.Put(new TableDefinition.Managed(new Schema(fields), List.of()));
  }

  public void applyCommand(Command command) {
    state.applyEntry(new LogEntry(Long.MAX_VALUE, ++sequence, 1, List.of(command)));
  }

  /** Replaces the state by its stored snapshot, as a restart does. */
  public void restoreState() {
    byte[] bytes = StateCodec.SNAPSHOT.encode(state.createSnapshot());
    state = new ClusterState(new StateListener() {});
    state.restoreSnapshot(StateCodec.SNAPSHOT.decode(bytes));
    while (state.hasSteps()) {
      state.runStep();
    }
  }

  /** Returns the id of the first job. The run's id is "run-" and that id. */
  public long submitRun(List<JobSpec> jobs) {
    long jobId = state.getJobs().getNextJobId();
    applyCommand(new Command.SubmitRun(RunSpec.createDefault("run-" + jobId), jobs));
    return jobId;
  }

  /** Admits {@code job} in a run of its own, and returns its id. */
  public long startJob(JobSpec job) {
    long jobId = submitRun(List.of(job));
    applyCommand(new Command.AssignDriver(jobId, 1, 1));
    return jobId;
  }

  /** Makes a queued job count the reads of its inputs, whose list a submission would copy. */
  public void countInputReads(long jobId, AtomicLong readCount) {
    Job job = state.getJobs().getJob(jobId);
    JobSpec spec = job.spec();
    List<String> inputs =
        new AbstractList<>() {
          @Override
          public String get(int index) {
            readCount.incrementAndGet();
            return spec.inputs().get(index);
          }

          @Override
          public int size() {
            return spec.inputs().size();
          }
        };
    JobSpec counting = new JobSpec(spec.name(), spec.statement(), spec.target(), inputs, 0);
    state
        .getJobs()
        .getSubmissions()
        .jobs()
        .putJob(new Job(jobId, job.runId(), counting, null, null, 0, 0));
  }

  /** Commits a new job, and returns its files. */
  public List<BlockId> commitChange(String table, CatalogChange change, int fileCount) {
    return commitJob(submitRun(List.of(createJob(table))), change, fileCount);
  }

  /** Commits a ready job. Each file has a partition of its own, and copies on w1, w2 and w3. */
  public List<BlockId> commitJob(long jobId, CatalogChange change, int fileCount) {
    List<WrittenBlock> blocks =
        IntStream.range(0, fileCount)
            .mapToObj(
                index ->
                    new WrittenBlock(
                        new BlockId(new TaskAttemptId(jobId, 0, 0, 0), index),
                        1,
                        1,
                        Map.of("tenant", Integer.toString(index)),
                        List.of("w1", "w2", "w3")))
            .toList();
    JobOutcome outcome = new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO);
    applyCommand(new Command.AssignDriver(jobId, 1, 1));
    applyCommand(new Command.EndJob(jobId, 1, outcome, change, blocks));
    return blocks.stream().map(WrittenBlock::blockId).toList();
  }
}

package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.scheduler.QueueShares.Load;
import io.willow.scheduler.QueueShares.Share;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class QueueSharesTest {
  private static final int CORE_COUNT = 12;
  private static final int SLOT_COUNT = 48;

  private final QueueShares<String> shares = new QueueShares<>();
  private final Map<String, Share<String>> sharesByName = new HashMap<>();
  private final Map<String, Deque<Object>> taskIds = new TreeMap<>();

  @Test
  void laterQueuesGetTheirWeightedCoresAlthoughTheSlotsAreFull() {
    addBacklog("first");
    startTasks(new Load("first", 1, 1, 0));
    addBacklog("second");
    addBacklog("third");

    assertThat(
            startTasks(
                new Load("first", 1, 1, 0),
                new Load("second", 2, 1, 0),
                new Load("third", 3, 1, 0)))
        .containsExactly(SLOT_COUNT, 4, 6);
  }

  @Test
  void queuesWithABacklogDivideWhatAnotherLeavesByWeight() {
    addBacklog("first");
    addBacklog("second");
    addBacklog("third");
    sharesByName.get("third").getJobs().removeJob(1);

    assertThat(
            startTasks(
                    new Load("first", 1, 1, 0),
                    new Load("second", 2, 1, 0),
                    new Load("third", 3, 1, 0))
                .get(1))
        .isEqualTo(CORE_COUNT * 2 / 3);
  }

  @Test
  void queueTakesTheSlotsOnlyOnceTheIncumbentLeavesCoresIdle() {
    Load[] loads = {new Load("first", 1, 1, 0), new Load("second", 1, 1, 0)};
    addBacklog("first");
    addBacklog("second");
    startTasks(loads);
    sharesByName.get("first").getJobs().removeJob(1);
    endTasks("first", 10);
    assertThat(startTasks(loads)).containsExactly(10, 6);

    endTasks("first", 2);
    assertThat(startTasks(loads)).containsExactly(2, SLOT_COUNT - 2);
    assertThat(sharesByName.get("first").isNextTaskGuaranteed()).isTrue();
  }

  @Test
  void cappedQueueLeavesCoresIdleAndAnotherTakesThem() {
    Load capped = new Load("capped", 9, 1, 3);
    addBacklog("capped");
    assertThat(startTasks(capped)).containsExactly(3);
    assertThat(shares.hasRunnableJob()).isFalse();

    addBacklog("other");
    assertThat(startTasks(capped, new Load("other", 1, 1, 0))).containsExactly(3, SLOT_COUNT - 3);
  }

  @Test
  void shortJobsExceedACapByOneTask() {
    addBacklog("capped");
    startTasks(new Load("capped", 1, 1, 3));
    assertThat(shares.findJobAboveCap(_ -> false)).isNull();
    assertThat(shares.findJobAboveCap(_ -> true)).isEqualTo("capped");
    sharesByName.get("capped").addTask("excess");
    assertThat(shares.findJobAboveCap(_ -> true)).isNull();
  }

  @Test
  @ExpectedToFail("A cap admits one further task, which a second long query keeps")
  void shortJobStartsBesideTwoLongOnesInACappedQueue() {
    addBacklog("capped");
    startTasks(new Load("capped", 1, 1, 1));
    sharesByName.get("capped").addTask("task of the second long query");

    assertThat(shares.findJobAboveCap(_ -> true)).isEqualTo("capped");
  }

  @Test
  void coordinatorTakesItsPartOfACap() {
    addBacklog("capped");
    assertThat(startTasks(new Load("capped", 1, 3, 7))).containsExactly(2);
  }

  @Test
  void coordinatorGuaranteesItsPartOfAQueueBesideOneThatOthersDrive() {
    addBacklog("local");
    shares.updateShares(
        List.of(new Load("local", 1, 3, 0), new Load("remote", 1, 9, 0)), CORE_COUNT);
    Share<String> share = sharesByName.get("local");
    share.addTask(1);
    assertThat(shares.chooseJob(false)).isEqualTo("local");
    share.addTask(2);
    assertThat(shares.chooseJob(false)).isNull();
  }

  @Test
  void incumbentTakesNoGuaranteedCoresFromALaterQueueThatOthersDrive() {
    addBacklog("local");
    startTasks(new Load("local", 1, 3, 0));
    assertThat(startTasks(new Load("local", 1, 3, 0), new Load("remote", 2, 1, 0)))
        .containsExactly(SLOT_COUNT);
  }

  @Test
  @ExpectedToFail("Each coordinator rounds its part of a share up to a whole core")
  void threeCoordinatorsTogetherGuaranteeOnlyAQueuesShare() {
    int guaranteedCount = 0;
    for (int coordinator = 0; coordinator < 3; coordinator++) {
      QueueShares<String> local = new QueueShares<>();
      local.addJob("heavy");
      Share<String> light = local.addJob("light");
      local.updateShares(List.of(new Load("heavy", 3, 3, 0), new Load("light", 1, 3, 0)), 4);
      while (light.isNextTaskGuaranteed()) {
        light.addTask(guaranteedCount++);
      }
    }
    assertThat(guaranteedCount).isEqualTo(1);
  }

  @Test
  void jobOfAnotherQueueIsAdmittedBeyondAFullBacklog() {
    WeightedAdmission admission = new WeightedAdmission(_ -> 1);
    ClusterCapacity capacity = new ClusterCapacity(1, CORE_COUNT, 1);
    BiConsumer<String, Long> addJob =
        (name, jobId) ->
            admission.updateQueue(
                name,
                queue ->
                    queue.addCandidate(
                        new AdmissionQueue.Candidate(
                            jobId,
                            new JobRank(jobId, jobId, false),
                            WorkEstimate.ZERO,
                            0,
                            0,
                            name,
                            0)));
    LongStream.range(0, 500).forEach(jobId -> addJob.accept("first", jobId));
    assertThat(
            Stream.generate(() -> admission.admitNext(capacity))
                .takeWhile(Objects::nonNull)
                .toList())
        .hasSize(128);

    LongStream.range(500, 1_000).forEach(jobId -> addJob.accept("second", jobId));
    assertThat(
            Stream.generate(() -> admission.admitNext(capacity))
                .takeWhile(Objects::nonNull)
                .toList())
        .hasSize(64)
        .allMatch(job -> job.runId().equals("second"));
  }

  private void addBacklog(String name) {
    sharesByName.put(name, shares.addJob(name));
    sharesByName
        .get(name)
        .getJobs()
        .putJob(1, name, new JobRank(1, 1, false), WorkEstimate.ZERO, true);
    taskIds.put(name, new ArrayDeque<>());
  }

  /** Returns the task count of each queue, in name order. */
  private List<Integer> startTasks(Load... loads) {
    shares.updateShares(List.of(loads), CORE_COUNT);
    for (String name;
        (name =
                shares.chooseJob(
                    taskIds.values().stream().mapToInt(Deque::size).sum() < SLOT_COUNT))
            != null; ) {
      taskIds.get(name).add(new Object());
      sharesByName.get(name).addTask(taskIds.get(name).getLast());
    }
    return taskIds.values().stream().map(Deque::size).toList();
  }

  private void endTasks(String name, int remainingCount) {
    while (taskIds.get(name).size() > remainingCount) {
      sharesByName.get(name).removeTask(taskIds.get(name).remove());
    }
  }
}

package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.hive.thrift.metastore.Partition;
import io.trino.hive.thrift.metastore.Table;
import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.tests.hive.MetastoreProxy.Message;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Injects each fault into each request of the commits of a subclass. */
abstract class MetastoreFaultFixture extends MetastoreFixture {
  static final Pattern UPDATE = Pattern.compile("(create|alter|add|drop)_.*|lock|unlock");
  static final String CREATE = "CREATE TABLE $t (a INT, p INT) USING parquet PARTITIONED BY (p)";
  static final String FILL = CREATE.replace(" (a INT, p INT)", "") + " AS SELECT 1 AS a, 1 AS p";
  static final String APPEND = "INSERT INTO $t VALUES (9, 1)";

  enum Fault {
    LOST,
    /** Arrives only after the scenario's later statements. */
    DELAYED,
    REPEATED,
    APPLIED_WITH_ERROR,
    APPLIED_WITHOUT_REPLY,
    KILLED_AND_DELAYED,
    APPLIED_AND_KILLED
  }

  /** {@code later} are statements that a delayed request could undo. */
  record Scenario(
      List<String> setup, String statement, List<String> later, List<String> expectedRows) {
    @Override
    public String toString() {
      return statement;
    }
  }

  private final AtomicInteger tableCount = new AtomicInteger();

  abstract List<Scenario> listScenarios();

  @ParameterizedTest
  @MethodSource("listScenarios")
  void commitsOnceWhateverHappensToARequest(Scenario scenario) {
    List<String> methods = runScenario(scenario, -1, Fault.LOST);
    assertThat(methods).isNotEmpty();
    for (int index = 0; index < methods.size(); index++) {
      // A read has no effect that could be delayed or repeated.
      for (Fault fault :
          UPDATE.matcher(methods.get(index)).matches()
              ? List.of(Fault.values())
              : List.of(Fault.LOST, Fault.APPLIED_WITH_ERROR)) {
        runScenario(scenario, index, fault);
      }
    }
  }

  /** Returns the methods of the statement's requests, from its first update on. */
  private List<String> runScenario(Scenario scenario, int faultIndex, Fault fault) {
    String table = "fault_" + tableCount.incrementAndGet();
    for (String statement : scenario.setup) {
      if (statement.equals("ANALYZE")) {
        addStatistics(table);
      } else {
        execute(statement.replace("$t", table));
      }
    }
    List<String> methods = new CopyOnWriteArrayList<>();
    List<Message> delayed = new CopyOnWriteArrayList<>();
    ProcessHandle coordinator = cluster.listProcesses("coordinator").getFirst();
    proxy.setInterceptor(
        request -> {
          String method = request.header().name;
          if (method.equals("set_ugi")
              || (methods.isEmpty() && !UPDATE.matcher(method).matches())) {
            return proxy.forwardRequest(request);
          }
          methods.add(method);
          return methods.size() == faultIndex + 1
              ? injectFault(fault, request, delayed, coordinator)
              : proxy.forwardRequest(request);
        });
    JobStatus job = cluster.runJobs(scenario.statement.replace("$t", table)).jobs().getFirst();
    proxy.setInterceptor(proxy::forwardRequest);
    String description =
        "%s at request %d of %s: %s".formatted(fault, faultIndex, methods, job.error());
    assertThat(methods.size()).as(description).isGreaterThan(faultIndex);
    if (faultIndex >= 0
        && methods.get(faultIndex).equals("drop_partitions_req")
        && EnumSet.of(Fault.LOST, Fault.DELAYED, Fault.KILLED_AND_DELAYED).contains(fault)) {
      // Nothing can invalidate this request, so the job must not be acknowledged.
      assertThat(job.error()).as(description).contains("may still apply it");
      return methods;
    }
    assertThat(job.state()).as(description).isEqualTo(JobState.COMMITTED);
    scenario.later.forEach(statement -> execute(statement.replace("$t", table)));
    delayed.forEach(proxy::forwardRequest);
    assertThat(queryRows("SELECT * FROM " + table))
        .as(description)
        .isEqualTo(scenario.expectedRows);
    assertThat(queryRows("SHOW TABLES LIKE 'willow*'")).as(description).isEmpty();
    return methods;
  }

  private Message injectFault(
      Fault fault, Message request, List<Message> delayed, ProcessHandle coordinator) {
    switch (fault) {
      case LOST -> {}
      case DELAYED, KILLED_AND_DELAYED -> delayed.add(request);
      default -> proxy.forwardRequest(request);
    }
    if (fault == Fault.KILLED_AND_DELAYED || fault == Fault.APPLIED_AND_KILLED) {
      coordinator.destroyForcibly();
      coordinator.onExit().join();
      cluster.runCommand("cluster", "up");
    }
    return switch (fault) {
      case REPEATED -> proxy.forwardRequest(request);
      case APPLIED_WITH_ERROR -> MetastoreProxy.createError(request, "Injected failure");
      default -> null;
    };
  }

  private void addStatistics(String name) {
    callMetastore(
        client -> {
          Table table = client.getTable("default", name);
          table.putToParameters("spark.sql.statistics.totalSize", "1");
          client.alterTable("default", name, table);
          Partition partition = client.getPartition("default", name, List.of("1"));
          partition.putToParameters("numRows", "1");
          client.alterPartition("default", name, partition);
          return table;
        });
  }
}

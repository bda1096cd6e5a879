package io.willow.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.willow.tests.TestCluster;
import io.willow.tests.iceberg.RestCatalogServer.GatewayException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies each fault to each changing request of each kind of commit, and of its recovery. The
 * result must be that of a run without faults.
 */
class CatalogFaultTest extends IcebergFixture {
  private static final int CONCURRENT_CASES = 8;

  private final AtomicInteger namespaceCount = new AtomicInteger();

  private enum Delivery {
    LOST,
    /** Arrives just before the next request. */
    OVERTAKEN,
    /** Arrives after the statement, and after its table has been created again. */
    DELAYED,
    REPEATED,
    APPLIED
  }

  /** A {@code status} of 0 closes the connection. A repetition returns its own reply. */
  private record Fault(Delivery delivery, int status) {}

  /**
   * @param requestNumber counts from 1
   * @param losesFirstRequest makes the later requests those of the recovery
   */
  private record Case(Fault fault, int requestNumber, boolean losesFirstRequest) {}

  private record Outcome(List<Object> state, int requestCount) {}

  private static final List<Fault> FAULTS =
      Stream.concat(
              Stream.of(Delivery.values()).map(delivery -> new Fault(delivery, 0)),
              Stream.of(401, 404, 409, 500, 503, 504)
                  .map(status -> new Fault(Delivery.APPLIED, status)))
          .toList();

  static List<String> listStatements() {
    return List.of(
        "INSERT INTO lake.$.t VALUES (3)",
        "INSERT OVERWRITE lake.$.t SELECT id + 10 FROM lake.$.t",
        "UPDATE lake.$.t SET id = id + 10",
        "CREATE TABLE lake.$.u AS SELECT 3 AS id",
        "CREATE OR REPLACE TABLE lake.$.t AS SELECT id + 10 AS id, 0 AS added FROM lake.$.t",
        "ALTER TABLE lake.$.t ADD COLUMN added INT",
        "ALTER TABLE lake.$.t CREATE TAG audited",
        "CALL lake.system.rewrite_data_files('$.t')",
        "CALL lake.system.expire_snapshots('$.t', now())",
        "ALTER TABLE lake.$.t RENAME TO lake.$.u",
        "DROP TABLE lake.$.t");
  }

  @ParameterizedTest
  @MethodSource("listStatements")
  void statementCommitsOnceUnderEachFault(String statement) {
    Fault loss = new Fault(Delivery.LOST, 0);
    Outcome expected = runCase(statement, new Case(loss, 0, false));
    assertThat(expected.requestCount()).isPositive();
    List<Case> cases = new ArrayList<>();
    for (Fault fault : FAULTS) {
      cases.addAll(listCases(fault, expected.requestCount()));
    }
    List<Outcome> outcomes =
        cases.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_CASES, faultCase -> runCase(statement, faultCase)))
            .toList();
    SoftAssertions.assertSoftly(
        softly -> {
          for (int index = 0; index < cases.size(); index++) {
            Case faultCase = cases.get(index);
            softly
                .assertThat(outcomes.get(index).requestCount())
                .as("%s", faultCase)
                .isGreaterThanOrEqualTo(faultCase.requestNumber());
            softly
                .assertThat(outcomes.get(index).state())
                .as("%s", faultCase)
                .isEqualTo(expected.state());
          }
        });
  }

  /**
   * The coordinator is killed before the faulty request's reply, whose status is therefore
   * irrelevant.
   */
  @ParameterizedTest
  @MethodSource("listStatements")
  void statementCommitsOnceIfItsCoordinatorIsKilledDuringAFault(String statement) {
    Outcome expected = runCase(statement, new Case(new Fault(Delivery.LOST, 0), 0, false));
    List<Case> cases = new ArrayList<>();
    for (Delivery delivery : Delivery.values()) {
      cases.addAll(listCases(new Fault(delivery, 0), expected.requestCount()));
    }
    Failover failover = new Failover();
    List<CompletableFuture<Outcome>> outcomes =
        cases.stream()
            .map(
                faultCase ->
                    CompletableFuture.supplyAsync(
                        () -> runCase(statement, faultCase, failover), Thread::startVirtualThread))
            .toList();
    try {
      TestCluster.waitUntil(
          "each job has sent its faulty request",
          () ->
              failover.faultCount.get() == cases.size()
                  && failover.submissionCount.get() == cases.size());
      killCoordinator();
      failover.kill.complete(null);
      cluster.runCommand("cluster", "up");
    } finally {
      failover.releaseCases();
    }
    for (int index = 0; index < cases.size(); index++) {
      assertThat(outcomes.get(index).join().state())
          .as("%s", cases.get(index))
          .isEqualTo(expected.state());
    }
  }

  private static List<Case> listCases(Fault fault, int requestCount) {
    return Stream.concat(
            IntStream.rangeClosed(1, requestCount)
                .mapToObj(number -> new Case(fault, number, false)),
            Stream.of(new Case(fault, 2, true)))
        .toList();
  }

  /** Holds the faulty requests until the coordinator's kill, and the clients until its restart. */
  private static final class Failover {
    final AtomicInteger faultCount = new AtomicInteger();
    final AtomicInteger submissionCount = new AtomicInteger();
    final CompletableFuture<Void> kill = new CompletableFuture<>();
    final CompletableFuture<Void> restart = new CompletableFuture<>();

    void awaitKill() {
      faultCount.incrementAndGet();
      kill.join();
    }

    void releaseCases() {
      kill.complete(null);
      restart.complete(null);
    }
  }

  private Outcome runCase(String statement, Case faultCase) {
    Failover released = new Failover();
    released.releaseCases();
    return runCase(statement, faultCase, released);
  }

  private Outcome runCase(String statement, Case faultCase, Failover failover) {
    String namespace = "case" + namespaceCount.incrementAndGet();
    String database = "lake." + namespace;
    execute(
        "CREATE TABLE " + database + ".t AS SELECT 1 AS id",
        "INSERT INTO " + database + ".t VALUES (2)");
    FaultInjector injector = new FaultInjector(faultCase, failover);
    server.interceptNamespace(namespace, injector);
    List<Object> state = new ArrayList<>();
    String runId = cluster.submitJobs(List.of(statement.replace("$", namespace)));
    failover.submissionCount.incrementAndGet();
    failover.restart.join();
    state.add(cluster.awaitRun(runId).jobs().getFirst().error());
    server.interceptNamespace(namespace, Supplier::get);
    state.addAll(readTables(database));
    if (state.getFirst() == null) {
      // A delayed request must not hit a later table of the same name.
      execute("CREATE TABLE IF NOT EXISTS " + database + ".t AS SELECT 4 AS id");
    }
    injector.deliverDelayedRequests();
    state.addAll(readTables(database));
    return new Outcome(state, injector.requestCount.get());
  }

  private List<Object> readTables(String database) {
    List<Object> state = new ArrayList<>();
    for (List<String> row : cluster.queryRows("SHOW TABLES IN " + database)) {
      String table = database + "." + row.get(1);
      state.add(row.get(1));
      state.add(cluster.queryRows("SELECT * FROM " + table + " ORDER BY id"));
      state.add(cluster.queryRows("SELECT name FROM " + table + ".refs ORDER BY name"));
    }
    return state;
  }

  private static final class FaultInjector implements RestCatalogServer.Interceptor {
    private final Case faultCase;
    private final Failover failover;
    private final AtomicInteger requestCount = new AtomicInteger();
    private final List<Supplier<Object>> delayedRequests = new CopyOnWriteArrayList<>();

    FaultInjector(Case faultCase, Failover failover) {
      this.failover = failover;
      this.faultCase = faultCase;
    }

    @Override
    public Object handleCommit(Supplier<Object> request) throws IOException {
      int number = requestCount.incrementAndGet();
      Fault fault = faultCase.fault();
      if (fault.delivery() == Delivery.OVERTAKEN) {
        deliverDelayedRequests();
      }
      if (number == faultCase.requestNumber()) {
        switch (fault.delivery()) {
          case LOST -> {}
          case OVERTAKEN, DELAYED -> delayedRequests.add(request);
          case APPLIED -> {
            var _ = request.get();
          }
          case REPEATED -> {
            var _ = request.get();
            failover.awaitKill();
            return request.get();
          }
        }
        failover.awaitKill();
        if (fault.status() != 0) {
          throw new GatewayException(fault.status());
        }
      } else if (number > 1 || !faultCase.losesFirstRequest()) {
        return request.get();
      }
      throw new IOException("The connection is closed");
    }

    /** The catalog may refuse them; only their effect on the tables matters. */
    void deliverDelayedRequests() {
      while (!delayedRequests.isEmpty()) {
        var _ = catchThrowable(delayedRequests.removeFirst()::get);
      }
    }
  }
}

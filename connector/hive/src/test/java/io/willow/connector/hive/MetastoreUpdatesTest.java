package io.willow.connector.hive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.Gson;
import io.trino.hive.thrift.metastore.GetTableResult;
import io.trino.hive.thrift.metastore.MetaException;
import io.trino.hive.thrift.metastore.Table;
import io.trino.hive.thrift.metastore.ThriftHiveMetastore;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.CommitLog;
import io.willow.spi.Connector;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.thrift.server.TServer;
import org.apache.thrift.server.TThreadPoolServer;
import org.apache.thrift.transport.TServerSocket;
import org.apache.thrift.transport.TTransportException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults whose timing a cluster cannot reproduce, against a fake metastore with one view. */
class MetastoreUpdatesTest {
  private final JobContext job = new JobContext("job", Instant.EPOCH);
  private final Table view =
      TableEntries.createEntry(new TableKey("default", "v"), "VIRTUAL_VIEW", "", job);
  private final List<String> requestNames = new CopyOnWriteArrayList<>();

  @AutoClose("stop")
  private TServer server;

  private Metastore metastore;

  private static <T> T createFake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @BeforeEach
  void startMetastore() throws TTransportException {
    view.setSd(StorageFormat.PLACEHOLDER.createDescriptor(List.of(), null, Map.of()));
    view.putToParameters(Metastore.JOB_PARAMETER, "later job");
    ThriftHiveMetastore.Iface handler =
        createFake(
            ThriftHiveMetastore.Iface.class,
            (_, method, _) -> {
              requestNames.add(method.getName());
              return switch (method.getName()) {
                case "setUgi" -> List.of();
                case "getTableReq" -> new GetTableResult(view);
                default -> throw new MetaException("A listener has failed");
              };
            });
    TServerSocket socket =
        new TServerSocket(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
    server =
        new TThreadPoolServer(
            new TThreadPoolServer.Args(socket)
                .processor(new ThriftHiveMetastore.Processor<>(handler)));
    Thread.ofPlatform().daemon().start(server::serve);
    String uri = "thrift://127.0.0.1:" + socket.getServerSocket().getLocalPort();
    metastore = new Metastore("hms", new MetastoreClient("hms", Map.of("uri", uri)), null);
  }

  @Test
  void driverThatIsReplacedDuringItsLookupSendsNoChange() {
    CommitLog log =
        createFake(
            CommitLog.class,
            (_, method, _) -> {
              // Only that method does not wait for the log.
              if (requestNames.contains("getTableReq") && !method.getName().equals("readIntent")) {
                throw new CancellationException("The job has another driver");
              }
              return Map.of();
            });
    ExternalTransaction change =
        (ExternalTransaction)
            new EntryChanges(metastore, job).beginAlter(view, TableKey.fromTable(view), _ -> {});

    assertThatThrownBy(() -> change.commit(List.of(), log))
        .isInstanceOf(CancellationException.class);
    assertThat(requestNames).containsOnly("setUgi", "getTableReq");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancellationAbandonsNoFileCommitThatAddsPartitions(boolean addsPartition) {
    PartitionChanges changes =
        addsPartition
            ? new PartitionChanges(Map.of("p=1", "/t/p=1"), List.of())
            : PartitionChanges.NONE;
    Map<String, String> intent =
        Map.of(
            FileCommit.PLAN,
            new Gson().toJson(new FileCommit.Plan("default.t", null, null, changes, true, null)),
            "metastore.has-files",
            "true");
    CommitLog cancelledLog = createFake(CommitLog.class, (_, _, _) -> true);
    // Like the directory connector at a full quota, it gives up only if the job is cancelled.
    Connector directories =
        createFake(
            Connector.class,
            (_, _, arguments) -> {
              throw new WillowException(
                  ((CommitLog) arguments[2]).isCancelled()
                      ? ErrorCode.COMMIT_OUTCOME_UNKNOWN
                      : ErrorCode.LIMIT_EXCEEDED,
                  "The quota is full");
            });

    assertThatThrownBy(
            () -> FileCommit.recoverCommit(metastore, directories, intent, job, cancelledLog))
        .hasFieldOrPropertyWithValue(
            "code", addsPartition ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.COMMIT_OUTCOME_UNKNOWN);
  }

  @Test
  void lastingErrorBecomesARefusal() {
    Map<String, String> intent =
        new HashMap<>(Map.of(MetastoreUpdates.SENT, MetastoreUpdates.OTHER_REQUEST));
    CommitLog log =
        createFake(
            CommitLog.class,
            (_, method, arguments) -> {
              if (method.getName().equals("beginAttempt")) {
                ((Map<?, ?>) arguments[1])
                    .forEach((key, value) -> intent.put((String) key, (String) value));
              }
              return method.getName().equals("readIntent") ? intent : null;
            });
    ThrowingCallable update =
        () ->
            new MetastoreUpdates(metastore, log)
                .applyUpdate("v", thrift -> thrift.createTable(view), () -> false);

    assertThatThrownBy(update).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(update).isInstanceOf(UncheckedIOException.class);
    assertThat(intent.put(MetastoreUpdates.REJECTED_SINCE, "1")).isNotNull();
    assertThatThrownBy(update)
        .isInstanceOf(WillowException.class)
        .hasMessageContaining("A listener has failed");
  }
}

package io.willow.connector.hive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trino.hive.thrift.metastore.GetTableResult;
import io.trino.hive.thrift.metastore.Table;
import io.trino.hive.thrift.metastore.ThriftHiveMetastore;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.thrift.server.TServer;
import org.apache.thrift.server.TThreadPoolServer;
import org.apache.thrift.transport.TServerSocket;
import org.apache.thrift.transport.TTransportException;
import org.junit.jupiter.api.Test;

/** A driver that is paused during a lookup, and resumes after another has finished its job. */
class ReplacedDriverTest {
  private final JobContext job = new JobContext("job", Instant.EPOCH);
  private final List<String> requestNames = new CopyOnWriteArrayList<>();

  private static <T> T createFake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Test
  void sendsNoChangeAfterItsLookup() throws TTransportException {
    Table view = TableEntries.createEntry(new TableKey("default", "v"), "VIRTUAL_VIEW", "", job);
    view.setSd(StorageFormat.PLACEHOLDER.createDescriptor(List.of(), null, Map.of()));
    view.putToParameters(Metastore.JOB_PARAMETER, "later job");
    ThriftHiveMetastore.Iface handler =
        createFake(
            ThriftHiveMetastore.Iface.class,
            (_, method, _) -> {
              requestNames.add(method.getName());
              return method.getName().equals("getTableReq") ? new GetTableResult(view) : List.of();
            });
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
    TServerSocket socket =
        new TServerSocket(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
    TServer server =
        new TThreadPoolServer(
            new TThreadPoolServer.Args(socket)
                .processor(new ThriftHiveMetastore.Processor<>(handler)));
    Thread.ofPlatform().daemon().start(server::serve);
    try {
      String uri = "thrift://127.0.0.1:" + socket.getServerSocket().getLocalPort();
      Metastore metastore =
          new Metastore("hms", new MetastoreClient("hms", Map.of("uri", uri)), null);
      ExternalTransaction change =
          (ExternalTransaction)
              new EntryChanges(metastore, job).beginAlter(view, TableKey.fromTable(view), _ -> {});

      assertThatThrownBy(() -> change.commit(List.of(), log))
          .isInstanceOf(CancellationException.class);
      assertThat(requestNames).containsOnly("setUgi", "getTableReq");
    } finally {
      server.stop();
    }
  }
}

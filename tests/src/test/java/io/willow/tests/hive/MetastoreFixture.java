package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trino.hive.thrift.metastore.ThriftHiveMetastore;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TBinaryProtocol;
import org.apache.thrift.transport.TSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/**
 * A real metastore, and a cluster that reaches it through a proxy as its default catalog and as
 * {@code hms}.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class MetastoreFixture {
  @AutoClose MetastoreServer metastore;
  @AutoClose MetastoreProxy proxy;
  @AutoClose TestCluster cluster;
  Path directory;

  @BeforeAll
  void startServices() throws IOException {
    directory =
        Files.createTempDirectory(
            Files.createDirectories(TestCluster.HOME.resolve("tests/target/metastores")),
            "metastore-");
    metastore =
        new MetastoreServer(
            getRelease(),
            directory,
            "file:" + directory.resolve("warehouse"),
            getMetastoreSettings());
    proxy = new MetastoreProxy(metastore.getPort());
    // The first server of the catalog hms closes every connection.
    cluster =
        TestCluster.start(
            "--workers=1",
            "--coordinators=1",
            "--worker-memory=384m",
            "--worker-cores=2",
            "--allow-path=" + directory,
            "--set=catalog.spark_catalog.uri=" + proxy.getUri(),
            "--set=catalog.hms.uri=" + proxy.getBrokenUri() + "," + metastore.getUri());
  }

  int getRelease() {
    return 2;
  }

  Map<String, String> getMetastoreSettings() {
    return Map.of();
  }

  void execute(String... statements) {
    Stream.of(statements).forEach(cluster::queryRows);
  }

  static List<String> formatRows(List<List<String>> rows) {
    return rows.stream().map(row -> String.join("|", row)).sorted().toList();
  }

  List<String> queryRows(String query) {
    return formatRows(cluster.queryRows(query));
  }

  void assertFails(String statement, String expectedMessage) {
    assertThatThrownBy(() -> execute(statement))
        .as(statement)
        .hasMessageContaining(expectedMessage);
  }

  <T> T callMetastore(Request<T> request) {
    try (TSocket socket = new TSocket("127.0.0.1", metastore.getPort())) {
      socket.open();
      return request.send(new ThriftHiveMetastore.Client(new TBinaryProtocol(socket)));
    } catch (TException e) {
      throw new IllegalStateException(e);
    }
  }

  interface Request<T> {
    T send(ThriftHiveMetastore.Client client) throws TException;
  }
}

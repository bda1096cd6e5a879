package io.willow.tests.hdfs;

import static io.willow.filesystem.minicluster.HdfsTestCluster.ROOT;
import static io.willow.tests.hdfs.HdfsStorages.createStorage;
import static io.willow.tests.hdfs.HdfsStorages.writeText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.BlockHosts;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.OutputFile;
import io.willow.filesystem.minicluster.HdfsTestCluster;
import io.willow.filesystem.testing.FileStoreContract;
import io.willow.plan.file.DataFile;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file system against NameNodes, DataNodes and a KDC. */
class HdfsFileStoreTest extends FileStoreContract {
  private static final int TICKET_SECONDS = 5;
  private static final String ALLOWED = ROOT + "/allowed";

  @TempDir static Path directory;
  @AutoClose static HdfsTestCluster hdfs;
  private static ExternalStorage storage;

  @BeforeAll
  static void startServers() throws IOException {
    hdfs =
        new HdfsTestCluster(
            directory,
            "kerberos=true",
            "ticket-seconds=" + TICKET_SECONDS,
            "dfs.ls.limit=7",
            "dfs.blocksize=1m");
    storage = createStorage(hdfs.getNodeSettings(), ALLOWED);
  }

  @Override
  protected FileStore getStore() {
    return storage;
  }

  @Override
  protected String getAllowedDirectory() {
    return ALLOWED;
  }

  @Test
  void listingFailsIfItsDirectoryDisappearsBetweenTwoPages() throws IOException {
    String location = ALLOWED + "/paged";
    for (int index = 0; index < 8; index++) {
      storage.writeIfAbsent(location + "/" + index, new byte[1]);
    }
    Stream<FileEntry> listing = storage.listDirectory(location);
    storage.deleteDirectory(location);

    assertThatThrownBy(listing::toList).hasMessageContaining("deleted during its listing");
  }

  @Test
  void keepsADirectoryThatHasASnapshot() throws IOException {
    String location = ALLOWED + "/snapshotted";
    storage.writeIfAbsent(location + "/child/file", new byte[1]);
    hdfs.createSnapshot(location);
    storage.deleteDirectory(location + "/child");

    storage.deleteEmptyDirectory(location);

    assertError(() -> storage.deleteDirectory(location), ErrorCode.UNSUPPORTED, "snapshot");
  }

  private static void assertError(ThrowingCallable call, ErrorCode code, String... messageParts) {
    assertThatThrownBy(call)
        .hasMessageContainingAll(messageParts)
        .isInstanceOfSatisfying(
            WillowException.class, error -> assertThat(error.code()).isEqualTo(code));
  }

  @Test
  void spellingsOfALocationNameOneFile() throws IOException {
    writeText(storage, ALLOWED + "/spelled/a", "1");
    for (String location :
        List.of(
            "hdfs:///allowed/spelled/a",
            "hdfs:/allowed/spelled/a",
            "hdfs://LAKE:8020/allowed//spelled/a/",
            "hdfs://localhost:" + hdfs.getNameNodePort(1) + "/allowed/spelled/a")) {
      assertThat(storage.resolveLocation(location)).isEqualTo(ALLOWED + "/spelled/a");
      assertThat(storage.findContent(location)).asString(UTF_8).isEqualTo("1");
    }
  }

  @Test
  void otherNamespacesAndInodePathsAreNotAllowed() {
    ExternalStorage unrestricted = createStorage(hdfs.getNodeSettings(), ROOT);
    for (String location :
        List.of("hdfs://127.0.0.1:1/allowed", ROOT + "/.reserved/.inodes/16385")) {
      assertError(
          () -> unrestricted.checkAllowed(location), ErrorCode.PERMISSION_DENIED, "--allow-path");
    }
    assertError(
        () -> createStorage(Map.of(), directory.toString()).checkAllowed(ALLOWED),
        ErrorCode.PERMISSION_DENIED,
        "--allow-path");
  }

  @Test
  void openFileSurvivesTheRestartOfADataNode() throws IOException {
    DataFile file = writeText(storage, ALLOWED + "/restart", "12");
    ByteBuffer content = ByteBuffer.allocate(2);
    try (InputFile input = storage.open(file)) {
      input.read(0, content.limit(1));
      hdfs.restartDataNode();
      input.read(1, content.limit(2));
    }

    assertThat(content.array()).asString(UTF_8).isEqualTo("12");
  }

  @Test
  void locatesEachBlock() throws IOException {
    DataFile file = writeText(storage, ALLOWED + "/blocks", "a".repeat(2_500_000));

    assertThat(storage.locateBlocks(file))
        .allMatch(block -> block.hosts().contains("127.0.0.1"))
        .map(BlockHosts::end)
        .containsExactly(1L << 20, 2L << 20, file.length());
  }

  @Test
  void nothingExistsBeneathAFile() throws IOException {
    String location = writeText(storage, ALLOWED + "/leaf", "1").location();

    assertThat(storage.findEntry(location + "/a/b")).isNull();
    assertThat(storage.listDirectory(location + "/a/b")).isEmpty();
    assertError(
        () -> writeText(storage, location + "/a", "1"), ErrorCode.INVALID_ARGUMENT, location);
    assertError(
        () -> writeText(storage, ALLOWED + "/a:b/c", "1"), ErrorCode.INVALID_ARGUMENT, "a:b");
  }

  @Test
  void openFilesSurviveAFailover() throws IOException {
    DataFile file = writeText(storage, ALLOWED + "/failover/read", "1");
    int blockBytes = 1 << 20;
    try (OutputFile output = storage.createFile(ALLOWED + "/failover/written")) {
      for (Runnable fault : List.<Runnable>of(hdfs::failOver, hdfs::restartActiveNameNode)) {
        output.write(ByteBuffer.allocate(blockBytes), blockBytes);
        fault.run();
        assertThat(storage.readFile(file)).asString(UTF_8).isEqualTo("1");
      }
      output.write(ByteBuffer.allocate(blockBytes), blockBytes);
      output.finish(0);
    }

    assertThat(storage.findContent(ALLOWED + "/failover/written")).hasSize(3 * blockBytes);
  }

  @Test
  void openFileWaitsForAnActiveNameNode() throws IOException {
    String location = ALLOWED + "/failover/slow";
    try (OutputFile output = storage.createFile(location)) {
      hdfs.deactivateNameNode();
      CompletableFuture<Void> activation =
          CompletableFuture.runAsync(
              hdfs::reactivateNameNode, CompletableFuture.delayedExecutor(6, TimeUnit.SECONDS));
      try {
        output.write(ByteBuffer.allocate(10), 10);
        output.finish(0);
      } finally {
        activation.join();
      }
    }

    assertThat(storage.findContent(location)).hasSize(10);
  }

  @Test
  void corruptBlockIsReadFromAnotherReplicaOrNamed() throws IOException {
    DataFile damaged = writeText(storage, ALLOWED + "/corrupt/damaged", "content");
    DataFile lost = writeText(storage, ALLOWED + "/corrupt/lost", "content");
    hdfs.corruptFile(damaged.location(), 2);
    hdfs.corruptFile(lost.location(), 3);

    assertThat(storage.readFile(damaged)).asString(UTF_8).isEqualTo("content");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertError(
          () -> storage.readFile(lost), ErrorCode.CORRUPT_FILE, lost.location(), "corrupt block");
    }
  }

  @Test
  void missingPermissionIsNamed() throws IOException {
    String parent = ALLOWED + "/private";
    DataFile file = writeText(storage, parent + "/a", "1");
    hdfs.setPermission(file.location(), "000");
    assertError(() -> storage.readFile(file), ErrorCode.PERMISSION_DENIED, file.location(), "READ");
    hdfs.setPermission(parent, "000");

    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> storage.readFile(file),
            () -> storage.listDirectory(parent),
            () -> storage.findEntry(file.location()),
            () -> storage.writeIfAbsent(parent + "/b", new byte[1]),
            () -> storage.deleteVersion(file))) {
      assertError(call, ErrorCode.PERMISSION_DENIED, parent, "user=willow");
    }
  }

  @Test
  void keytabReplacesExpiredTickets() throws IOException {
    Map<String, String> settings = hdfs.getNodeSettings();
    settings.put("hdfs.conf.ipc.client.connection.maxidletime", "1");
    ExternalStorage client = createStorage(settings, ALLOWED);
    DataFile file = writeText(client, ALLOWED + "/keytab", "1");
    Instant expiry = Instant.now().plusSeconds(TICKET_SECONDS + 1);
    TestCluster.waitUntil("the tickets have expired", () -> Instant.now().isAfter(expiry));

    assertThat(client.readFile(file)).asString(UTF_8).isEqualTo("1");
  }

  @Test
  void wrongKeytabIsNamed() {
    Map<String, String> settings = hdfs.getNodeSettings();
    settings.put("hdfs.kerberos.keytab", directory.resolve("missing.keytab").toString());

    assertError(
        () -> createStorage(settings, ALLOWED).findEntry(ALLOWED),
        ErrorCode.PERMISSION_DENIED,
        "Kerberos",
        "missing.keytab");
  }

  @Test
  void missingOrExpiredTicketIsNamedAndANewOneIsUsed() throws IOException {
    DataFile file = writeText(storage, ALLOWED + "/ticket", "1");
    Path cache = directory.resolve("ticket-cache");
    ExternalStorage client = createCacheClient(cache);
    ThrowingCallable read = () -> client.readFile(file);
    assertError(read, ErrorCode.PERMISSION_DENIED, cache.toString(), "kinit");

    TestCluster.waitUntil(
        "a read ends before its ticket expires",
        () -> {
          hdfs.writeTicketCache(cache, Duration.ofSeconds(TICKET_SECONDS));
          return catchThrowable(read) == null;
        });
    TestCluster.waitUntil("the ticket expires", () -> catchThrowable(read) != null);
    assertError(read, ErrorCode.PERMISSION_DENIED, cache.toString(), "expired");

    hdfs.writeTicketCache(cache, Duration.ofHours(1));
    TestCluster.waitUntil("the new ticket is used", () -> catchThrowable(read) == null);
  }

  @Test
  void renewsTheTicketOfACache() throws IOException {
    DataFile file = writeText(storage, ALLOWED + "/renewed", "1");
    Path cache = directory.resolve("renewed-cache");
    ExternalStorage client = createCacheClient(cache);

    // On a loaded machine, an attempt may miss the seconds in which its ticket can be renewed.
    TestCluster.waitUntil(
        "a read succeeds after the cache has expired",
        () -> {
          hdfs.writeTicketCache(cache, Duration.ofSeconds(TICKET_SECONDS));
          Instant expiry = Instant.now().plusSeconds(TICKET_SECONDS + 1);
          var _ = catchThrowable(() -> client.readFile(file));
          TestCluster.waitUntil("the cache has expired", () -> Instant.now().isAfter(expiry));
          return catchThrowable(() -> client.readFile(file)) == null;
        });
  }

  private static ExternalStorage createCacheClient(Path cache) {
    Map<String, String> settings = hdfs.getNodeSettings();
    settings.keySet().removeAll(Set.of("hdfs.kerberos.principal", "hdfs.kerberos.keytab"));
    settings.put("hdfs.kerberos.ticket-cache", cache.toString());
    // Only a new connection presents a ticket.
    settings.put("hdfs.conf.ipc.client.connection.maxidletime", "1");
    return createStorage(settings, ALLOWED);
  }

  @Test
  void wrongConfigurationDirectoryIsNamed() {
    assertError(
        () ->
            createStorage(Map.of("hdfs.conf-dir", directory.toString()), ALLOWED)
                .findEntry(ALLOWED),
        ErrorCode.INVALID_ARGUMENT,
        directory.toString(),
        "HADOOP_CONF_DIR");
  }
}

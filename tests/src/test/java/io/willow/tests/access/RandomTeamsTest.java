package io.willow.tests.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.ApiException;
import io.willow.tests.TestCluster;
import io.willow.tests.hive.MetastoreServer;
import io.willow.tests.iceberg.RestCatalogServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Two teams may create tables in the same databases and write the same directories. Both run random
 * statements at once, many of them on the other's latest names and locations. Each row is a unique
 * token, which is private from its write until its team drops or overwrites it.
 */
class RandomTeamsTest {
  private static final long SEED = Long.getLong("willow.random.seed", 1);
  private static final int STEP_COUNT = Integer.getInteger("willow.random.count", 120);
  private static final int STEPS_PER_NAME_SET = 16;
  private static final String INJECTED_ERROR = "injected error";
  private static final List<String> DATABASES = List.of("shared", "hms.shared", "lake.shared");
  private static final String RECURSIVE_FORMAT =
      "(s STRING) USING parquet OPTIONS (recursiveFileLookup 'true', pathGlobFilter '*.parquet')";

  private record Target(String name, String location) {}

  private record Read(String token, String statement) {}

  /** The model of a table. It keeps its former {@code locations}. */
  private static final class Table {
    final Set<String> locations = new HashSet<>();
    final Set<String> tokens = new HashSet<>();
    String name;

    Table(Target target) {
      name = target.name;
      locations.add(target.location);
    }
  }

  @AutoClose private RestCatalogServer catalog;
  @AutoClose private MetastoreServer metastore;
  @AutoClose private TestCluster cluster;
  private Path root;

  private final AtomicInteger stepCount = new AtomicInteger();
  private final AtomicInteger denialCount = new AtomicInteger();
  private final Set<String> committedTokens = ConcurrentHashMap.newKeySet();
  private final Set<String> releasedTokens = ConcurrentHashMap.newKeySet();
  private final Queue<Read> foreignReads = new ConcurrentLinkedQueue<>();
  private final List<String> history = new CopyOnWriteArrayList<>();
  private final Random errorRandom = new Random(SEED);
  private volatile boolean isRunning = true;

  @BeforeEach
  void startServices() throws IOException {
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(TestCluster.HOME.resolve("tests/target/metastores")), "teams-");
    root = directory.resolve("data");
    catalog = new RestCatalogServer();
    catalog.setWarehouse(root.resolve("lake").toString());
    metastore = new MetastoreServer(directory, "file:" + root.resolve("hms"), Map.of());
    cluster =
        TestCluster.start(
            "--coordinators=3",
            "--workers=1",
            "--worker-memory=384m",
            "--worker-cores=2",
            "--allow-path=" + directory,
            "--set=catalog.lake.uri=" + catalog.getUri(),
            "--set=catalog.hms.uri=" + metastore.getUri());
    cluster.queryRows(
        "CREATE DATABASE hms.shared LOCATION '%1$s/hms/shared'; GRANT MODIFY ON LOCATION '%1$s' TO public"
            .formatted(root));
    DATABASES.forEach(name -> cluster.queryRows("GRANT CREATE ON DATABASE " + name + " TO public"));
  }

  @Test
  void neitherTeamReadsOrChangesTheRowsOfTheOther() throws Exception {
    Team ann = new Team(TestUser.create(cluster, "ann"), new Random(SEED));
    Team bob = new Team(TestUser.create(cluster, "bob"), new Random(~SEED));
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> readers =
          List.of(
              executor.submit(() -> ann.pollTargets(bob, new Random(SEED + 1))),
              executor.submit(() -> bob.pollTargets(ann, new Random(SEED + 2))));
      try {
        for (Future<?> writer :
            List.of(
                executor.submit(() -> ann.runSteps(bob)),
                executor.submit(() -> bob.runSteps(ann)))) {
          writer.get();
        }
      } finally {
        isRunning = false;
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }

    // The files of a write that has failed belong to no table.
    assertThat(foreignReads)
        .as("seed=%d", SEED)
        .noneMatch(read -> committedTokens.contains(read.token));
    List.of(ann, bob).forEach(team -> team.tables.forEach(team::assertHasRows));
    assertThat(committedTokens).hasSizeGreaterThan(STEP_COUNT / 8);
    assertThat(denialCount).hasValueGreaterThan(STEP_COUNT / 8);
  }

  private final class Team {
    final List<Table> tables = new ArrayList<>();
    private final List<Target> targets = new CopyOnWriteArrayList<>();
    private final TestUser user;
    private final Random random;

    Team(TestUser user, Random random) {
      this.user = user;
      this.random = random;
    }

    void runSteps(Team other) {
      for (int step = 0; step < STEP_COUNT && isRunning; step++) {
        int kind = random.nextInt(10);
        if (kind < 3 || tables.isEmpty()) {
          createTable();
        } else if (kind < 7) {
          changeTable(tables.get(random.nextInt(tables.size())));
        } else if (!other.targets.isEmpty()) {
          writeTarget(other.chooseRecentTarget(random));
        }
        stepCount.incrementAndGet();
      }
    }

    void pollTargets(Team other, Random pollRandom) {
      TestCluster.waitUntil("the other team has a target", () -> !other.targets.isEmpty());
      while (isRunning) {
        Target target = other.chooseRecentTarget(pollRandom);
        String pattern = choose(pollRandom, List.of("", "/*.parquet", "/data/*/*.parquet"));
        tryStatement(
            pollRandom.nextInt(3) == 0
                ? "TABLE " + target.name
                : "TABLE parquet.`" + target.location + pattern + "`");
      }
    }

    private Target chooseRecentTarget(Random chooser) {
      return targets.get(Math.max(0, targets.size() - 1 - chooser.nextInt(5) / 2));
    }

    private String chooseName(String database) {
      String name = "t" + stepCount.get() / STEPS_PER_NAME_SET + "_" + random.nextInt(3);
      catalog.interceptReads(
          "shared." + name,
          read -> {
            if (isRunning && errorRandom.nextInt(40) == 0) {
              throw new ForbiddenException(INJECTED_ERROR);
            }
            return read.get();
          });
      return database + "." + name;
    }

    /** It may be the default location of another name, or lie beneath that. */
    private String chooseLocation() {
      return getDefaultLocation(chooseName(choose(random, DATABASES)))
          + choose(random, List.of("", "", "/data", "/nested"));
    }

    private String getDefaultLocation(String name) {
      return root + "/" + name.replace('.', '/');
    }

    /** A team may damage its own tables through a second name, so the model avoids that. */
    private boolean isOwn(Target target) {
      return tables.stream()
          .anyMatch(
              table ->
                  table.name.equals(target.name)
                      || table.locations.stream()
                          .anyMatch(
                              location ->
                                  Path.of(location).startsWith(target.location)
                                      || Path.of(target.location).startsWith(location)));
    }

    private void createTable() {
      String database = choose(random, DATABASES);
      String name = chooseName(database);
      boolean isIceberg = database.startsWith("lake") || random.nextBoolean();
      boolean hasLocation = random.nextBoolean() || (isIceberg && database.equals("shared"));
      Target target = new Target(name, hasLocation ? chooseLocation() : getDefaultLocation(name));
      // The data directory of a dropped Iceberg table is no valid location for plain files.
      if (isOwn(target) || (!isIceberg && target.location.endsWith("/data"))) {
        return;
      }
      targets.add(target);
      Table table = new Table(target);
      String clauses =
          (isIceberg ? " USING iceberg" : hasLocation ? " USING parquet" : "")
              + (hasLocation ? " LOCATION '" + target.location + "'" : "");
      if (tryWrite(table, "CREATE TABLE " + name + clauses + " AS")) {
        tables.add(table);
      }
    }

    private boolean tryWrite(Table table, String statementPrefix) {
      String token = user.name() + ":" + stepCount.incrementAndGet();
      boolean isCommitted = tryStatement(statementPrefix + " SELECT '" + token + "' AS s");
      if (isCommitted) {
        table.tokens.add(token);
        committedTokens.add(token);
      }
      return isCommitted;
    }

    private void changeTable(Table table) {
      assertHasRows(table);
      switch (random.nextInt(6)) {
        case 0 -> {
          releaseTokens(table);
          if (tryStatement("DROP TABLE " + table.name)) {
            tables.remove(table);
          }
        }
        case 1 -> {
          releaseTokens(table);
          tryWrite(table, "INSERT OVERWRITE " + table.name);
        }
        case 2, 3 -> {
          String name = chooseName(table.name.substring(0, table.name.lastIndexOf('.')));
          if (tryMove(table, new Target(name, getDefaultLocation(name)), "RENAME TO " + name)) {
            table.name = name;
          }
        }
        case 4 -> {
          // Only an Iceberg table keeps its rows, and only it has this property.
          String location = chooseLocation();
          if (table.name.startsWith("lake")
              && tryMove(
                  table,
                  new Target("", location),
                  "SET TBLPROPERTIES ('write.data.path' = '" + location + "')")) {
            tryWrite(table, "INSERT INTO " + table.name);
          }
        }
        default -> tryWrite(table, "INSERT INTO " + table.name);
      }
    }

    private boolean tryMove(Table table, Target target, String clause) {
      if (isOwn(target)) {
        return false;
      }
      targets.add(target.name.isEmpty() ? new Target(table.name, target.location) : target);
      table.locations.add(target.location);
      return tryStatement("ALTER TABLE " + table.name + " " + clause);
    }

    private void releaseTokens(Table table) {
      releasedTokens.addAll(table.tokens);
      table.tokens.clear();
    }

    /** These statements succeed only while {@code target} is free. */
    private void writeTarget(Target target) {
      String name = "shared.scratch_" + stepCount.incrementAndGet();
      if (isOwn(target) || isOwn(new Target(target.name, getDefaultLocation(target.name)))) {
        return;
      }
      String script =
          choose(
              random,
              List.of(
                  "INSERT OVERWRITE DIRECTORY '%2$s' USING parquet SELECT 'public' AS s",
                  "INSERT OVERWRITE DIRECTORY '%2$s/data' USING parquet SELECT 'public' AS s",
                  "CREATE TABLE %3$s %4$s LOCATION '%2$s';TABLE %3$s;INSERT OVERWRITE %3$s SELECT 'public';DROP TABLE %3$s",
                  "CREATE TABLE hms.%3$s %4$s LOCATION '%2$s/data';TABLE hms.%3$s;DROP TABLE hms.%3$s",
                  "CREATE TABLE %1$s %4$s;TABLE %1$s;DROP TABLE %1$s",
                  "CREATE OR REPLACE TABLE %1$s USING iceberg AS SELECT 'public' AS s;DROP TABLE %1$s",
                  "CREATE TABLE IF NOT EXISTS %1$s (s STRING);TABLE %1$s;DROP TABLE %1$s",
                  "INSERT OVERWRITE %1$s SELECT 'public'",
                  "DROP TABLE IF EXISTS %1$s"));
      for (String statement : script.split(";", -1)) {
        tryStatement(statement.formatted(target.name, target.location, name, RECURSIVE_FORMAT));
      }
    }

    private boolean tryStatement(String statement) {
      try {
        user.queryRows(statement).stream()
            .flatMap(List::stream)
            .filter(value -> value != null && value.contains(":") && !value.startsWith(user.name()))
            .filter(token -> !releasedTokens.contains(token))
            .forEach(token -> foreignReads.add(new Read(token, statement)));
        if (!statement.startsWith("TABLE")) {
          history.add(user.name() + ": " + statement);
        }
        return true;
      } catch (ApiException error) {
        assertThat(error.getMessage()).as(statement).doesNotContain("Internal error");
        if (String.valueOf(error.getMessage()).contains("Permission denied")) {
          denialCount.incrementAndGet();
        }
        return false;
      }
    }

    void assertHasRows(Table table) {
      Supplier<String> description =
          () ->
              "table=%s, seed=%d, committed statements:%n%s"
                  .formatted(table.name, SEED, String.join("\n", history));
      try {
        List<String> rows = new ArrayList<>(user.queryColumn("TABLE " + table.name, 0));
        // A DROP or an overwrite that has failed leaves its rows.
        rows.removeIf(token -> token.startsWith(user.name()) && releasedTokens.contains(token));
        assertThat(rows).as(description).containsExactlyInAnyOrderElementsOf(table.tokens);
      } catch (ApiException error) {
        assertThat(error).as(description).hasMessageContaining(INJECTED_ERROR);
      }
    }
  }

  private static String choose(Random random, List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}

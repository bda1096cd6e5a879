package io.willow.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.Since;
import io.willow.coordinator.dependency.AccessSet;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import io.willow.sql.OrderingNames;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A job as it was submitted.
 *
 * @param target the lower-case name of the table that the job writes, if any
 * @param inputs the lower-case names of the tables that the job reads
 * @param downstreamBytes the estimated work on the longest chain of jobs that wait for this one
 * @param origin null unless the job is from a script or is a compaction, and before format version
 *     7
 * @param semanticsVersion the {@link SemanticsVersion} of {@code statement}
 * @param owner the owner of the run's attempt that queued the job
 */
public record JobSpec(
    String name,
    Statement statement,
    @Nullable String target,
    List<String> inputs,
    long downstreamBytes,
    Locks locks,
    @Nullable Origin origin,
    int semanticsVersion,
    Identity owner) {
  public JobSpec {
    owner = Identity.normalizeOwner(owner);
  }

  /**
   * The statement's identity in its run.
   *
   * @param fileKey distinguishes the run's files, and stays the same in a retry
   * @param predecessorDistance how many job ids earlier the attempt has the preceding statement of
   *     the file, or 0
   * @param submittedAtMillis the time of the log entry that queued the job, and 0 until then
   */
  public record Origin(
      String fileKey, long statementHash, int predecessorDistance, long submittedAtMillis) {
    public Origin(String fileKey, long statementHash, int predecessorDistance) {
      this(fileKey, statementHash, predecessorDistance, 0);
    }
  }

  /**
   * Narrows and extends what the job locks.
   *
   * @param readScopes by input; the others are read whole
   * @param secondTarget the new name of a renamed table
   * @param locations the files outside the cluster behind the inputs and targets
   * @param keepsRows the job leaves earlier writers' rows, so it does not make up for their
   *     failure; false before format version 7
   * @param ordering null if it is empty, and for a job that was submitted below feature level 9
   */
  public record Locks(
      Map<String, RowScope> readScopes,
      RowScope writeScope,
      @Nullable String secondTarget,
      List<LocationLock> locations,
      boolean keepsRows,
      @Since(9) @Nullable OrderingNames ordering) {
    public static final Locks WHOLE_TABLES = new Locks(Map.of(), RowScope.ALL, null, List.of());

    public Locks {
      ordering = OrderingNames.NONE.equals(ordering) ? null : ordering;
    }

    public Locks(
        Map<String, RowScope> readScopes,
        RowScope writeScope,
        @Nullable String secondTarget,
        List<LocationLock> locations,
        boolean keepsRows) {
      this(readScopes, writeScope, secondTarget, locations, keepsRows, null);
    }

    public Locks(
        Map<String, RowScope> readScopes,
        RowScope writeScope,
        @Nullable String secondTarget,
        List<LocationLock> locations) {
      this(readScopes, writeScope, secondTarget, locations, false);
    }

    public OrderingNames getOrdering() {
      return Objects.requireNonNullElse(ordering, OrderingNames.NONE);
    }

    public RowScope getReadScope(String input) {
      return readScopes.getOrDefault(input, RowScope.ALL);
    }
  }

  public JobSpec(
      String name,
      Statement statement,
      @Nullable String target,
      List<String> inputs,
      long downstreamBytes) {
    this(name, statement, target, inputs, downstreamBytes, Locks.WHOLE_TABLES);
  }

  public JobSpec(
      String name,
      Statement statement,
      @Nullable String target,
      List<String> inputs,
      long downstreamBytes,
      Locks locks) {
    this(name, statement, target, inputs, downstreamBytes, locks, null);
  }

  public JobSpec(
      String name,
      Statement statement,
      @Nullable String target,
      List<String> inputs,
      long downstreamBytes,
      Locks locks,
      @Nullable Origin origin) {
    this(
        name,
        statement,
        target,
        inputs,
        downstreamBytes,
        locks,
        origin,
        SemanticsVersion.CURRENT,
        Identity.ADMINISTRATOR);
  }

  JobSpec withSubmission(long timeMillis, Identity submitter) {
    Origin timed =
        origin == null
            ? null
            : new Origin(
                origin.fileKey, origin.statementHash, origin.predecessorDistance, timeMillis);
    return new JobSpec(
        name,
        statement,
        target,
        inputs,
        downstreamBytes,
        locks,
        timed,
        semanticsVersion,
        submitter);
  }

  public JobSpec withStatement(Statement newStatement) {
    return new JobSpec(
        name,
        newStatement,
        target,
        inputs,
        downstreamBytes,
        locks,
        origin,
        semanticsVersion,
        owner);
  }

  public JobSpec withOrigin(Origin newOrigin) {
    return new JobSpec(
        name,
        statement,
        target,
        inputs,
        downstreamBytes,
        locks,
        newOrigin,
        semanticsVersion,
        owner);
  }

  public AccessSet getAccessSet() {
    return new AccessSet(
        inputs, locks.readScopes(), listTargets(), locks.writeScope(), locks.locations());
  }

  /** Returns the names that the job locks for writing. */
  public List<String> listTargets() {
    return Stream.of(target, locks.secondTarget()).filter(Objects::nonNull).toList();
  }

  /**
   * What a job does. A stored statement is never rewritten, because the id of the job's commit is
   * derived from {@link #describeStatement}.
   */
  public sealed interface Statement {}

  public record Sql(String text) implements Statement {}

  /**
   * The deflated text of a queued job, in a blob of the {@link BlobTable}. It becomes {@link Sql}
   * when the job is admitted or ends, so no driver sees it.
   */
  @Since(8)
  public record StoredSql(String blobId, int offset, int length) implements Statement {
    public StoredSql {
      blobId = blobId.intern();
    }

    public Sql readSql(BlobReader reader) throws IOException {
      try {
        return inflateSql(reader);
      } catch (IOException damaged) {
        reader.repairBlob(blobId);
        return inflateSql(reader);
      }
    }

    private Sql inflateSql(BlobReader reader) throws IOException {
      try (InputStream text =
          new InflaterInputStream(
              new ByteArrayInputStream(reader.readRange(blobId, offset, length)))) {
        return new Sql(new String(text.readAllBytes(), UTF_8));
      }
    }
  }

  /**
   * A statement of an {@link io.willow.sql.parser.StatementFormat}, with its session.
   *
   * @param payload in Base64; empty once the job has finished
   * @param description ends with a hash of the payload, so that it identifies the statement
   */
  @Since(8)
  public record Encoded(String format, int formatVersion, String payload, String description)
      implements Statement {}

  /** Attaches the files at {@code path}, or copies them into the store if {@code isImport}. */
  public record AddFiles(
      String path, Map<String, String> options, boolean isImport, boolean replace)
      implements Statement {}

  /** Writes {@code table} to a directory, as the parameters of the job's run say. */
  public record Export(String table) implements Statement {
    public static final String DIRECTORY = "willow.export.directory";
    public static final String PARTITIONED = "willow.export.partitioned";
    public static final String FORMAT = "willow.export.format";
  }

  /** Merges the small files that recent appends have added to the target. */
  public record Compact() implements Statement {}

  /** A query that the job {@code parentId} planned, on its own snapshot, and waits for. */
  public record Subquery(long parentId, String key) implements Statement {
    /**
     * Earlier releases refused a subquery in a full queue, and so must the replay of their logs.
     */
    private static final String EXEMPT_KEY_PREFIX = "exempt-";

    public static Subquery createUnique(long parentId) {
      return new Subquery(parentId, EXEMPT_KEY_PREFIX + UUID.randomUUID());
    }
  }

  /** A statement that failed before submission. It is recorded so that dependents are skipped. */
  public record Invalid(String text, String error) implements Statement {}

  public static JobSpec createCompaction(String table) {
    return new JobSpec("compact " + table, new Compact(), table, List.of(), 0)
        .withOrigin(new Origin("", 0, 0));
  }

  /** A compaction of an earlier release locked the whole table, and so must its replay. */
  boolean isConcurrentCompaction() {
    return statement instanceof Compact && origin != null;
  }

  /** A full queue must admit the query for which one of its jobs waits. */
  public boolean isExemptFromJobLimit() {
    return statement instanceof Subquery subquery
        && subquery.key().startsWith(Subquery.EXEMPT_KEY_PREFIX);
  }

  /** Returns the key of the job's size on its last run. A collision only affects the job order. */
  public long getProfileKey() {
    return name.hashCode();
  }

  /** Adds the names that the job reaches through views, which it may read whole. */
  public JobSpec expandViews(Function<String, List<String>> viewInputs) {
    Map<String, RowScope> scopes = new TreeMap<>(locks.readScopes());
    // A view may have hundreds of tables. This order keeps the sort of an expanded list linear.
    Set<String> reached = new LinkedHashSet<>(inputs);
    Deque<String> pending = new ArrayDeque<>(reached);
    while (!pending.isEmpty()) {
      for (String viewInput : viewInputs.apply(pending.remove())) {
        scopes.remove(viewInput);
        if (reached.add(viewInput)) {
          pending.add(viewInput);
        }
      }
    }
    return new JobSpec(
        name,
        statement,
        target,
        reached.stream().sorted().toList(),
        downstreamBytes,
        new Locks(
            scopes,
            locks.writeScope(),
            locks.secondTarget(),
            locks.locations(),
            locks.keepsRows(),
            locks.ordering()),
        origin,
        semanticsVersion,
        owner);
  }

  public JobSpec withLocationLocks(List<LocationLock> locations) {
    return withLocks(locations, locks.ordering());
  }

  /** Returns the job as feature level 8 can log it. */
  public JobSpec withoutOrdering() {
    return withLocks(locks.locations(), null);
  }

  private JobSpec withLocks(List<LocationLock> locations, @Nullable OrderingNames ordering) {
    return new JobSpec(
        name,
        statement,
        target,
        inputs,
        downstreamBytes,
        new Locks(
            locks.readScopes(),
            locks.writeScope(),
            locks.secondTarget(),
            locations,
            locks.keepsRows(),
            ordering),
        origin,
        semanticsVersion,
        owner);
  }

  /** Returns the text whose length stands for the memory that the statement needs. */
  public String getStoredText() {
    return statement instanceof Encoded encoded ? encoded.payload() : describeStatement();
  }

  public String describeStatement() {
    return switch (statement) {
      case Sql sql -> sql.text();
      case StoredSql _ -> "";
      case Encoded encoded -> encoded.description();
      case Invalid invalid -> invalid.text();
      case AddFiles files ->
          "table %s %s %s".formatted(files.isImport() ? "import" : "attach", name, files.path());
      case Compact _ -> "compact " + target;
      case Subquery subquery -> "find the files that job " + subquery.parentId() + " changes";
      case Export export -> "table export " + export.table();
    };
  }
}

package io.willow.connector.directory;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.BackupLocations;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.format.HivePartitions;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import io.willow.spi.RecordSwap;
import io.willow.spi.TableRecord;
import io.willow.spi.WriteMode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One job's write to a directory. Tasks write to the job's staging directory, and the commit gives
 * the files of the accepted attempts their names through the {@link DirectoryLog}.
 */
final class DirectoryWrite implements ExternalTransaction {
  /** The names of Willow's and Spark's files have a UUID. */
  private static final Pattern UNIQUE_NAME =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}[^/]*$");

  private static final String LOCATION = "location";
  private static final String KIND = "kind";
  private static final String DEFINITION = "definition";
  private static final String RESTORED_PARTITIONS = "restored-partitions";
  private static final String ADDS_FILES = "adds-files";

  /** Lists the files that a commit replaces, or throws if the commit is not allowed. */
  @FunctionalInterface
  private interface ReplacedFiles {
    /** {@code writtenPartitions} are relative paths that end with a slash. */
    Stream<FileEntry> list(Set<String> writtenPartitions) throws IOException;
  }

  private final FileStore store;
  private final DirectoryDefinition table;
  private final JobContext job;
  private final DirectoryLog log;
  private final ReplacedFiles replacedFiles;
  private final Kind kind;

  /**
   * The {@link DirectoryDefinition#getId} of the table whose files and definition this write
   * replaces.
   */
  private String replacedId = "none";

  /** What a write does besides adding files. */
  enum Kind {
    INSERT,
    /** Also creates the catalog entry. */
    CREATE_TABLE,
    /** Leaves at least one file. */
    OVERWRITE_DIRECTORY,
    /** Like OVERWRITE_DIRECTORY, but it needs an empty directory. */
    CREATE_DIRECTORY,
    /** Like OVERWRITE_DIRECTORY, with consecutive file numbers. It needs an empty directory. */
    EXPORT
  }

  private DirectoryWrite(
      FileStore store,
      DirectoryDefinition table,
      JobContext job,
      Kind kind,
      ReplacedFiles replacedFiles) {
    this.store = store;
    this.table = table;
    this.job = job;
    this.kind = kind;
    this.replacedFiles =
        written -> BackupLocations.rejectBackupFiles(store, replacedFiles.list(written));
    log = new DirectoryLog(store, table.location());
    String problem = findProblem();
    if (problem != null) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "Cannot write to " + table.location() + ": " + problem);
    }
  }

  private @Nullable String findProblem() {
    FileEntry root =
        ConcurrentIo.callUnchecked(() -> Optional.ofNullable(store.findEntry(table.location())))
            .orElse(null);
    if (!table.options().isSparkDialect()) {
      return "an attached table is read-only. Import it, or define it with CREATE TABLE ... LOCATION";
    }
    if (table.options().has("skip.header.line.count")
        && !table.options().get("skip.header.line.count").equals(Optional.of("0"))) {
      return "readers would skip the first rows of each file for skip.header.line.count";
    }
    if (!table
            .schema()
            .names()
            .subList(table.getDataColumns().size(), table.schema().size())
            .equals(table.partitionColumns())
        && !table.options().isSelfDescribing()) {
      return "its partition columns are not its last columns";
    }
    if (root == null
        ? PathGlobs.isPattern(table.location())
        : !root.isDirectory() || table.options().has("basepath")) {
      return "the table's location is not its directory";
    }
    return table.getDataColumns().size() == 0 ? "all columns are partition columns" : null;
  }

  /**
   * @param hasSkippedFiles tells at the commit whether the job's scans skipped a subdirectory
   * @param isRegistered tells whether the table has the partition at a relative path
   */
  static DirectoryWrite beginInsert(
      FileStore store,
      DirectoryDefinition table,
      WriteMode mode,
      JobContext job,
      BooleanSupplier hasSkippedFiles,
      Predicate<String> isRegistered) {
    if (mode instanceof WriteMode.ReplaceFiles) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "DELETE, UPDATE and MERGE need a managed table or one USING iceberg, not a directory table");
    }
    return new DirectoryWrite(
        store,
        table,
        job,
        Kind.INSERT,
        written ->
            listReplacedFiles(
                store,
                table,
                mode,
                written,
                table.getPartitionZone(job),
                hasSkippedFiles.getAsBoolean(),
                isRegistered));
  }

  /**
   * Begins a write that replaces everything beneath the directories that receive rows. A path has
   * no declared columns, so the names of other directories are not values of the written types.
   */
  static DirectoryWrite beginPartitionOverwrite(
      FileStore store, DirectoryDefinition table, JobContext job) {
    return new DirectoryWrite(
        store,
        table,
        job,
        Kind.INSERT,
        written -> listFilesBeneath(store, table, listExistingPaths(store, table, written)));
  }

  /** Returns the directories that equal one of {@code written}, except for the case of columns. */
  private static List<String> listExistingPaths(
      FileStore store, DirectoryDefinition table, Set<String> written) {
    List<String> paths = List.of("");
    for (int depth = 1; depth <= table.partitionColumns().size(); depth++) {
      Set<List<String>> prefixes = new HashSet<>();
      for (String path : written) {
        prefixes.add(splitPath(path).subList(0, depth));
      }
      paths =
          ConcurrentIo.map(
                  paths.stream(),
                  parent ->
                      store
                          .listDirectory((table.location() + "/" + parent).replaceFirst("/$", ""))
                          .filter(FileEntry::isDirectory)
                          .map(child -> parent + child.getName() + "/")
                          .filter(path -> prefixes.contains(splitPath(path)))
                          .toList())
              .flatMap(List::stream)
              .toList();
    }
    return paths;
  }

  /** Returns the directory names of {@code path}, with each column in lowercase. */
  private static List<String> splitPath(String path) {
    return Stream.of(path.split("/"))
        .map(
            name -> {
              int valueIndex = name.indexOf('=') + 1;
              return name.substring(0, valueIndex).toLowerCase(Locale.ROOT)
                  + name.substring(valueIndex);
            })
        .toList();
  }

  private static Stream<FileEntry> listFilesBeneath(
      FileStore store, DirectoryDefinition table, Collection<String> paths) {
    return ConcurrentIo.map(
            paths.stream().sorted(),
            path ->
                DirectoryWalker.listAllFiles(
                        store, (table.location() + "/" + path).replaceFirst("/$", ""))
                    .toList())
        .flatMap(List::stream);
  }

  /** Begins the deletion of the files beneath the relative {@code paths}. */
  static DirectoryWrite beginDeletion(
      FileStore store, DirectoryDefinition table, List<String> paths, JobContext job) {
    return new DirectoryWrite(
        store, table, job, Kind.INSERT, _ -> listFilesBeneath(store, table, paths));
  }

  private static Stream<FileEntry> listReplacedFiles(
      FileStore store,
      DirectoryDefinition table,
      WriteMode mode,
      Set<String> written,
      ZoneId zone,
      boolean hasSkippedFiles,
      Predicate<String> isRegistered)
      throws IOException {
    PartitionSelector selector = new PartitionSelector(table, zone);
    List<Field> columns = table.getPartitionFields();
    Set<String> writtenPrefixes = new HashSet<>();
    for (String path : written) {
      for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 2) + 1) {
        writtenPrefixes.add(path.substring(0, end));
      }
      writtenPrefixes.add("");
    }
    // Both a constant and a written partition select by equality.
    Predicate<Field> isSelected =
        column ->
            !(mode instanceof WriteMode.Overwrite overwrite)
                || overwrite.partitionValues().containsKey(HivePartitions.toKey(column.name()));
    Predicate<List<PartitionNames.Segment>> isReplaced =
        segments -> {
          Map<String, String> values = selector.getKnownValues(segments, isSelected);
          return switch (mode) {
            case WriteMode.Overwrite overwrite ->
                values.entrySet().stream()
                    .allMatch(
                        entry ->
                            overwrite
                                .partitionValues()
                                .getOrDefault(entry.getKey(), entry.getValue())
                                .equals(entry.getValue()));
            case WriteMode.OverwriteWrittenPartitions _ ->
                columns.isEmpty()
                    || writtenPrefixes.contains(
                        HivePartitions.formatPath(columns.subList(0, values.size()), values, zone));
            default -> false;
          };
        };
    for (String path : table.partitionLocations().keySet()) {
      if (written.contains(path) || isReplaced.test(PartitionNames.parsePath(path))) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Partition %s has its own location, which only INSERT OVERWRITE DIRECTORY can write"
                .formatted(path));
      }
    }
    if (mode instanceof WriteMode.Append) {
      return Stream.of();
    }
    // A file in a directory that is no valid partition fails the commit instead of being deleted.
    return selector
        .listReplacedFiles(new TableDirectory(store, table.location(), table.options()), isReplaced)
        // The files of hour=05 are neither in the directory of hour=5 nor, if unregistered, its
        // rows.
        .filter(
            file ->
                selector.hasCanonicalSpelling(file.segments(), isSelected)
                    || isRegistered.test(selector.formatPath(file.segments())))
        .map(
            file -> {
              if (hasSkippedFiles && selector.isUnionOutput(file) && !selector.isTableData(file)) {
                throw new WillowException(
                    ErrorCode.UNSUPPORTED,
                    "The statement reads the table without the subdirectories of its partitions, and would delete %s. Move such files up into their partition's directory"
                        .formatted(file.entry().location()));
              }
              var _ = selector.getFileValues(file);
              return file.entry();
            });
  }

  /**
   * Begins a write whose files become the only ones in the directory. Except for {@link
   * Kind#OVERWRITE_DIRECTORY}, the directory may have only the files of {@code replaced}.
   *
   * @param replaced a table at the same location, with an id
   */
  static DirectoryWrite beginFill(
      FileStore store,
      DirectoryDefinition table,
      Kind kind,
      @Nullable DirectoryDefinition replaced,
      JobContext job)
      throws IOException {
    DirectoryWrite write =
        new DirectoryWrite(
            store,
            table,
            job,
            kind,
            _ ->
                Stream.concat(
                    kind == Kind.OVERWRITE_DIRECTORY
                        ? DirectoryWalker.listAllFiles(store, table.location())
                        : listOwnedFiles(store, table.location(), replaced, job),
                    kind == Kind.OVERWRITE_DIRECTORY || replaced != null
                        ? listSummaries(store, table.location())
                        : Stream.of()));
    if (replaced != null) {
      write.replacedId = replaced.getId();
    }
    if (ForeignLogs.hasStreamingLog(store, table.location())) {
      throw ForeignLogs.newStreamingOutputError(table.location());
    }
    if (kind == Kind.OVERWRITE_DIRECTORY
        || write.log.applyLatestCommit() == 0
        || !write.log.isAppliedAfter(0, job.id())) {
      // Fails before any task has run.
      var _ = write.replacedFiles.list(Set.of()).findAny();
    }
    return write;
  }

  /** These hidden files have the schema of the replaced Parquet files, and Spark prefers them. */
  private static Stream<FileEntry> listSummaries(FileStore store, String directory) {
    return ConcurrentIo.map(
            Stream.of("_common_metadata", "_metadata"),
            name -> Stream.ofNullable(store.findEntry(directory + "/" + name)))
        .flatMap(entries -> entries.filter(entry -> !entry.isDirectory()));
  }

  private static Stream<FileEntry> listOwnedFiles(
      FileStore store, String directory, @Nullable DirectoryDefinition owner, JobContext job)
      throws IOException {
    Set<String> ownedPaths =
        owner == null
            ? Set.of()
            : new PartitionSelector(owner, owner.getPartitionZone(job))
                .listFiles(new TableDirectory(store, owner.location(), owner.options()), _ -> true)
                .map(file -> file.entry().location())
                .filter(location -> location.startsWith(owner.location() + "/"))
                .map(location -> location.substring(owner.location().length()))
                .collect(Collectors.toSet());
    return DirectoryWalker.listAllFiles(store, directory)
        .map(
            file -> {
              if (!ownedPaths.contains(file.location().substring(directory.length()))) {
                throw new WillowException(
                    ErrorCode.TABLE_ALREADY_EXISTS,
                    "The directory %s is not empty: it has %s%s"
                        .formatted(
                            directory,
                            file.location(),
                            owner == null ? "" : ", which is not a file of the replaced table"));
              }
              return file;
            });
  }

  @Override
  public TableTarget getTarget() {
    // Without an extension, a reader's recursive pattern does not match a staged file.
    return new TableTarget(
        new TableTarget.Directory(
            log.getStagingDirectory(job.id()),
            "",
            kind == Kind.EXPORT ? null : createPublication()),
        true,
        List.of(),
        table
            .options()
            .getFileFormat()
            .createEncoding(
                ResolvedOptions.resolveWriteOptions(table, store), table.getDataColumns()));
  }

  private TableTarget.Publication createPublication() {
    return new TableTarget.Publication(
        table.location(),
        table.getPartitionFields(),
        table.getPartitionZone(job).getId(),
        "-" + job.id() + getSuffix());
  }

  @Override
  public void commit(List<WrittenFile> files, CommitLog commitLog) {
    TableRecord definition =
        kind == Kind.CREATE_TABLE
            ? table.toRecord(
                files.stream().mapToLong(WrittenFile::rowCount).sum(),
                files.stream().mapToLong(WrittenFile::sizeBytes).sum(),
                files.size())
            : null;
    String restoredPaths =
        new DroppedPartitions(table)
            .selectPaths(
                files.stream().map(WrittenFile::partitionValues), table.getPartitionZone(job));
    try {
      // A creation whose logged intent has no definition is repeated after its files' commit.
      boolean mayHaveCommitted = kind == Kind.CREATE_TABLE || job.mayBeRestored();
      long version = log.applyLatestCommit();
      if (!mayHaveCommitted || version == 0 || !log.isAppliedAfter(0, job.id())) {
        commitFiles(version, nameFiles(files), definition, restoredPaths, commitLog);
      }
      finishCommit(store, table.location(), job, kind != Kind.EXPORT);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    if (definition != null) {
      new RecordSwap(definition).commit(List.of(), commitLog);
    }
    DroppedPartitions.commitRestoration(restoredPaths, commitLog);
  }

  private String getSuffix() {
    return table.options().getFileFormat().getSuffix(table.options());
  }

  /**
   * A delayed request of a remote store could hit a later file of the same name, so no name is used
   * twice there. The names of an export lack the job's id, which makes {@link DirectoryLog} publish
   * its first file last.
   */
  private String createNameSuffix() {
    if (kind != Kind.EXPORT) {
      return "-" + job.id();
    }
    return FileStores.isRemote(table.location()) ? "-" + UUID.randomUUID() : "";
  }

  /** Returns the staged files by their final paths. Name order is row order. */
  private SequencedMap<String, String> nameFiles(List<WrittenFile> files) throws IOException {
    int digitCount = Math.max(5, Integer.toString(files.size()).length());
    String pattern = "part-%0" + digitCount + "d" + createNameSuffix() + getSuffix();
    List<Field> columns = table.getPartitionFields();
    ZoneId zone = table.getPartitionZone(job);
    SequencedMap<String, String> paths = new LinkedHashMap<>();
    // The name of a pending upload is fixed, so the others must sort like it.
    boolean keepsNames =
        files.stream().anyMatch(file -> file.location().endsWith(FileStore.PENDING_SUFFIX));
    TableTarget.Publication publication = createPublication();
    for (WrittenFile file : files) {
      String name =
          file.location()
              .substring(file.location().lastIndexOf('/') + 1)
              .replace(FileStore.PENDING_SUFFIX, "");
      paths.put(
          keepsNames
              ? HivePartitions.formatPublishedPath(publication, file.partitionValues(), name)
              : HivePartitions.formatPath(columns, file.partitionValues(), zone)
                  + pattern.formatted(paths.size()),
          file.location());
    }
    if (paths.isEmpty() && kind != Kind.INSERT && (columns.isEmpty() || kind == Kind.EXPORT)) {
      String location = log.getStagingDirectory(job.id()) + "/" + UUID.randomUUID();
      Schema fileColumns =
          table.options().isSelfDescribing() ? table.schema() : table.getDataColumns();
      byte[] content =
          table
              .options()
              .getFileFormat()
              .encodeEmptyFile(ResolvedOptions.resolveWriteOptions(table, store), fileColumns);
      String path = pattern.formatted(0);
      paths.put(path, store.writeStagedFile(location, table.location() + "/" + path, content));
    }
    return paths;
  }

  private void commitFiles(
      long firstVersion,
      SequencedMap<String, String> added,
      @Nullable TableRecord definition,
      String restoredPaths,
      CommitLog commitLog)
      throws IOException {
    Set<String> partitions =
        added.keySet().stream()
            .map(path -> path.substring(0, path.lastIndexOf('/') + 1))
            .collect(Collectors.toSet());
    Map<String, String> intent =
        new TreeMap<>(Map.of(LOCATION, table.location(), KIND, kind.name()));
    // A later attempt stages the only file of an empty table or export again.
    if (!added.isEmpty() && kind == Kind.INSERT) {
      intent.put(ADDS_FILES, "true");
    }
    if (!restoredPaths.isEmpty()) {
      intent.put(RESTORED_PARTITIONS, restoredPaths);
    }
    CommitValidation validation =
        new CommitValidation(store, table.location(), log.getStagingDirectory(job.id()));
    DefinitionFiles definitions = new DefinitionFiles(store, table.location());
    checkReadable(added.keySet());
    validation.checkAdditions(added);
    if (kind == Kind.EXPORT) {
      // Its tasks did not know the final names.
      ConcurrentIo.map(
              added.entrySet().stream(),
              file ->
                  Map.entry(
                      file.getKey(),
                      store.restageFile(file.getValue(), table.location() + "/" + file.getKey())))
          .toList()
          .forEach(file -> added.put(file.getKey(), file.getValue()));
    }
    long version = firstVersion;
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      List<DataFile> removed;
      try (CommitLease lease = CommitLease.acquire(store, table.location())) {
        if (!isFirstAttempt || lease.hasWaited()) {
          long checkedVersion = version;
          version = isFirstAttempt ? log.applyLatestCommit() : applyLaterCommit(version);
          // The cluster from which the job was restored may have committed it meanwhile.
          if (job.mayBeRestored() && log.isAppliedAfter(checkedVersion, job.id())) {
            return;
          }
        }
        removed = replacedFiles.list(partitions).map(FileEntry::toDataFile).toList();
        validation.checkDirectories(added.keySet(), removed);
        if (commitLog.mayWaitForReaders(!removed.isEmpty())) {
          // A reader may need the lease for its own commit.
          lease.release();
        }
        String definitionLocation = definitions.getLocation(replacedId, version + 1, job.id());
        if (definition != null) {
          intent.put(DEFINITION, definitionLocation);
        }
        // A later driver takes the next version before it goes on, so this attempt cannot follow
        // it.
        commitLog.beginAttempt(DirectoryConnector.NAME, new TreeMap<>(intent));
        if (definition != null) {
          definitions.writeDefinition(definitionLocation, definition);
        }
        if (!removed.isEmpty()) {
          // Running jobs may have listed these files.
          commitLog.excludeReaders();
          if (commitLog.isCancelled()) {
            throw new InterruptedIOException("The job was cancelled before its commit");
          }
        }
        if (!log.tryCommit(version, job.id(), added, removed)) {
          continue;
        }
      }
      // Its writer may use such a name again, while a proxy still has a copy of the deletion.
      if (removed.stream().anyMatch(file -> !UNIQUE_NAME.matcher(file.location()).find())) {
        store.awaitDelayedDeletions(table.location());
      }
      return;
    }
  }

  private long applyLaterCommit(long version) throws IOException {
    long latestVersion = log.applyLatestCommit();
    if (latestVersion <= version) {
      throw new IOException(
          "The listing of %s lacks the commit record of version %d"
              .formatted(table.location(), version + 1));
    }
    return latestVersion;
  }

  /** Refuses files that the table's own scans would skip. */
  private void checkReadable(Set<String> paths) {
    DirectoryWalker walker = new DirectoryWalker(store, table.options());
    for (String path : paths) {
      if (!walker.isListed(path)) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Readers of %s would skip the new file %s, because it has a hidden directory or does not match the option pathGlobFilter"
                .formatted(table.location(), path));
      }
    }
  }

  /** Schedulers wait for Hadoop's {@code _SUCCESS}. */
  private static void finishCommit(
      FileStore store, String location, JobContext job, boolean marksSuccess) throws IOException {
    ConcurrentIo.runAll(
        () ->
            store.deleteDirectory(new DirectoryLog(store, location).getStagingDirectory(job.id())),
        () -> {
          if (marksSuccess) {
            store.writeIfAbsent(location + "/_SUCCESS", new byte[0]);
          }
        });
  }

  /** Implements {@link Connector#recoverCommit} by taking the version that an old attempt needs. */
  static boolean recoverCommit(
      FileStore store, Map<String, String> intent, JobContext job, CommitLog commitLog)
      throws IOException {
    String location = requireNonNull(intent.get(LOCATION));
    Kind kind = Kind.valueOf(requireNonNull(intent.get(KIND)));
    DirectoryLog log = new DirectoryLog(store, location);
    try {
      log.fenceAttempts(job.id(), intent.containsKey(ADDS_FILES));
    } catch (WillowException e) {
      if (e.code() != ErrorCode.LIMIT_EXCEEDED || !commitLog.isCancelled()) {
        throw e;
      }
      // The next job that uses the directory completes a pending record, or rolls it back.
      throw new WillowException(
          ErrorCode.COMMIT_OUTCOME_UNKNOWN,
          "The job was cancelled while its commit to %s could be neither completed nor rolled back: %s. Raise that limit, and check the table before repeating the statement"
              .formatted(location, e.getMessage()),
          e);
    }
    String definitionLocation = intent.get(DEFINITION);
    if ((kind == Kind.CREATE_TABLE && definitionLocation == null)
        || !log.isAppliedAfter(0, job.id())) {
      return false;
    }
    // The requests of an earlier driver may still be on their way.
    store.awaitDelayedDeletions(location);
    finishCommit(store, location, job, kind != Kind.EXPORT);
    if (definitionLocation != null) {
      new RecordSwap(new DefinitionFiles(store, location).readDefinition(definitionLocation))
          .commit(List.of(), commitLog);
    }
    DroppedPartitions.commitRestoration(intent.getOrDefault(RESTORED_PARTITIONS, ""), commitLog);
    return true;
  }

  @Override
  public void deleteWrittenFiles() {
    try {
      store.deleteDirectory(log.getStagingDirectory(job.id()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.willow.coordinator.service;

import static java.util.Objects.requireNonNull;

import io.willow.api.ApiException;
import io.willow.api.BackupApi;
import io.willow.api.CheckReport;
import io.willow.api.CheckRequest;
import io.willow.api.ClusterStatus;
import io.willow.api.ColumnInfo;
import io.willow.api.CoordinatorApi;
import io.willow.api.CoordinatorInfo;
import io.willow.api.ExportRequest;
import io.willow.api.FeatureLevelStatus;
import io.willow.api.JobDetail;
import io.willow.api.JobStatus;
import io.willow.api.JobUpload;
import io.willow.api.JoinInfo;
import io.willow.api.LikePatterns;
import io.willow.api.MemoryBudget;
import io.willow.api.MemorySample;
import io.willow.api.NewCoordinator;
import io.willow.api.QueryRequest;
import io.willow.api.QueryResult;
import io.willow.api.QueueStatus;
import io.willow.api.RunAnalysis;
import io.willow.api.RunReport;
import io.willow.api.RunRequest;
import io.willow.api.RunSummary;
import io.willow.api.SessionState;
import io.willow.api.TableInfo;
import io.willow.api.TableSource;
import io.willow.api.UserInfo;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.connect.service.ConnectBackend;
import io.willow.coordinator.access.Privileges;
import io.willow.coordinator.driver.DriverManager;
import io.willow.coordinator.history.HistoryStore;
import io.willow.coordinator.history.JobHistory;
import io.willow.coordinator.history.RunHistory;
import io.willow.coordinator.history.TimelineHistory;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.peer.PeerNetwork;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.request.JobErrors;
import io.willow.coordinator.request.RequestFence;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.coordinator.submission.QuerySubmitter;
import io.willow.coordinator.submission.RunSubmitter;
import io.willow.coordinator.submission.SubmissionLimits;
import io.willow.format.Formats;
import io.willow.format.SelfDescribingFormat;
import io.willow.plan.file.FileFormat;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.data.DataClient;
import io.willow.spi.FileConnector;
import io.willow.spi.JobContext;
import io.willow.spi.TableRecord;
import io.willow.sql.TargetFiles;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.FunctionNames;
import io.willow.sql.session.TableScope;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The {@link CoordinatorApi} of one coordinator. Followers serve it just as the leader does. */
public final class CoordinatorService implements CoordinatorApi {
  private static final Pattern TABLE_NAME =
      Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.-]{0,127}");

  private final EventLoopClient access;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final WorkerTelemetry telemetry;
  private final FileConnector files;
  private final RunSubmitter runSubmitter;
  private final QuerySubmitter submitter;
  private final CheckService checker;
  private final RequestVariables variables;
  private final JobReporter jobReporter;
  private final RunReporter runReporter;
  private final TimelineHistory timelines;
  private final ClusterReporter clusterReporter;
  private final MembershipService membership;
  private final QueryRunner queryRunner;
  private final UserService users;
  private final BackupApi backups;

  public CoordinatorService(
      ClusterReporter clusterReporter,
      MembershipService membership,
      EventLoopClient access,
      RunSubmitter runSubmitter,
      QuerySubmitter submitter,
      CheckService checker,
      ClusterState state,
      Proposer proposer,
      WorkerRegistry workers,
      DriverManager drivers,
      WorkerTelemetry telemetry,
      TaskInspector inspector,
      HistoryStore history,
      PeerNetwork peers,
      DataClient dataClient,
      FileConnector files,
      BackupApi backups) {
    this.backups = backups;
    this.state = state;
    this.workers = workers;
    this.files = files;
    this.access = access;
    this.telemetry = telemetry;
    this.runSubmitter = runSubmitter;
    this.submitter = submitter;
    this.checker = checker;
    variables = checker.getVariables();
    ProgressCollector collector = new ProgressCollector(access, state, workers, drivers, peers);
    jobReporter =
        new JobReporter(access, state, peers, collector, inspector, new JobHistory(history));
    runReporter = new RunReporter(access, state, collector, telemetry, new RunHistory(history));
    timelines = new TimelineHistory(history);
    users = new UserService(access, state);
    this.clusterReporter = clusterReporter;
    this.membership = membership;
    queryRunner = new QueryRunner(access, state, proposer, drivers, submitter, dataClient);
  }

  public ConnectBackend createConnectBackend(Identity user) {
    return new ConnectJobs(
        user, access, state, submitter, runSubmitter, queryRunner, checker, variables);
  }

  @Override
  public ClusterStatus getClusterStatus() {
    return clusterReporter.getClusterStatus();
  }

  @Override
  public List<CoordinatorInfo> listCoordinators() {
    return membership.listCoordinators();
  }

  @Override
  public JoinInfo addCoordinator(String id, NewCoordinator address) {
    return membership.addCoordinator(id, address);
  }

  @Override
  public List<CoordinatorInfo> removeCoordinator(String id) {
    return membership.removeCoordinator(id);
  }

  @Override
  public FeatureLevelStatus getFeatureLevels() {
    return membership.getFeatureLevels();
  }

  @Override
  public BackupApi getBackupApi() {
    return backups;
  }

  @Override
  public List<MemorySample> getMemoryTimeline(String workerId, int minutes) {
    checkWorkerExists(workerId);
    long nowMillis = System.currentTimeMillis();
    return timelines.loadSamples(
        workerId,
        nowMillis - TimeUnit.MINUTES.toMillis(minutes),
        nowMillis,
        access.callOnLoop(() -> telemetry.getTimeline(workerId)));
  }

  @Override
  public void setDraining(String workerId, boolean draining) {
    changeDraining(
        workerId,
        draining ? new Command.TryDrain(workerId) : new Command.SetDraining(workerId, false));
    if (draining && !access.callOnLoop(() -> state.getMembers().isDraining(workerId))) {
      String reason =
          access.callOnLoop(
              () ->
                  Objects.requireNonNullElse(
                      state.getMembers().findDrainRejection(workerId),
                      "too few workers remained during another drain"));
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "Cannot drain %s: %s. Add or undrain a worker first, or accept that with 'cluster drain --force'"
              .formatted(workerId, reason));
    }
  }

  @Override
  public void forceDrain(String workerId) {
    changeDraining(workerId, new Command.SetDraining(workerId, true));
  }

  @Override
  public void forgetCatalog(String name) {
    String catalog = name.toLowerCase(Locale.ROOT);
    new RequestFence(access, state, "catalog/" + catalog)
        .applyOnce(() -> List.of(new Command.ForgetCatalog(catalog)));
    List<String> coordinatorIds =
        access.callOnLoop(() -> state.getMembers().listCoordinatorsOfCatalog(catalog));
    if (!coordinatorIds.isEmpty()) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "Catalog %1$s is still configured on %2$s. First restart them without the catalog.%1$s.* settings"
              .formatted(catalog, String.join(", ", coordinatorIds)));
    }
  }

  private void changeDraining(String workerId, Command change) {
    new RequestFence(access, state, "drain/" + workerId)
        .applyOnce(
            () -> {
              checkWorkerExists(workerId);
              return List.of(change);
            });
  }

  @Override
  public void setMemoryBudget(String workerId, MemoryBudget budget) {
    new RequestFence(access, state, "memory-budget/" + workerId)
        .applyOnce(
            () -> {
              sendMemoryBudget(workerId, budget);
              return List.of();
            });
  }

  private void sendMemoryBudget(String workerId, MemoryBudget budget) {
    checkWorkerExists(workerId);
    access.callOnLoop(
        () -> {
          WorkerSession worker = workers.findAvailable(workerId);
          if (worker == null) {
            throw new ApiException(ApiException.Kind.UNAVAILABLE, workerId + " is down");
          }
          worker.send(new WorkerCommand.SetMemoryBudget(budget.bytes()));
          return true;
        });
  }

  private void checkWorkerExists(String workerId) {
    if (access.readLatest(() -> state.getMembers().findWorker(workerId) == null)) {
      throw new ApiException(ApiException.Kind.NOT_FOUND, "No worker has the id " + workerId);
    }
  }

  @Override
  public void submitRun(RunRequest request) {
    runSubmitter.submitRun(variables.mergeVariables(request));
  }

  @Override
  public JobUpload.Receipt uploadJobs(JobUpload upload) {
    return runSubmitter.uploadJobs(upload);
  }

  @Override
  public CheckReport checkJobs(CheckRequest request) {
    return checker.checkJobs(request);
  }

  @Override
  public RunReport getRun(String runId, long waitMillis) {
    return runReporter.getRun(runId, waitMillis);
  }

  @Override
  public List<RunSummary> listRuns(int limit, long beforeMillis) {
    return runReporter.listRuns(limit, beforeMillis);
  }

  @Override
  public RunAnalysis analyzeRun(String runId) {
    return runReporter.analyzeRun(runId);
  }

  @Override
  public void cancelRun(String runId) {
    runSubmitter.cancelRun(runId);
  }

  @Override
  public List<QueueStatus> listQueues() {
    return access.readLatest(() -> state.getJobs().getQueues().listQueues());
  }

  @Override
  public void setQueueWeight(String queue, QueueStatus.Weight weight) {
    QueueStatus.checkName(queue);
    new RequestFence(access, state, "queue/" + queue)
        .applyOnce(() -> List.of(new Command.SetQueueWeight(queue, weight.weight())));
  }

  @Override
  public void setQueueCap(String queue, QueueStatus.Cap cap) {
    QueueStatus.checkName(queue);
    new RequestFence(access, state, "queue/" + queue)
        .applyOnce(() -> List.of(new Command.SetQueueCap(queue, cap.maxCoreCount())));
  }

  @Override
  public List<JobStatus> listJobs(int limit) {
    return jobReporter.listJobs(limit);
  }

  @Override
  public JobDetail getJob(String idOrName) {
    return jobReporter.getJob(idOrName, getPrivileges());
  }

  @Override
  public JobStatus resumeJob(String idOrName) {
    return jobReporter.resumeJob(idOrName);
  }

  @Override
  public JobStatus cancelJob(String idOrName) {
    return jobReporter.cancelJob(idOrName);
  }

  @Override
  public QueryResult executeQuery(QueryRequest request) {
    return queryRunner.executeQuery(variables.mergeVariables(request));
  }

  @Override
  public SessionState resolveSession(QueryRequest request) {
    return queryRunner.resolveSession(variables.mergeVariables(request));
  }

  @Override
  public List<UserInfo> listUsers() {
    return users.listUsers();
  }

  @Override
  public void createUser(String name) {
    users.createUser(name);
  }

  @Override
  public void dropUser(String name) {
    users.dropUser(name);
  }

  @Override
  public UserInfo.NewToken createToken(String userName) {
    return users.createToken(userName);
  }

  @Override
  public void revokeToken(String tokenId) {
    users.revokeToken(tokenId);
  }

  /** The result describes a table only when it is read, so its heap is independent of columns. */
  @Override
  public List<TableInfo> listTables(String namePattern, boolean includesColumns) {
    Predicate<String> nameFilter = LikePatterns.compileLikePattern(namePattern);
    List<TableVersion> tables =
        access.readLatest(() -> state.getCatalog().listTables()).stream()
            .filter(table -> nameFilter.test(table.name()))
            .filter(
                table ->
                    !(FunctionNames.isFunctionName(table.name())
                        && table.definition() instanceof TableDefinition.View))
            .filter(table -> !CacheOwner.isCacheTable(table.name()))
            .filter(table -> getPrivileges().canRead(table.name()))
            .toList();
    return new AbstractList<>() {
      @Override
      public TableInfo get(int index) {
        TableVersion table = tables.get(index);
        return includesColumns
            ? describeTable(table, List.of())
            : describeTable(table, List.of(), List.of());
      }

      @Override
      public int size() {
        return tables.size();
      }
    };
  }

  @Override
  public TableInfo getTable(String name) {
    TableVersion table = findTable(name);
    if (!getPrivileges().canRead(table.name())) {
      throw JobErrors.toException(
          getPrivileges().createError(Privilege.SELECT, Securable.ofTable(table.name())));
    }
    TableInfo info = describeTable(table, List.of());
    if (!(table.definition().findRecord() instanceof TableRecord record) || !record.isDirectory()) {
      return info;
    }
    try {
      // Newer files may have added or widened columns.
      Schema schema =
          requireNonNull(files.loadTable(name, record, new JobContext("", Instant.now())))
              .getMetadata()
              .schema();
      return new TableInfo(
          info.name(),
          info.kind(),
          QueryRunner.describeColumns(schema),
          info.partitionColumns(),
          info.rowCount(),
          info.sizeBytes(),
          info.fileCount(),
          info.definition(),
          info.warnings());
    } catch (UncheckedIOException | WillowException _) {
      return info;
    }
  }

  private Privileges getPrivileges() {
    return submitter.getRequests().getAuthorizer().getPrivileges(Caller.getUser());
  }

  /** Returns the catalog entry that {@code name} denotes in SQL. */
  private static String resolveName(String name) {
    return new TableScope("", Map.of(), Set.of()).resolveName(List.of(name.split("\\.", -1)));
  }

  private TableVersion findTable(String name) {
    return access
        .readLatest(() -> Optional.ofNullable(state.getCatalog().findTable(resolveName(name))))
        .orElseThrow(
            () ->
                new ApiException(ApiException.Kind.NOT_FOUND, "Table " + name + " does not exist"));
  }

  private static TableInfo describeTable(TableVersion table, List<String> warnings) {
    return describeTable(table, QueryRunner.describeColumns(table.definition().schema()), warnings);
  }

  private static TableInfo describeTable(
      TableVersion table, List<ColumnInfo> columns, List<String> warnings) {
    return switch (table.definition()) {
      case TableDefinition.Managed stored ->
          new TableInfo(
              table.name(),
              TableInfo.Kind.STORED,
              columns,
              stored.partitionColumns(),
              table.getRowCount(),
              table.getSizeBytes(),
              Math.clamp(table.totals().fileCount(), 0, Integer.MAX_VALUE),
              null,
              warnings);
      case TableDefinition.Attached _, TableDefinition.External _ -> {
        TableRecord record = requireNonNull(table.definition().findRecord());
        yield new TableInfo(
            table.name(),
            TableInfo.Kind.ATTACHED,
            columns,
            record.partitionColumns(),
            record.rowCount(),
            record.sizeBytes(),
            Math.clamp(record.fileCount(), 0, Integer.MAX_VALUE),
            record.properties().get(TableRecord.LOCATION),
            warnings);
      }
      case TableDefinition.View view ->
          new TableInfo(
              table.name(), TableInfo.Kind.VIEW, columns, List.of(), 0, 0, 0, view.sql(), warnings);
    };
  }

  @Override
  public TableInfo attachTable(TableSource source) {
    return addFiles(source, false);
  }

  @Override
  public TableInfo importTable(TableSource source) {
    return addFiles(source, true);
  }

  private TableInfo addFiles(TableSource source, boolean isImport) {
    String name = resolveName(source.name());
    if (!TABLE_NAME.matcher(name).matches()) {
      throw new ApiException(
          ApiException.Kind.INVALID_REQUEST,
          "Table name '"
              + source.name()
              + "' must have 1 to 128 letters, digits, underscores, dots or hyphens");
    }
    JobSpec.Statement statement =
        new JobSpec.AddFiles(source.path(), source.options(), isImport, source.replace());
    SubmissionLimits.checkId(source.id());
    JobSpec job = new JobSpec(name, statement, name, List.of(), 0);
    String options = source.options().isEmpty() ? "" : new TreeMap<>(source.options()).toString();
    submitter.executeJob(
        submitter.getRequests().openFence(source.id()),
        source.id(),
        job.describeStatement() + options,
        job,
        new TargetFiles(List.of(source.path()), false, false),
        Map.of());
    TableVersion table =
        access
            .readLatest(() -> Optional.ofNullable(state.getCatalog().findTable(name)))
            .orElse(null);
    if (table == null || !getPrivileges().canRead(name)) {
      // The job has committed, so the request must not fail. Another user may have the name by now.
      return new TableInfo(
          name,
          TableInfo.Kind.ATTACHED,
          List.of(),
          List.of(),
          0,
          0,
          0,
          null,
          List.of(
              "Table %s was created, but it is in another catalog or has been dropped since, so its columns and size are not reported"
                  .formatted(name)));
    }
    return describeTable(
        table,
        table.definition().findRecord() instanceof TableRecord record
            ? files.listWarnings(record)
            : listImportWarnings(source));
  }

  private List<String> listImportWarnings(TableSource source) {
    try {
      // A repeated request may follow a REVOKE.
      submitter.getRequests().getAuthorizer().checkReadPath(Caller.getUser(), source.path());
      return files.listWarnings(source.path(), source.options());
    } catch (UncheckedIOException | WillowException _) {
      // The job has committed, so files that have since been removed must not fail the request.
      return List.of();
    }
  }

  @Override
  public void exportTable(ExportRequest request) {
    SubmissionLimits.checkId(request.id());
    String name = resolveName(request.name());
    Map<String, String> parameters =
        new HashMap<>(Map.of(JobSpec.Export.DIRECTORY, request.directory()));
    if (request.partitioned()) {
      parameters.put(JobSpec.Export.PARTITIONED, "true");
    }
    if (!(Formats.getFormat(request.format()) instanceof SelfDescribingFormat)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "A table cannot be exported as " + request.format() + "; use INSERT OVERWRITE DIRECTORY");
    }
    // The default has no parameter, so that a request from before this option still repeats its
    // run.
    if (!request.format().equals(FileFormat.PARQUET.getName())) {
      parameters.put(JobSpec.Export.FORMAT, request.format());
    }
    JobSpec job =
        new JobSpec(
            "export " + name,
            new JobSpec.Export(name),
            TableScope.formatPathName(request.directory()),
            List.of(name),
            0);
    submitter.executeJob(
        submitter.getRequests().openFence(request.id()),
        request.id(),
        job.describeStatement(),
        job,
        new TargetFiles(List.of(request.directory()), false, true),
        parameters);
  }
}

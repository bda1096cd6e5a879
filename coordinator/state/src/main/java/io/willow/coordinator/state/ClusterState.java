package io.willow.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import io.willow.api.JobState;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Since;
import io.willow.rpc.CoordinatorMember;
import io.willow.rpc.control.CatalogHistory;
import io.willow.scheduler.ProfileStore;
import io.willow.scheduler.StageProfile;
import io.willow.spi.CommitLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine: everything that cannot be recomputed. It is a deterministic
 * function of the log, and is confined to the coordinator's event loop.
 */
public final class ClusterState {
  /** Far more coordinator processes than can have an entry in flight at the same time. */
  private static final int MAX_SESSIONS = 256;

  /** An immutable copy of the whole state. */
  public record Snapshot(
      Map<Long, Long> appliedSequences,
      Members.Snapshot members,
      Catalog.Snapshot catalog,
      JobTable.Snapshot jobs,
      Map<Long, StageProfile> profiles,
      @Since(8) List<ClientSessions.Entry> clientSessions,
      @Since(8) AccessControl.@Nullable Snapshot accessControl,
      @Since(8) BackupTable.@Nullable Snapshot backups) {
    public int getFeatureLevel() {
      return members.featureLevel();
    }
  }

  private final SequencedMap<Long, Long> appliedSequences = new LinkedHashMap<>();
  private final Members members = new Members();
  private final ProfileStore profiles = new ProfileStore();
  private final ApplySteps steps = new ApplySteps();
  private final ClientSessions clientSessions = new ClientSessions();
  private final Catalog catalog;
  private final JobTable jobs;
  private final BackupTable backups;
  private final StateListener listener;

  private long lastEntryMillis;
  private volatile AccessControl accessControl = new AccessControl(AccessControl.Snapshot.EMPTY);

  public ClusterState(StateListener listener) {
    this(listener, BlobReader.NONE, DiskStore.Options.HEAP_ONLY);
  }

  public ClusterState(
      StateListener listener, BlobReader blobReader, DiskStore.Options storeOptions) {
    this.listener = listener;
    catalog = new Catalog(listener, storeOptions, steps);
    jobs = new JobTable(catalog, blobReader, steps, listener, members::getFeatureLevel);
    backups = new BackupTable(this, steps, listener);
  }

  public Members getMembers() {
    return members;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public ProfileStore getProfiles() {
    return profiles;
  }

  public ClientSessions getClientSessions() {
    return clientSessions;
  }

  /** Any thread may call this. */
  public AccessControl getAccessControl() {
    return accessControl;
  }

  public AccessState getAccessState() {
    return new AccessState(accessControl, catalog.getLocations());
  }

  public JobTable getJobs() {
    return jobs;
  }

  public BackupTable getBackups() {
    return backups;
  }

  public CatalogHistory getHistory() {
    return new CatalogHistory(members.getEpochs(), jobs.getNextJobId());
  }

  /** Returns the sequence number of the session's last applied entry, or 0. */
  public long getAppliedSequence(long sessionId) {
    return appliedSequences.getOrDefault(sessionId, 0L);
  }

  /** Returns the time of the last entry that this process applied. Snapshots omit it. */
  public long getLastEntryMillis() {
    return lastEntryMillis;
  }

  public void applyEntry(LogEntry entry) {
    startEntry(entry);
    while (hasSteps()) {
      runStep();
    }
  }

  /** Returns whether an entry is partly applied. Until it is complete, the state is only read. */
  public boolean hasSteps() {
    return steps.hasSteps();
  }

  public void runStep() {
    steps.runStep();
    catalog.getBlocks().writeChanges();
  }

  /** Like {@link #applyEntry}, but the caller runs the steps. */
  public void startEntry(LogEntry entry) {
    if (entry.sequence() <= getAppliedSequence(entry.sessionId())) {
      return;
    }
    lastEntryMillis = entry.timeMillis();
    appliedSequences.putLast(entry.sessionId(), entry.sequence());
    if (appliedSequences.size() > MAX_SESSIONS) {
      appliedSequences.pollFirstEntry();
    }
    jobs.restoreLocks();
    applyCommands(entry.commands().stream(), entry.timeMillis());
  }

  private void applyCommands(Stream<? extends Command> commands, long timeMillis) {
    steps.deferForEach(commands.iterator(), command -> applyCommand(command, timeMillis));
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        new LinkedHashMap<>(appliedSequences),
        members.createSnapshot(),
        catalog.createSnapshot(),
        jobs.createSnapshot(),
        profiles.createSnapshot(),
        clientSessions.createSnapshot(),
        accessControl.createSnapshot(),
        backups.createSnapshot());
  }

  /**
   * Makes room for the snapshot that {@code compactor} decodes: frees the lock queues, and shares
   * the other records with it. If it is never restored, the next entry queues the locks again.
   */
  public void prepareRestore(SnapshotCompactor compactor) {
    jobs.discardLocks();
    compactor.addLiveRecords(catalog.listTables(), jobs.listUnfinishedJobs());
  }

  /**
   * Replaces the whole state. The caller runs the steps, which queue the locks, and tell the
   * listener only of the ready jobs.
   */
  public void restoreSnapshot(Snapshot snapshot) {
    appliedSequences.clear();
    appliedSequences.putAll(snapshot.appliedSequences());
    members.restoreSnapshot(snapshot.members());
    backups.restoreSnapshot(requireNonNullElse(snapshot.backups(), BackupTable.Snapshot.EMPTY));
    catalog.restoreStore(snapshot.catalog());
    restoreContents(snapshot);
  }

  /**
   * See {@link BackupCommand.FinishRestore}. No later entry sees the jobs of {@code failure} run.
   */
  void installBackup(Snapshot snapshot, Command.FailRestoredJobs failure, long timeMillis) {
    restoreContents(snapshot);
    if (members.getFeatureLevel() >= 9) {
      // The backup cannot know which of them were revoked later.
      accessControl.getUsers().removeAllTokens();
    }
    listener.onBackupInstalled();
    failRestoredJobs(
        failure,
        "The job was unfinished in the restored backup. Repeat its run with --retry-failed",
        timeMillis);
  }

  /** Restores the part of the state that a backup carries to another cluster. */
  private void restoreContents(Snapshot snapshot) {
    catalog.restoreTables(snapshot.catalog());
    jobs.restoreSnapshot(snapshot.jobs());
    profiles.restoreSnapshot(snapshot.profiles());
    clientSessions.restoreSnapshot(snapshot.clientSessions());
    accessControl =
        new AccessControl(
            requireNonNullElse(snapshot.accessControl(), AccessControl.Snapshot.EMPTY));
  }

  private void applyCommand(Command command, long timeMillis) {
    if (backups.findRestore() != null
        && (command instanceof Command.Submission || command instanceof Command.SealRun)) {
      return;
    }
    switch (command) {
      case Command.Barrier _ -> {}
      case Command.ReportReachableWorkers report -> listener.onReachabilityReport(report);
      case Command.RegisterCoordinator register -> {
        members.registerCoordinator(register.coordinator());
        listener.onCoordinatorRegistered();
      }
      case Command.RegisterWorker register -> {
        members.registerWorker(register.worker());
        listener.onWorkerChanged(register.worker().id());
      }
      case Command.SetDraining drain -> {
        members.setDraining(drain.workerId(), drain.draining());
        listener.onWorkerChanged(drain.workerId());
      }
      case Command.TryDrain(String workerId) -> {
        if (members.findDrainRejection(workerId) == null) {
          applyCommand(new Command.SetDraining(workerId, true), timeMillis);
        }
      }
      case Command.StartEpoch(long epochId) -> {
        members.addEpoch(new CatalogHistory.Epoch(epochId, jobs.getNextJobId()));
        listener.onEpochStarted();
      }
      case Command.SubmitRun submit -> jobs.getSubmissions().submitRun(submit, timeMillis);
      case Command.PutBlob put -> jobs.getBlobs().putBlob(put, timeMillis);
      case Command.SealRun seal -> jobs.getSubmissions().sealRun(seal, timeMillis);
      case Command.TrySubmitRun submit -> {
        if (!jobs.getSubmissions().hasWriterSince(submit.observedNextJobId(), submit.jobs())) {
          jobs.getSubmissions().submitRun(submit, timeMillis);
        }
      }
      case Command.IfNotRedefined guard -> {
        Predicate<String> isUsed =
            guard.names() instanceof List<String> names ? Set.copyOf(names)::contains : _ -> true;
        if (!jobs.getDefinitions().hasDefinitionSince(guard.observedNextJobId(), isUsed)) {
          applyCommand(guard.command(), timeMillis);
        }
      }
      case Command.AdmitIfIdle admit -> {
        if (jobs.getUnfinishedJobCount() <= admit.maxJobCount()
            && jobs.findRun(admit.runId()) instanceof Run run) {
          jobs.assignDriver(
              new Command.AssignDriver(run.firstJobId(), 1, admit.sessionId()), timeMillis);
        }
      }
      case Command.ActivateFeatureLevel(int level) -> {
        if (members.canActivateLevel(level)) {
          members.activateLevel(level);
        }
      }
      case Command.SetCoordinatorPhase(CoordinatorMember member) -> {
        members.setCoordinatorPhase(member);
        listener.onCoordinatorPhaseChanged();
      }
      case Command.ForgetCatalog(String name) -> members.forgetCatalog(name);
      case Command.SetJobsHeld set -> jobs.getExecutions().setJobsHeld(set);
      case Command.SaveDiskCheck save -> members.setDiskCheck(save.check());
      case Command.ConfirmInventory confirm ->
          members.confirmInventory(confirm.workerId(), confirm.incarnation());
      case Command.RetryRun retry -> jobs.getSubmissions().retryRun(retry, timeMillis);
      case Command.CancelRun cancel -> cancelRun(cancel, timeMillis);
      case Command.CancelRequest cancel ->
          applyCommands(
              jobs.listUnfinishedRuns().stream()
                  .filter(run -> run.spec().isPartOfRequest(cancel.requestId()))
                  .filter(
                      run -> cancel.owner() == null || run.spec().owner().equals(cancel.owner()))
                  .map(
                      run ->
                          new Command.CancelRun(run.spec().id(), run.attempt(), cancel.reason())),
              timeMillis);
      case Command.CompareAndSet change -> {
        if (jobs.getFences().compareAndSet(change.expected(), change.updates())) {
          applyCommands(change.commands().stream(), timeMillis);
        }
      }
      case Command.ChangeBackups(BackupCommand change) -> {
        backups.applyCommand(change, timeMillis);
        // Also after a restore, which has replaced the locations by those of its backup.
        backups
            .listOperations()
            .forEach(operation -> accessControl.addBackupLocation(operation.request().location()));
      }
      case Command.SetQueueWeight set -> jobs.getQueues().setWeight(set.queue(), set.weight());
      case Command.SetQueueCap set -> jobs.getQueues().setCap(set.queue(), set.maxCoreCount());
      case Command.AssignDriver assign -> jobs.assignDriver(assign, timeMillis);
      case Command.FixLayout fix -> jobs.getExecutions().fixLayout(fix);
      case Command.SetExternalUse set -> jobs.getExecutions().setExternalUse(set);
      case Command.StageListings stage -> jobs.getExecutions().stageListings(stage);
      case Command.DiscardLayout discard -> jobs.getExecutions().discardLayout(discard);
      case Command.EndJob end -> endJob(end, timeMillis);
      case Command.SaveCounters save -> jobs.saveCounters(save.jobId(), save.counters());
      case Command.SaveClientSession save ->
          clientSessions.saveSession(
              save.id(), save.state(), timeMillis, members.getFeatureLevel());
      case Command.RenewClientSession(String id) ->
          clientSessions.renewSession(id, timeMillis, members.getFeatureLevel());
      case Command.CreateUser(String name) -> accessControl.createUser(name);
      case Command.DropUser(String name) -> dropUser(name, timeMillis);
      case Command.AddToken(String userName, String hash) ->
          accessControl
              .getUsers()
              .addToken(new UserTable.Token(hash, new Identity(userName), timeMillis));
      case Command.RemoveToken(String hash) -> accessControl.getUsers().removeToken(hash);
      case Command.SaveProfiles save -> profiles.putProfiles(save.profiles());
      case Command.StageFiles stage -> {
        if (jobs.isCurrentDriver(stage.jobId(), stage.epoch())) {
          catalog.stageFiles(stage.jobId(), stage.blocks());
        }
      }
      case Command.SetPendingCommit set -> {
        if (jobs.isCurrentDriver(set.jobId(), set.epoch())) {
          catalog.setPendingCommit(set.jobId(), set.commit());
        }
      }
      case Command.SwapRecord swap -> {
        if (jobs.isCurrentDriver(swap.jobId(), swap.epoch())
            && jobs.getJob(swap.jobId()).spec().target() instanceof String target) {
          catalog.swapRecord(target, swap, timeMillis);
        }
      }

      case Command.CancelJob cancel -> {
        catalog.recordCancellation(cancel.jobId(), cancel.reason());
        jobs.endJob(
            cancel.jobId(), JobOutcome.ofError(JobState.CANCELLED, cancel.reason()), timeMillis);
      }
      case Command.FailRestoredJobs fail ->
          failRestoredJobs(
              fail,
              "The job was unfinished in a restored backup, and it or an earlier job uses data outside the cluster,"
                  + " which may have changed since. Check that before retrying it",
              timeMillis);
      case Command.UpdateReplicas update -> {
        update
            .added()
            .forEach(
                blockId -> catalog.getBlocks().updateReplica(blockId, update.workerId(), true));
        update
            .removed()
            .forEach(
                blockId -> catalog.getBlocks().updateReplica(blockId, update.workerId(), false));
      }
    }
  }

  private void dropUser(String name, long timeMillis) {
    accessControl.dropUser(name);
    String reason = "User " + name + " was dropped";
    applyCommands(
        jobs.listUnfinishedRuns().stream()
            .filter(run -> run.spec().owner().userName().equals(name))
            .map(run -> new Command.CancelRun(run.spec().id(), run.attempt(), reason)),
        timeMillis);
  }

  private void cancelRun(Command.CancelRun command, long timeMillis) {
    Run run = jobs.findRun(command.runId());
    if (run != null && run.attempt() == command.attempt()) {
      // In reverse order no job becomes ready or is skipped before its own cancellation.
      applyCommands(
          run.getAttemptJobIds().boxed().toList().reversed().stream()
              .map(jobId -> new Command.CancelJob(jobId, command.reason())),
          timeMillis);
    }
  }

  private void failRestoredJobs(
      Command.FailRestoredJobs fail, String otherReason, long timeMillis) {
    steps.deferForEach(fail.writerIds().iterator(), jobId -> failRestoredWriter(jobId, timeMillis));
    JobOutcome outcome = JobOutcome.ofError(JobState.FAILED, otherReason);
    steps.deferForEach(
        fail.otherIds().iterator(), jobId -> jobs.endJob(jobId, outcome, timeMillis));
  }

  private void failRestoredWriter(long jobId, long timeMillis) {
    String reason =
        "The job was unfinished in a restored backup, and may have committed outside the cluster"
            + " since. Check its target before repeating the statement";
    if (catalog.findPendingCommit(jobId) instanceof PendingCommit commit
        && !commit.intent().containsKey(CommitLog.ATOMIC)) {
      // A driver must complete or undo a commit of several steps, but starts no other.
      catalog.recordCancellation(jobId, reason);
      return;
    }
    catalog.removePendingCommit(jobId);
    jobs.endJob(
        jobId,
        new JobOutcome(
            JobState.FAILED, ErrorCode.COMMIT_OUTCOME_UNKNOWN, reason, JobOutcome.Counters.ZERO),
        timeMillis);
  }

  private void endJob(Command.EndJob command, long timeMillis) {
    // This check fences replaced drivers, and makes a commit lose against an earlier cancellation.
    if (!jobs.isCurrentDriver(command.jobId(), command.epoch())) {
      return;
    }
    JobSpec spec = jobs.getJob(command.jobId()).spec();
    if (command.outcome().state() == JobState.COMMITTED) {
      accessControl.applyChanges(
          jobs.getJob(command.jobId()), catalog, jobs, members.getFeatureLevel());
    }
    if (command.change() instanceof CatalogChange.CreateDatabase create) {
      catalog.createDatabase(create.name(), new Database(spec.owner(), create.properties()));
    } else if (command.change() instanceof CatalogChange.DropDatabase drop) {
      catalog.dropDatabase(command.jobId(), drop.name(), timeMillis);
    } else if (spec.target() instanceof String target) {
      catalog.applyChange(command.jobId(), target, command.change(), command.blocks(), timeMillis);
    }
    catalog.getLocations().addExternalChanges(jobs.getJob(command.jobId()), catalog);
    catalog.removePendingCommit(command.jobId());
    jobs.endJob(command.jobId(), command.outcome(), timeMillis);
  }
}

package io.willow.api;

import java.util.List;

/**
 * The operations of the REST API. Every coordinator implements all of them, and so does the client.
 *
 * <p>Methods block, are thread-safe and report failures as {@link ApiException}. Every method is
 * safe to repeat after {@link ApiException.Kind#UNAVAILABLE}, on the same or another coordinator.
 */
public interface CoordinatorApi {
  int DEFAULT_TIMELINE_MINUTES = 10;

  /** Has a new value for each call, and the same one in all copies that repeat the call. */
  String CALL_ID_HEADER = "X-Willow-Call-Id";

  /** In the answer to a liveness probe, the comma-separated URLs of the voting coordinators. */
  String COORDINATORS_HEADER = "X-Willow-Coordinators";

  ClusterStatus getClusterStatus();

  /** Returns what this coordinator knows, even without a quorum. */
  List<CoordinatorInfo> listCoordinators();

  /**
   * Lets a process with {@code id} join. If the coordinator exists on the same host, it keeps its
   * ports.
   */
  JoinInfo addCoordinator(String id, NewCoordinator address);

  /**
   * Starts the removal of a coordinator, and returns {@link #listCoordinators}. It is refused
   * unless a majority of the remaining ones is up.
   */
  List<CoordinatorInfo> removeCoordinator(String id);

  FeatureLevelStatus getFeatureLevels();

  BackupApi getBackupApi();

  /** Returns the worker's recent memory samples, oldest first. */
  default List<MemorySample> getMemoryTimeline(String workerId) {
    return getMemoryTimeline(workerId, DEFAULT_TIMELINE_MINUTES);
  }

  /** Returns the samples of the last {@code minutes}. Longer periods have a coarser resolution. */
  List<MemorySample> getMemoryTimeline(String workerId, int minutes);

  /**
   * Stops or resumes placing tasks and files on a worker. A draining worker's files are copied
   * elsewhere. A drain that would leave one of several hosts, or one of several workers, is
   * refused.
   */
  void setDraining(String workerId, boolean draining);

  /** Starts a drain even if only one host or one worker remains. */
  void forceDrain(String workerId);

  /**
   * Lets managed tables use the name of a former external catalog. No coordinator may still have
   * its settings. An unknown name is no error.
   */
  void forgetCatalog(String name);

  /**
   * Limits a worker's grants until it restarts. Its tasks shrink, spill or pause to fit; admitted
   * tasks keep their minimums, and one task is always admitted.
   */
  void setMemoryBudget(String workerId, MemoryBudget budget);

  /**
   * Returns once the run is durable. Repeating a request with the same id and jobs has no effect.
   */
  void submitRun(RunRequest request);

  /** Stores job files for a later {@link #submitRun}, on any coordinator. It runs nothing. */
  JobUpload.Receipt uploadJobs(JobUpload upload);

  /** Binds scripts against the catalogs in the order of a run. Runs and changes nothing. */
  CheckReport checkJobs(CheckRequest request);

  /** Returns when the run has finished or {@code waitMillis} have elapsed. */
  RunReport getRun(String runId, long waitMillis);

  /**
   * Cancels the unfinished jobs of a run, or of the script whose request had the id {@code runId}.
   */
  void cancelRun(String runId);

  /**
   * Returns the newest {@code limit} runs submitted before {@code beforeMillis}, newest first,
   * preceded by up to as many older ones that are unfinished. Queries are omitted.
   */
  List<RunSummary> listRuns(int limit, long beforeMillis);

  RunAnalysis analyzeRun(String runId);

  /** Returns the queues that have unfinished jobs, a cap or a weight other than the default. */
  List<QueueStatus> listQueues();

  void setQueueWeight(String queue, QueueStatus.Weight weight);

  void setQueueCap(String queue, QueueStatus.Cap cap);

  /** Returns at most {@code limit} retained jobs, newest first. */
  List<JobStatus> listJobs(int limit);

  /** Looks up a job by id, or else the newest job with that name. */
  JobDetail getJob(String idOrName);

  /** Cancels a job unless it has ended, and returns its resulting status. */
  JobStatus cancelJob(String idOrName);

  /** Lets a job that is held after a restore run. It has no effect on other jobs. */
  JobStatus resumeJob(String idOrName);

  /**
   * Runs a script for the result of its last statement. One without a result has no columns. The
   * caller closes the result.
   */
  QueryResult executeQuery(QueryRequest request);

  /** Parses a script, and runs nothing. */
  SessionState resolveSession(QueryRequest request);

  List<UserInfo> listUsers();

  /** Creates a user without a token. */
  void createUser(String name);

  /** Removes a user with its tokens and grants, and cancels its unfinished jobs. */
  void dropUser(String name);

  /** The cluster stores only the hash of the token. */
  UserInfo.NewToken createToken(String userName);

  void revokeToken(String tokenId);

  default List<TableInfo> listTables() {
    return listTables("%", /* includesColumns= */ true);
  }

  /**
   * Lists the tables whose names, with their databases, match a pattern of {@link LikePatterns}. An
   * earlier release's coordinator ignores both arguments.
   */
  List<TableInfo> listTables(String namePattern, boolean includesColumns);

  TableInfo getTable(String name);

  TableInfo attachTable(TableSource source);

  TableInfo importTable(TableSource source);

  /** Writes a snapshot of the table as Parquet files whose name order is the row order. */
  void exportTable(ExportRequest request);
}

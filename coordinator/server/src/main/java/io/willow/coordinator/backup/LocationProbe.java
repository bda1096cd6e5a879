package io.willow.coordinator.backup;

import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.data.BackupFile;
import io.willow.rpc.data.DataRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Confirms that workers see the files that the leader writes to a location. A backup without new
 * table files would otherwise succeed in a directory of the leader's host.
 */
final class LocationProbe implements WorkerTransfers.Transfer {
  /** At least one of two hosts is not the leader's. */
  private static final int HOST_COUNT = 2;

  /** No job has the id 0. For a missing file, a worker reports whether it sees the marker. */
  private static final BackupFile MISSING_FILE =
      new BackupFile(new BlockId(new TaskAttemptId(0, 0, 0, 0), 0), 0, 0);

  private final OperationAttempt attempt;
  private final String location;
  private final String probeLocation;

  /** Confined to the event loop. */
  private final List<String> askedHosts = new ArrayList<>();

  private LocationProbe(OperationAttempt attempt, String location, String probeLocation) {
    this.attempt = attempt;
    this.location = location;
    this.probeLocation = probeLocation;
  }

  /** Throws unless workers see a new file in the attempt directory of {@code backupId}. */
  static void checkVisible(
      OperationAttempt attempt,
      BackupRepository repository,
      WorkerTransfers transfers,
      long backupId)
      throws IOException {
    LocationProbe probe =
        new LocationProbe(attempt, repository.getLocation(), repository.writeProbe(backupId));
    long hostCount =
        attempt.callOnLoop(attempt.getEnvironment().state().getMembers()::getActiveHostCount);
    for (int index = 0; index < Math.min(hostCount, HOST_COUNT); index++) {
      transfers.runTransfer(probe);
    }
  }

  /** A host that is down must not prevent the backup, so the first one may answer again. */
  @Override
  public List<WorkerSession> listCandidates() {
    List<WorkerSession> available = attempt.getEnvironment().workers().listAvailable();
    List<WorkerSession> unasked =
        available.stream()
            .filter(worker -> !askedHosts.contains(worker.getInfo().address().host()))
            .toList();
    return unasked.isEmpty() ? available : unasked;
  }

  @Override
  public DataRequest createRequest(WorkerSession worker) {
    askedHosts.add(worker.getInfo().address().host());
    return new DataRequest.ImportBlock(
        MISSING_FILE,
        location,
        probeLocation,
        List.of(),
        /* copyCount= */ 1,
        attempt.getEnvironment().state().getHistory());
  }

  @Override
  public String describeUnavailability() {
    return "no worker is up to confirm that the location is shared";
  }
}

package io.willow.coordinator.state;

import io.willow.rpc.control.CatalogHistory.Epoch;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Records a restore and its confirmation as epochs of the catalog's history, whose ids have a tag
 * in their upper half. Every release keeps epochs, so this holds at any feature level.
 */
public record RestoreEpochs(List<Epoch> epochs) {
  private static final int RESTORE_TAG = 0x52535452;
  private static final int CONFIRMATION_TAG = 0x434e464d;

  /** Returns the command after which all jobs so far count as restored. */
  public static Command createRestore(RandomGenerator random) {
    return createEpoch(RESTORE_TAG, random);
  }

  /** Returns the command which records that the original cluster will never run again. */
  public static Command createConfirmation(RandomGenerator random) {
    return createEpoch(CONFIRMATION_TAG, random);
  }

  private static Command createEpoch(int tag, RandomGenerator random) {
    return new Command.StartEpoch(
        ((long) tag << Integer.SIZE) | Integer.toUnsignedLong(random.nextInt()));
  }

  private static boolean hasTag(Epoch epoch, int tag) {
    return epoch.id() >>> Integer.SIZE == tag;
  }

  /**
   * Returns the id of the latest restore from a backup or a copy, or 0 if there is none or it is
   * confirmed. Until then the original may be using the files outside the cluster that both name.
   */
  public long findUnconfirmedRestoreId() {
    return epochs.reversed().stream()
        .takeWhile(epoch -> !hasTag(epoch, CONFIRMATION_TAG))
        .filter(epoch -> hasTag(epoch, RESTORE_TAG))
        .mapToLong(Epoch::id)
        .findFirst()
        .orElse(0);
  }

  /** Returns whether the job came from a backup or a copy of a cluster. */
  public boolean isRestoredJob(long jobId) {
    return epochs.reversed().stream()
        .takeWhile(epoch -> epoch.firstJobId() > jobId)
        .anyMatch(epoch -> hasTag(epoch, RESTORE_TAG));
  }
}

package io.willow.scheduler;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** The latest profile of each stage, by a fingerprint of its plan without literals. */
public final class ProfileStore {
  /** Covers 60,000 nightly jobs of a few stages each. */
  private static final int MAX_PROFILES = 250_000;

  private final SequencedMap<Long, StageProfile> profiles = new LinkedHashMap<>();

  public StageProfile getProfile(long fingerprint) {
    return profiles.getOrDefault(fingerprint, StageProfile.EMPTY);
  }

  public void putProfiles(Map<Long, StageProfile> updates) {
    updates.forEach(profiles::putLast);
    while (profiles.size() > MAX_PROFILES) {
      profiles.pollFirstEntry();
    }
  }

  public Map<Long, StageProfile> createSnapshot() {
    return new LinkedHashMap<>(profiles);
  }

  public void restoreSnapshot(Map<Long, StageProfile> snapshot) {
    profiles.clear();
    putProfiles(snapshot);
  }
}

package io.willow.scheduler;

import io.willow.memory.MemoryCurve;
import java.nio.LongBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The latest profile of each stage, by a fingerprint of its plan without literals. The store fills
 * over days, so it stays off the heap that planning and running jobs need.
 */
public final class ProfileStore {
  /** Covers 60,000 nightly jobs of a few stages each. */
  private static final int MAX_PROFILES = 250_000;

  private OffHeapLinkedMap profiles = createMap();

  public StageProfile getProfile(long fingerprint) {
    LongBuffer fields = profiles.findValue(fingerprint);
    return fields == null ? StageProfile.EMPTY : decodeProfile(fields);
  }

  public void putProfiles(Map<Long, StageProfile> updates) {
    updates.forEach((key, profile) -> profiles.putValue(key, encodeProfile(profile)));
  }

  public Map<Long, StageProfile> createSnapshot() {
    Map<Long, StageProfile> snapshot = new LinkedHashMap<>();
    profiles.forEachEntry((key, fields) -> snapshot.put(key, decodeProfile(fields)));
    return snapshot;
  }

  public void restoreSnapshot(Map<Long, StageProfile> snapshot) {
    profiles = createMap();
    putProfiles(snapshot);
  }

  private static OffHeapLinkedMap createMap() {
    return new OffHeapLinkedMap(MAX_PROFILES, encodeProfile(StageProfile.EMPTY).length);
  }

  private static long[] encodeProfile(StageProfile profile) {
    MemoryCurve memory = profile.totalMemory();
    GrantSensitivity.Sample fullGrant = profile.sensitivity().fullGrant();
    GrantSensitivity.Sample shortGrant = profile.sensitivity().shortGrant();
    return new long[] {
      profile.taskCount(),
      profile.inputBytes(),
      profile.cpuNanos(),
      profile.maxCpuNanos(),
      profile.totalPeakBytes(),
      profile.maxPeakBytes(),
      memory.first(),
      memory.second(),
      memory.third(),
      memory.fourth(),
      fullGrant.taskCount(),
      fullGrant.inputBytes(),
      fullGrant.activeNanos(),
      shortGrant.taskCount(),
      shortGrant.inputBytes(),
      shortGrant.activeNanos(),
      profile.outputBytes()
    };
  }

  private static StageProfile decodeProfile(LongBuffer fields) {
    return new StageProfile(
        (int) fields.get(),
        fields.get(),
        fields.get(),
        fields.get(),
        fields.get(),
        fields.get(),
        new MemoryCurve(fields.get(), fields.get(), fields.get(), fields.get()),
        new GrantSensitivity(decodeSample(fields), decodeSample(fields)),
        fields.get());
  }

  private static GrantSensitivity.Sample decodeSample(LongBuffer fields) {
    return new GrantSensitivity.Sample((int) fields.get(), fields.get(), fields.get());
  }
}

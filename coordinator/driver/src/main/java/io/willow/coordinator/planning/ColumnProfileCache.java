package io.willow.coordinator.planning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.willow.columnar.Field;
import io.willow.coordinator.state.TableVersion;
import io.willow.plan.file.ColumnProfile;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The column profiles of managed tables, for all jobs that read the same version. A version and its
 * files are immutable, so no entry can be stale. Thread-safe.
 */
final class ColumnProfileCache {
  private static final int MAX_VERSION_COUNT = 1_024;
  private static final int MAX_COLUMNS_PER_VERSION = 64;

  /** The keys are compared by identity, and retain no version that the catalog has dropped. */
  private static final Cache<TableVersion, Map<Field, ColumnProfile>> PROFILES =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumSize(MAX_VERSION_COUNT)
          .executor(Runnable::run)
          .build();

  private ColumnProfileCache() {}

  /** {@code profiler} reads footers, so it runs without a lock, and maybe in several threads. */
  static ColumnProfile getProfile(
      TableVersion version, Field column, Supplier<ColumnProfile> profiler) {
    Map<Field, ColumnProfile> profiles = PROFILES.get(version, _ -> new ConcurrentHashMap<>());
    ColumnProfile profile = profiles.get(column);
    if (profile == null) {
      profile = profiler.get();
      if (profiles.size() < MAX_COLUMNS_PER_VERSION) {
        profiles.put(column, profile);
      }
    }
    return profile;
  }
}

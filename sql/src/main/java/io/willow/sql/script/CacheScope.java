package io.willow.sql.script;

import io.willow.sql.session.CacheOwner;
import java.util.function.Function;

/**
 * What cutting a script with CACHE TABLE into jobs depends on, besides its text.
 *
 * @param key is equal only for the repetitions and retries of one script
 * @param kindFinder only saves jobs that would have no effect, so its results may be out of date
 */
public record CacheScope(CacheOwner owner, String key, Function<String, NameKind> kindFinder) {
  /** For a script whose jobs do not run. */
  public static final CacheScope DEFAULT =
      new CacheScope(CacheOwner.SESSION, "", _ -> NameKind.UNKNOWN);

  public enum NameKind {
    /** A table that only a write to its own name changes. */
    TABLE,
    /** A table or path whose files other names can reach. */
    DIRECTORY,
    /** May be a view. */
    UNKNOWN
  }
}

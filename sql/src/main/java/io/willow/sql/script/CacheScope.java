package io.willow.sql.script;

import io.willow.sql.session.CacheOwner;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

  /**
   * @param viewInputs the names that a stored view reads; null if the name may be any view
   */
  public record NameKind(
      boolean mayBeView, boolean hasLocation, @Nullable List<String> viewInputs) {
    /** A table that only a write to its own name changes. */
    public static final NameKind TABLE = new NameKind(false, false, List.of());

    /** A table or path whose files other names can reach. */
    public static final NameKind DIRECTORY = new NameKind(false, true, List.of());

    public static final NameKind UNKNOWN = new NameKind(true, false, null);

    public static NameKind createView(List<String> inputs) {
      return new NameKind(true, false, inputs);
    }
  }
}

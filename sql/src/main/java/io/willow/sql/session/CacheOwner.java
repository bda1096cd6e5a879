package io.willow.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.logical.CachedOrder;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the hidden table of a cached view belongs to. Its name tells. */
public enum CacheOwner {
  /** A file of a run, whose unfinished and retryable jobs keep the table. */
  RUN("$cache_run_"),
  /** A script or a client's session, which frees the table itself unless it is abandoned. */
  SESSION("$cache_session_"),
  /** A DataFrame's checkpoint, which its client frees like a session's cache. */
  CHECKPOINT("$cache_checkpoint_");

  public static final String TABLE_PREFIX = CachedOrder.TABLE_PREFIX;

  private static final Pattern TABLE_NAME =
      Pattern.compile("\\$cache_(run|session|checkpoint)_[0-9a-f]{32}");

  private final String prefix;

  CacheOwner(String prefix) {
    this.prefix = prefix;
  }

  /** Returns a table name that is unique for {@code key}. */
  public String deriveTableName(String key) {
    return prefix + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString().replace("-", "");
  }

  public boolean ownsTable(String name) {
    return name.startsWith(prefix) && isCacheTable(name);
  }

  /** Whoever took the name of a run's table first would make that run fail. */
  public static WillowException createReservedNameError(String table) {
    return new WillowException(
        ErrorCode.INVALID_QUERY,
        "The table name " + table + " is reserved for the CACHE TABLE statement of a run");
  }

  public static boolean isCacheTable(@Nullable String name) {
    return name != null && name.startsWith(TABLE_PREFIX) && TABLE_NAME.matcher(name).matches();
  }
}

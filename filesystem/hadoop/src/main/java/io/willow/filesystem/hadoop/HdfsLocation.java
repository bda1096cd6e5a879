package io.willow.filesystem.hadoop;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A parsed {@code hdfs://} location.
 *
 * @param authority a nameservice, or a NameNode's host with an optional port
 * @param path absolute, without repeated or trailing slashes; empty for the root
 */
record HdfsLocation(String authority, String path) {
  private static final Pattern SYNTAX =
      Pattern.compile("hdfs:(?://([^/]*))?(/.*)?", Pattern.DOTALL);

  /** A location without an authority is in {@code defaultFileSystem}. */
  static HdfsLocation parse(String location, String defaultFileSystem) {
    Matcher parts = SYNTAX.matcher(location);
    if (!parts.matches()) {
      throw new WillowException(ErrorCode.INVALID_ARGUMENT, "Invalid HDFS location " + location);
    }
    String authority = requireNonNullElse(parts.group(1), "");
    if (authority.isEmpty()) {
      if (!defaultFileSystem.matches("hdfs://[^/]+/?")) {
        throw new WillowException(
            ErrorCode.INVALID_ARGUMENT,
            "The location %s names no NameNode, and fs.defaultFS is %s; check HADOOP_CONF_DIR"
                .formatted(location, defaultFileSystem));
      }
      authority = defaultFileSystem.split("/", -1)[2];
    }
    String path = requireNonNullElse(parts.group(2), "");
    return new HdfsLocation(
        authority,
        path.endsWith("/") || path.contains("//") ? path.replaceAll("/+(?=/|\\z)", "") : path);
  }

  /** Returns the argument for a NameNode's methods. */
  String getAbsolutePath() {
    return path.isEmpty() ? "/" : path;
  }

  HdfsLocation getParent() {
    return new HdfsLocation(authority, path.substring(0, Math.max(0, path.lastIndexOf('/'))));
  }

  /** Returns the innermost ancestor in whose path no name starts with a dot. */
  HdfsLocation getVisibleAncestor() {
    int end = path.indexOf("/.");
    return end < 0 ? getParent() : new HdfsLocation(authority, path.substring(0, end));
  }

  HdfsLocation resolveChild(String name) {
    return new HdfsLocation(authority, path + "/" + name);
  }

  @Override
  public String toString() {
    return "hdfs://" + authority + path;
  }
}

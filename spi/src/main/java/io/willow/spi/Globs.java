package io.willow.spi;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.function.Predicate;
import java.util.regex.PatternSyntaxException;

/** Hadoop's patterns for one segment of a path, which both listings and location locks apply. */
public final class Globs {
  private Globs() {}

  /** Returns the test of a single name. */
  public static Predicate<String> compilePattern(String glob) {
    try {
      PathMatcher matcher =
          FileSystems.getDefault().getPathMatcher("glob:" + glob.replace("[^", "[!"));
      return name -> matcher.matches(Path.of(name));
    } catch (PatternSyntaxException e) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid path pattern " + glob + ": " + e.getDescription(),
          e);
    }
  }
}

package io.willow.api;

import static java.util.Objects.requireNonNullElse;

import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** JDBC's patterns of names, which ignore case and have a backslash as their escape character. */
public final class LikePatterns {
  private LikePatterns() {}

  /** A null {@code pattern} matches every name. */
  public static Predicate<String> compileLikePattern(@Nullable String pattern) {
    String expression =
        Pattern.compile("(?s)\\\\?(.)")
            .matcher(requireNonNullElse(pattern, "%"))
            .results()
            .map(
                token ->
                    switch (token.group()) {
                      case "%" -> ".*";
                      case "_" -> ".";
                      default -> Pattern.quote(token.group(1));
                    })
            .collect(Collectors.joining());
    return Pattern.compile("(?isu)" + expression).asMatchPredicate();
  }
}

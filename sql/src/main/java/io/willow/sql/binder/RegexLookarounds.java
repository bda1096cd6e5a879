package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.createString;
import static java.util.Objects.requireNonNullElse;

import io.willow.plan.Expression;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites lookarounds at the ends of a constant pattern, because the linear-time matcher has none.
 * A rewritten pattern consumes their text, so it is equivalent only for the first match.
 */
final class RegexLookarounds {
  /** Quoted text, an escape, the start of a class with a literal bracket, or one character. */
  private static final Pattern TOKEN =
      Pattern.compile("(?s)\\\\Q.*?(?:\\\\E|\\z)|\\\\.|\\[\\^?]|.");

  private static final Pattern FLAGS = Pattern.compile("\\(\\?[isu]+\\)");

  /** With a fixed length, the leftmost start of the lookbehind gives the leftmost match. */
  private static final Pattern FIXED_LENGTH_LOOKBEHIND =
      Pattern.compile("\\(\\?<=((?:\\\\[^QRX]|\\[[^\\]\\[\\\\]++]|[^\\\\()\\[|*+?{])*+)\\)");

  private RegexLookarounds() {}

  /** Binds {@code regexp_extract}. */
  static Expression createExtraction(List<Expression> arguments) {
    Errors.checkArgumentCount("regexp_extract", arguments, 2, 3);
    if (!(splitPattern(arguments.get(1)) instanceof Terms terms
        && terms.consumeLookarounds() instanceof String pattern)) {
      return createCall(ScalarFunction.REGEXP_EXTRACT, arguments);
    }
    long group = arguments.size() == 3 ? FunctionCalls.requireConstantLong(arguments.getLast()) : 1;
    return createCall(
        ScalarFunction.REGEXP_EXTRACT,
        arguments.getFirst(),
        createString(pattern),
        createLong(group < 0 ? group : group + 1));
  }

  /** Binds RLIKE. Each lookahead that directly follows a leading {@code ^} is a further match. */
  static Expression createMatch(List<Expression> arguments) {
    if (arguments.size() != 2 || !(splitPattern(arguments.getLast()) instanceof Terms terms)) {
      return createCall(ScalarFunction.REGEXP_LIKE, arguments);
    }
    Function<String, Expression> match =
        pattern ->
            createCall(ScalarFunction.REGEXP_LIKE, arguments.getFirst(), createString(pattern));
    List<Expression> conjuncts = new ArrayList<>();
    List<String> items = terms.items;
    while (items.size() > 1
        && items.getFirst().equals("^")
        && items.get(1).matches("(?s)\\(\\?[=!].*\\)")) {
      String lookahead = items.remove(1);
      conjuncts.add(
          Operators.negateIf(
              lookahead.startsWith("(?!"),
              match.apply(terms.flags + "^(?:" + lookahead.substring("(?=".length()))));
    }
    conjuncts.add(
        match.apply(
            requireNonNullElse(terms.consumeLookarounds(), terms.flags + String.join("", items))));
    return createConjunction(conjuncts);
  }

  /** A pattern as its leading flags and a sequence of groups, classes and characters. */
  private record Terms(String flags, List<String> items) {
    /** Returns a pattern whose group 1 is the original match, or null if there is no lookaround. */
    @Nullable String consumeLookarounds() {
      Matcher lookbehind = FIXED_LENGTH_LOOKBEHIND.matcher(items.getFirst());
      String prefix = lookbehind.matches() ? "(?:" + lookbehind.group(1) + ")" : "";
      String suffix =
          items.getLast().matches("(?s)\\(\\?=.*\\)")
              ? "(?:" + items.getLast().substring("(?=".length())
              : "";
      List<String> body =
          items.subList(prefix.isEmpty() ? 0 : 1, items.size() - (suffix.isEmpty() ? 0 : 1));
      return body.size() == items.size()
          ? null
          : flags + prefix + "(" + String.join("", body) + ")" + suffix;
    }
  }

  /**
   * Returns null unless the pattern is a constant sequence, without alternatives or inner flags.
   */
  private static @Nullable Terms splitPattern(Expression pattern) {
    if (!(pattern instanceof Literal(String text, _)) || !text.contains("(?")) {
      return null;
    }
    List<String> items = new ArrayList<>();
    int start = 0;
    int groupDepth = 0;
    int classDepth = 0;
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      switch (text.charAt(token.start())) {
        case '[' -> classDepth++;
        case ']' -> classDepth = Math.max(0, classDepth - 1);
        case '(' -> groupDepth += classDepth == 0 ? 1 : 0;
        case ')' -> groupDepth -= classDepth == 0 ? 1 : 0;
        default -> {}
      }
      if (token.end() == text.length()
          || (groupDepth == 0 && classDepth == 0 && "*+?{".indexOf(text.charAt(token.end())) < 0)) {
        items.add(text.substring(start, token.end()));
        start = token.end();
      }
    }
    String flags = FLAGS.matcher(items.getFirst()).matches() ? items.removeFirst() : "";
    return items.isEmpty() || items.stream().anyMatch(item -> item.matches("\\||\\(\\?[\\w-]*\\)"))
        ? null
        : new Terms(flags, items);
  }
}

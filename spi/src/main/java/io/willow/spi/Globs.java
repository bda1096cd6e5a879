package io.willow.spi;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Hadoop's patterns for one segment of a path, which both listings and location locks apply. */
public final class Globs {
  private static final Pattern TOKEN = Pattern.compile("(?s)\\\\.|\\[[^]]*]|\\*\\*|.");

  private sealed interface Token {}

  /** A brace or a comma of a group of alternatives. Groups do not nest. */
  private record Delimiter(char symbol) implements Token {}

  /** One character that passes {@code filter}, or any number of them. */
  private record Characters(IntPredicate filter, boolean isRepeated) implements Token {
    BitSet extendPrefixes(BitSet lengths, int[] name) {
      BitSet extended = isRepeated ? (BitSet) lengths.clone() : new BitSet();
      BitSet starts = isRepeated ? extended : lengths;
      for (int index = starts.nextSetBit(0);
          index >= 0 && index < name.length;
          index = starts.nextSetBit(index + 1)) {
        if (filter.test(name[index])) {
          extended.set(index + 1);
        }
      }
      return extended;
    }
  }

  private Globs() {}

  /** Returns the test of a single name. */
  public static Predicate<String> compilePattern(String glob) {
    try {
      String jdkGlob = glob.replace("[^", "[!");
      // The JDK validates the syntax, but its matcher takes exponential time for many wildcards.
      var _ = compileJdkMatcher(jdkGlob);
      List<Token> tokens = parseTokens(jdkGlob);
      return name -> matchesTokens(tokens, Path.of(name).toString().codePoints().toArray());
    } catch (PatternSyntaxException e) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid path pattern " + glob + ": " + e.getDescription(),
          e);
    }
  }

  private static PathMatcher compileJdkMatcher(String glob) {
    return FileSystems.getDefault().getPathMatcher("glob:" + glob);
  }

  private static List<Token> parseTokens(String glob) {
    List<Token> tokens = new ArrayList<>();
    boolean isInGroup = false;
    for (Matcher matcher = TOKEN.matcher(glob); matcher.find(); ) {
      String text = matcher.group();
      isInGroup |= text.equals("{");
      if (isInGroup && (text.equals("{") || text.equals(",") || text.equals("}"))) {
        tokens.add(new Delimiter(text.charAt(0)));
        isInGroup = !text.equals("}");
      } else {
        tokens.add(new Characters(compileCharacterTest(text), text.startsWith("*")));
      }
    }
    return tokens;
  }

  private static IntPredicate compileCharacterTest(String token) {
    if (token.equals("*") || token.equals("?")) {
      return character -> character != '/';
    }
    if (token.equals("**") || token.startsWith("[")) {
      PathMatcher matcher = compileJdkMatcher(token);
      return character -> matcher.matches(Path.of(Character.toString(character)));
    }
    int literal = token.codePointBefore(token.length());
    return character -> character == literal;
  }

  /** Tracks every length of a prefix of {@code name} that the tokens so far match. */
  private static boolean matchesTokens(List<Token> tokens, int[] name) {
    BitSet lengths = new BitSet();
    lengths.set(0);
    BitSet lengthsBeforeGroup = lengths;
    BitSet lengthsAfterGroup = new BitSet();
    for (Token token : tokens) {
      switch (token) {
        case Characters characters -> lengths = characters.extendPrefixes(lengths, name);
        case Delimiter delimiter when delimiter.symbol() == '{' -> {
          lengthsBeforeGroup = lengths;
          lengthsAfterGroup = new BitSet();
        }
        case Delimiter delimiter -> {
          lengthsAfterGroup.or(lengths);
          lengths = delimiter.symbol() == ',' ? lengthsBeforeGroup : lengthsAfterGroup;
        }
      }
    }
    return lengths.get(name.length);
  }
}

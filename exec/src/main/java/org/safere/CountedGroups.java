package org.safere;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Tells whether a pattern has a counted group that can be empty. The JDK ends such a repetition at
 * an empty match, even below its count, and SafeRE does not. This is Willow's code, and is in
 * SafeRE's package for its syntax tree.
 *
 * @param affectsCaptures whether the two libraries can locate a match or its groups differently
 * @param affectsMatching whether SafeRE can find a match where the JDK finds none. The reverse
 *     cannot happen, since an empty match can be repeated
 */
public record CountedGroups(boolean affectsCaptures, boolean affectsMatching) {
  /** Where a node matches the empty text, in ascending order of generality. */
  private enum EmptyMatch {
    NOWHERE,
    AT_BOUNDARY,
    ANYWHERE
  }

  /** SafeRE must be able to parse {@code pattern}. */
  public static CountedGroups analyzePattern(String pattern) {
    EmptyMatchWalker walker = new EmptyMatchWalker();
    if (pattern.indexOf('{') >= 0) {
      walker.walk(Parser.parse(pattern, Pattern.toParseFlags(0)), EmptyMatch.NOWHERE);
    }
    boolean affectsMatching = walker.countedGroups.contains(EmptyMatch.AT_BOUNDARY);
    return new CountedGroups(
        affectsMatching || walker.countedGroups.contains(EmptyMatch.ANYWHERE), affectsMatching);
  }

  private static final class EmptyMatchWalker extends Walker<EmptyMatch> {
    final Set<EmptyMatch> countedGroups = EnumSet.noneOf(EmptyMatch.class);

    @Override
    protected EmptyMatch shortVisit(Regexp node, EmptyMatch parent) {
      return EmptyMatch.AT_BOUNDARY;
    }

    @Override
    protected EmptyMatch postVisit(
        Regexp node, EmptyMatch parent, EmptyMatch initial, List<EmptyMatch> children) {
      if (node.op == RegexpOp.REPEAT && Math.max(node.min, node.max) > 1) {
        countedGroups.add(children.getFirst());
      }
      return switch (node.op) {
        case NO_MATCH, LITERAL, LITERAL_STRING, ANY_CHAR, ANY_BYTE, CHAR_CLASS, GRAPHEME_CLUSTER ->
            EmptyMatch.NOWHERE;
        case EMPTY_MATCH, HAVE_MATCH, STAR, QUEST -> EmptyMatch.ANYWHERE;
        case REPEAT -> node.min == 0 ? EmptyMatch.ANYWHERE : children.getFirst();
        case ALTERNATE -> children.stream().max(Enum::compareTo).orElse(EmptyMatch.NOWHERE);
        case CONCAT, PLUS, CAPTURE, NON_CAPTURE ->
            children.stream().min(Enum::compareTo).orElse(EmptyMatch.ANYWHERE);
        default -> EmptyMatch.AT_BOUNDARY;
      };
    }
  }
}

package org.safere;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Tells whether a pattern has a counted group that can be empty. The JDK ends such a repetition at
 * an empty match, even below its count, and SafeRE does not. That makes no difference if the group
 * tries the empty match last, as {@code ([^,]*,?)} does: whatever a further repetition could match
 * there has failed already. This is Willow's code, and is in SafeRE's package for its syntax tree.
 *
 * @param affectsCaptures whether the two libraries can locate a match or its groups differently
 * @param affectsMatching whether SafeRE can find a match where the JDK finds none. The reverse
 *     cannot happen, since an empty match can be repeated
 */
public record CountedGroups(boolean affectsCaptures, boolean affectsMatching) {
  /** Where a node matches the empty text. A sequence has the lowest value of its parts. */
  private enum EmptyMatch {
    NOWHERE,
    AT_BOUNDARY,
    ANYWHERE,
    /** Anywhere, but only after all longer matches. */
    LAST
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
        case EMPTY_MATCH, HAVE_MATCH -> EmptyMatch.LAST;
        case STAR, QUEST, PLUS, REPEAT -> analyzeRepetition(node, children.getFirst());
        case ALTERNATE -> analyzeAlternatives(children);
        case CONCAT, CAPTURE, NON_CAPTURE ->
            children.stream().min(Enum::compareTo).orElse(EmptyMatch.LAST);
        default -> EmptyMatch.AT_BOUNDARY;
      };
    }

    private static EmptyMatch analyzeRepetition(Regexp node, EmptyMatch child) {
      if (node.op == RegexpOp.PLUS || (node.op == RegexpOp.REPEAT && node.min > 0)) {
        return child == EmptyMatch.LAST ? EmptyMatch.ANYWHERE : child;
      }
      return child == EmptyMatch.NOWHERE && (node.flags & ParseFlags.NON_GREEDY) == 0
          ? EmptyMatch.LAST
          : EmptyMatch.ANYWHERE;
    }

    private static EmptyMatch analyzeAlternatives(List<EmptyMatch> children) {
      EmptyMatch highest = Collections.max(children);
      return highest == EmptyMatch.LAST
              && !children.subList(0, children.size() - 1).stream()
                  .allMatch(EmptyMatch.NOWHERE::equals)
          ? EmptyMatch.ANYWHERE
          : highest;
    }
  }
}

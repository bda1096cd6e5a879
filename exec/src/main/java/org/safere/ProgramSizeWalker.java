package org.safere;

import java.util.List;

/** Computes an upper bound of the heap of a compiled pattern from its syntax tree. */
final class ProgramSizeWalker extends Walker<ProgramSizeWalker.Size> {
  /** An instruction in each form of the forward program, with its NFA threads. */
  private static final int INSTRUCTION_BYTES = 256;

  private static final int NODE_BYTES = 128;
  private static final int RANGE_BYTES = 2 * Integer.BYTES;

  /** SafeRE's compiler gives up at twice this number. */
  private static final int MAX_INSTRUCTION_COUNT = 500_000;

  /** The counts are doubles, because nested repetitions can overflow a long. */
  record Size(
      double instructionCount,
      double rangeCount,
      double loopCount,
      boolean hasGroup,
      boolean hasRepeatedGroup) {
    Size plus(Size other) {
      return new Size(
          instructionCount + other.instructionCount,
          rangeCount + other.rangeCount,
          loopCount + other.loopCount,
          hasGroup || other.hasGroup,
          hasRepeatedGroup || other.hasRepeatedGroup);
    }

    Size repeat(int count) {
      // The compiler can make three copies of a loop around a repeated group.
      int copyCount = Math.max(1, count) * (hasRepeatedGroup ? 3 : 1);
      return new Size(
          copyCount * instructionCount,
          copyCount * rangeCount,
          copyCount * loopCount,
          hasGroup,
          hasGroup);
    }
  }

  private long treeBytes;
  private int groupCount;
  private boolean hasGraphemes;

  private ProgramSizeWalker() {}

  static long computeBytes(Regexp tree) {
    ProgramSizeWalker walker = new ProgramSizeWalker();
    Size size = walker.walk(tree, new Size(0, 0, 0, false, false));
    // Grapheme clusters take 20 bytes of tables per byte of text.
    if (walker.stoppedEarly()
        || walker.hasGraphemes
        || size.instructionCount() > MAX_INSTRUCTION_COUNT) {
      return Long.MAX_VALUE;
    }
    // Each of the NFA's two queues can have a thread per instruction, with all registers.
    double registerBytes = 2 * Integer.BYTES * (2 * walker.groupCount + size.loopCount());
    return (long)
        (walker.treeBytes
            + size.instructionCount() * (INSTRUCTION_BYTES + registerBytes)
            + size.rangeCount() * RANGE_BYTES);
  }

  @Override
  protected Size shortVisit(Regexp node, Size parent) {
    return parent;
  }

  @Override
  protected Size postVisit(Regexp node, Size parent, Size initial, List<Size> children) {
    int rangeCount = node.charClass == null ? 0 : node.charClass.numRanges();
    boolean isGroup = node.op == RegexpOp.CAPTURE;
    boolean isLoop = node.op == RegexpOp.STAR || node.op == RegexpOp.PLUS || node.max < 0;
    treeBytes += NODE_BYTES + (long) RANGE_BYTES * rangeCount;
    groupCount += isGroup ? 1 : 0;
    hasGraphemes |=
        node.op == RegexpOp.GRAPHEME_CLUSTER || node.op == RegexpOp.GRAPHEME_CLUSTER_BOUNDARY;
    Size size =
        children.stream()
            .reduce(
                new Size(
                    countInstructions(node),
                    rangeCount,
                    isLoop && !isCharacter(node.subs.getFirst()) ? 1 : 0,
                    isGroup,
                    false),
                Size::plus);
    return isLoop || node.op == RegexpOp.REPEAT ? size.repeat(Math.max(node.min, node.max)) : size;
  }

  /** A loop around a character cannot match empty text, and so needs no register. */
  private static boolean isCharacter(Regexp node) {
    return node.op == RegexpOp.LITERAL
        || node.op == RegexpOp.CHAR_CLASS
        || node.op == RegexpOp.ANY_CHAR;
  }

  private static int countInstructions(Regexp node) {
    return switch (node.op) {
      case CONCAT, NON_CAPTURE -> 0;
      case LITERAL_STRING -> node.runes.length;
      case ALTERNATE -> node.subs.size();
      case CAPTURE, STAR, PLUS -> 2;
      default -> 1;
    };
  }
}

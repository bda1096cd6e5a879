package io.willow.sql.parser;

import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.INSERT;
import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.INTO;
import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.OVERWRITE;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.RowScope;
import io.willow.sql.logical.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;

/**
 * Splits {@code FROM source INSERT ... INSERT ...}. Spark also runs the clauses one by one, but all
 * of them read the tables as they were before the first.
 */
final class MultiInserts {
  private static final Pattern START = Pattern.compile("(?i)\\s*+(FROM|WITH|--|/\\*)");

  private MultiInserts() {}

  /**
   * Returns a statement per INSERT clause, in which the other clauses are blank. Throws if they
   * have more than {@code maxTotalLength} characters.
   */
  static List<Supplier<String>> splitStatement(String text, long maxTotalLength) {
    List<Integer> starts = START.matcher(text).lookingAt() ? findClauses(text) : List.of();
    if (starts.size() < 2) {
      return List.of(() -> text);
    }
    if (starts.stream().skip(1).mapToLong(start -> start).sum() + text.length() > maxTotalLength) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED, "The multi-insert is too long to be split into jobs");
    }
    return IntStream.range(0, starts.size())
        .<Supplier<String>>mapToObj(
            index ->
                () ->
                    text.substring(0, starts.getFirst())
                        + blankText(text.substring(starts.getFirst(), starts.get(index)))
                        + text.substring(
                            starts.get(index),
                            index + 1 < starts.size() ? starts.get(index + 1) : text.length()))
        .toList();
  }

  private static String blankText(String text) {
    StringBuilder blank = new StringBuilder(text.length());
    text.codePoints().forEach(character -> blank.append(character == '\n' ? '\n' : ' '));
    return blank.toString();
  }

  private record Branch(
      Supplier<String> text,
      String target,
      RowScope writeScope,
      List<String> inputs,
      Map<String, RowScope> readScopes) {
    boolean readsRowsOf(Branch writer) {
      return inputs.contains(writer.target)
          && readScopes.getOrDefault(writer.target, RowScope.ALL).mayOverlap(writer.writeScope);
    }
  }

  /**
   * Orders the results of {@link #splitStatement} so that none reads what an earlier one writes,
   * and marks them. Returns an empty list if there is no such order.
   */
  static List<Supplier<String>> orderBranches(List<Supplier<String>> texts, Session session) {
    if (texts.size() == 1) {
      return texts;
    }
    List<Branch> remaining = new ArrayList<>();
    try {
      texts.forEach(text -> remaining.add(parseBranch(text, session)));
    } catch (WillowException | StackOverflowError reportedByItsJob) {
      // The invalid branch fails before any other commits.
      List<Supplier<String>> invalidFirst = new ArrayList<>(texts);
      invalidFirst.addFirst(invalidFirst.remove(remaining.size()));
      return invalidFirst;
    }
    List<Branch> ordered = new ArrayList<>();
    for (int index = 0; index < remaining.size(); ) {
      if (canRunFirst(remaining, index)) {
        ordered.add(remaining.remove(index));
        index = 0;
      } else {
        index++;
      }
    }
    return remaining.isEmpty()
        ? IntStream.range(0, ordered.size()).mapToObj(index -> markBranch(ordered, index)).toList()
        : List.of();
  }

  /** A branch's job must know the views and paths through which later ones may read its target. */
  private static Supplier<String> markBranch(List<Branch> branches, int index) {
    Set<String> laterInputs = new TreeSet<>();
    branches.subList(index + 1, branches.size()).forEach(later -> laterInputs.addAll(later.inputs));

    branches.forEach(branch -> laterInputs.remove(branch.target));
    List<String> names = List.copyOf(laterInputs);
    Supplier<String> text = branches.get(index).text;
    boolean isLast = index == branches.size() - 1;
    return () ->
        BranchMarkers.appendIndex(
            isLast ? text.get() : BranchMarkers.appendContinuation(text.get(), names), index);
  }

  private static Branch parseBranch(Supplier<String> text, Session session) {
    ParseContext context = session.createContext(text.get());
    Statement statement =
        new StatementBuilder(context, session).buildStatement(StatementParser.parseTree(context));
    return new Branch(
        text,
        String.valueOf(statement.target()),
        RowScopes.findWriteScope(statement, /* timeZone= */ ""),
        statement.listInputs(),
        RowScopes.findReadScopes(statement, /* timeZone= */ ""));
  }

  /** The branches that write the same rows keep their order. */
  private static boolean canRunFirst(List<Branch> branches, int index) {
    Branch branch = branches.get(index);
    for (int otherIndex = 0; otherIndex < branches.size(); otherIndex++) {
      Branch other = branches.get(otherIndex);
      if ((otherIndex != index && other.readsRowsOf(branch))
          || (otherIndex < index
              && other.target.equals(branch.target)
              && other.writeScope.mayOverlap(branch.writeScope))) {
        return false;
      }
    }
    return true;
  }

  private static List<Integer> findClauses(String text) {
    List<Token> tokens =
        Lists.filter(new SourceText(text).readTokens(), token -> !SourceText.isComment(token));
    List<Integer> starts = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.get(index).getType() == INSERT
          && Set.of(INTO, OVERWRITE).contains(GrammarExtensions.getType(tokens, index + 1))) {
        starts.add(tokens.get(index).getStartIndex());
      }
    }
    return starts;
  }
}

package io.willow.sql.parser;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.CacheTableContext;

/** Keeps the session that a client resends with each script from growing with repetitions. */
public final class SessionText {
  /** Group 1 is equal in two statements if the later one overrides the earlier one. */
  private static final Pattern ASSIGNMENT =
      Pattern.compile("(?is)(SET\\s++[\\w.:-]++(?=\\s*+=)|SET\\s++TIME\\s++ZONE|USE\\s[^(]*+$).*");

  private SessionText() {}

  /**
   * Returns valid session {@code statements} without padding and without those that have no effect.
   */
  public static String compactStatements(String statements, Map<String, String> parameters) {

    Session session = new Session(parameters);
    StringBuilder compacted = new StringBuilder();
    // No statement has depended on these yet.
    SequencedMap<String, String> assignments = new LinkedHashMap<>();
    boolean hasCacheStatement = false;
    for (Script.Part part : Script.splitStatements(statements)) {
      String text = part.text().strip();
      if (text.isEmpty()) {
        continue;
      }
      ParseContext context = session.createContext(text);
      ParserRuleContext tree = StatementParser.parseTree(context);
      new SessionStatements(context, session).tryApplyStatement(tree);
      if (CacheHistory.isStatement(text)) {
        continue;
      }
      hasCacheStatement |= tree instanceof CacheTableContext;
      Matcher assignment = ASSIGNMENT.matcher(text);
      if (assignment.matches() && !text.contains("${") && !ViewColumns.containsSetting(text)) {
        assignments.putLast(assignment.group(1), text + ";");
      } else if (!SessionStatements.isMaintenance(tree)) {
        assignments.values().forEach(compacted::append);
        assignments.clear();
        compacted.append(text).append(';');
      }
    }
    // Even an empty history must override the CACHE TABLE statements before it.
    return compacted
        + String.join("", assignments.values())
        + (hasCacheStatement ? CacheHistory.parseJob(statements).formatStatement() : "");
  }
}

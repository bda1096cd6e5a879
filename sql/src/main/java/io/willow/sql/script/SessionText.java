package io.willow.sql.script;

import io.willow.sql.parser.SessionEffects;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.parser.StatementSplitter;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.Session;
import io.willow.sql.session.ViewColumns;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps the session that a client resends with each script from growing with repetitions. */
public final class SessionText {
  /** Group 1 is equal in two statements if the later one overrides the earlier one. */
  private static final Pattern ASSIGNMENT =
      Pattern.compile("(?is)(SET\\s++[\\w.:-]++(?=\\s*+=)|SET\\s++TIME\\s++ZONE|USE\\s[^(]*+$).*");

  private SessionText() {}

  /**
   * Returns valid session {@code statements} without padding and without those that have no effect.
   */
  public static String compactStatements(
      String statements, Map<String, String> parameters, CachedViews cachedViews) {

    Session session = StatementParser.createSession(parameters);
    StringBuilder compacted = new StringBuilder();
    // No statement has depended on these yet.
    SequencedMap<String, String> assignments = new LinkedHashMap<>();
    boolean hasCacheStatement = false;
    for (StatementSplitter.Part part : StatementSplitter.splitStatements(statements)) {
      String text = part.text().strip();
      if (text.isEmpty()) {
        continue;
      }
      SessionEffects.Kind kind = SessionEffects.applyStatement(text, session);
      if (CachedViews.isStatement(text)) {
        continue;
      }
      hasCacheStatement |= kind == SessionEffects.Kind.CACHES_VIEW;
      Matcher assignment = ASSIGNMENT.matcher(text);
      if (assignment.matches() && !text.contains("${") && !ViewColumns.containsSetting(text)) {
        assignments.putLast(assignment.group(1), text + ";");
      } else if (kind != SessionEffects.Kind.MAINTENANCE) {
        assignments.values().forEach(compacted::append);
        assignments.clear();
        compacted.append(text).append(';');
      }
    }
    // Even an empty value must override the CACHE TABLE statements before it.
    return compacted
        + String.join("", assignments.values())
        + (hasCacheStatement ? cachedViews.formatStatement() : "");
  }
}

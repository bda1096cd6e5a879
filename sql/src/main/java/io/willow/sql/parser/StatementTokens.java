package io.willow.sql.parser;

import io.willow.columnar.WillowException;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.ViewColumns;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;

/** Compares statements regardless of their layout. */
public final class StatementTokens {
  private static final Pattern SETTING = Pattern.compile("(?i)SET\\s++[^\\s=]++\\s*+=");

  private StatementTokens() {}

  /**
   * Returns a text that is equal for scripts that differ only in comments, final semicolons and
   * whitespace between tokens. Its hashes are stored, so it must not change.
   */
  public static String normalizeScript(String script) {
    StringBuilder normalized = new StringBuilder();
    try {
      for (StatementSplitter.Part part :
          StatementSplitter.splitStatements(removeGeneratedSettings(script))) {
        for (Token token : SqlLexer.readTokens(part.text())) {
          if (!SqlLexer.isComment(token)) {
            normalized
                .append(part.text(), token.getStartIndex(), token.getStopIndex() + 1)
                .append(' ');
          }
        }
        // The value of a setting is text, in which whitespace counts.
        Matcher setting = SETTING.matcher(part.text());
        if (setting.lookingAt()) {
          normalized.append(part.text().substring(setting.end()).strip());
        }
        normalized.append(';');
      }
    } catch (WillowException invalid) {
      return script;
    }
    return normalized.toString();
  }

  /** Removes the SET statements that are no part of a statement's identity. */
  public static String removeGeneratedSettings(String sql) {
    return CachedViews.removeStatements(ViewColumns.removeReplacements(sql));
  }
}

package io.willow.sql.parser;

import java.util.Locale;

/**
 * A lexical unit. {@code text} has no quotes or escapes; {@code offset} locates it in the source.
 */
public record Token(Kind kind, String text, int offset) {
  public enum Kind {
    WORD,
    BACKQUOTED,
    DOUBLE_QUOTED,
    STRING,
    NUMBER,
    SYMBOL,
    END
  }

  /** Returns the upper-case text of an unquoted word or a symbol, and else the empty string. */
  String getKeyword() {
    return kind == Kind.WORD || kind == Kind.SYMBOL ? text.toUpperCase(Locale.ROOT) : "";
  }

  boolean isAnyOf(String... keywords) {
    for (String keyword : keywords) {
      if (text.equalsIgnoreCase(keyword)) {
        return kind == Kind.WORD || kind == Kind.SYMBOL;
      }
    }
    return false;
  }

  public static String quoteName(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  boolean isName() {
    return kind == Kind.WORD || kind == Kind.BACKQUOTED || kind == Kind.DOUBLE_QUOTED;
  }
}

package io.willow.sql.migration;

import io.willow.sql.session.SessionSettings;
import java.util.Map;
import java.util.TreeMap;

/**
 * The rules under which a text was stored, oldest first. Each has the differences of the later
 * ones.
 */
enum Semantics {
  /** Version 0.1, which is formats 1 to 3. */
  VERSION_1,
  /** A view of version 0.1 that formats 4 to 6 have read, with only its syntax and names. */
  VERSION_1_SYNTAX,
  /** Formats 4 to 6. */
  VERSION_2,
  /** Format 7, whose queries have the current rules. */
  VERSION_3,
  CURRENT;

  static Semantics findForJob(int semanticsVersion) {
    return switch (semanticsVersion) {
      case 1 -> VERSION_1;
      case 2 -> VERSION_2;
      case 3 -> VERSION_3;
      default -> CURRENT;
    };
  }

  /** Up to format 7, views had no version, but their text starts with settings that tell it. */
  static Semantics findForView(String sql, int semanticsVersion) {
    if (semanticsVersion > 3) {
      return CURRENT;
    }
    if (sql.contains("SET willow.firstReleaseView=false;")) {
      return sql.contains("SET willow.earlierRelease=false;") ? VERSION_3 : VERSION_2;
    }
    return sql.contains("SET willow.firstReleaseRules=false;") ? VERSION_1_SYNTAX : VERSION_1;
  }

  boolean isAtMost(Semantics other) {
    return compareTo(other) <= 0;
  }

  /** Returns the settings that give the rules of these semantics which no rewrite can. */
  Map<String, String> listSettings() {
    Map<String, String> settings = new TreeMap<>();
    if (isAtMost(VERSION_2)) {
      settings.put(SessionSettings.KEEPS_OWN_SETTINGS, "true");
      settings.put(SessionSettings.LEGACY_TEXT, "true");
    }
    if (this == VERSION_1) {
      settings.put(SessionSettings.TOTAL_OF_NO_ROWS, "true");
    }
    return settings;
  }
}

package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the statements that start no job: they change the session, or Willow does not need them.
 */
record SessionParser(TokenStream tokens, Session session) {

  /** Attached files are listed by each job, and statistics come from their footers. */
  private static final Pattern MAINTENANCE =
      Pattern.compile(
          "(ANALYZE|REFRESH|MSCK|REPAIR|UNCACHE|CLEAR CACHE|COMMENT ON|CREATE"
              + " (DATABASE|SCHEMA|NAMESPACE)|ALTER TABLE .* (ADD (IF NOT EXISTS )?PARTITION(?!.*"
              + " LOCATION )|RECOVER PARTITIONS|(UN)?SET TBLPROPERTIES)) ");

  private static final Pattern DEFINITION =
      Pattern.compile("(SET|USE|CACHE|CREATE (OR REPLACE )?(GLOBAL )?TEMP(ORARY)? VIEW) ");
  private static final Pattern DEFINED_NAME =
      Pattern.compile(
          "(?i)(?:CREATE[\\w\\s]{1,99}?\\sVIEW|CACHE\\s++(?:LAZY\\s++)?TABLE)\\s++([^\\s(]++)\\s*+\\S");
  private static final Pattern DROPPED_NAME =
      Pattern.compile("(?i)DROP\\s++(?:VIEW|TABLE)\\s++(?:IF\\s++EXISTS\\s++)?(\\S++)");
  private static final int MAX_PREFIX_TOKENS = 256;

  /**
   * {@code temporaryViews} are the names that a DROP removes from the session and not the catalog.
   */
  static boolean isSessionStatement(TokenStream tokens, Set<String> temporaryViews) {
    return isMaintenance(tokens)
        || startsWith(tokens, DEFINITION)
        || findName(tokens, DROPPED_NAME).filter(temporaryViews::contains).isPresent();
  }

  /** Applies a session statement, whose variables need not be substituted, to a set of names. */
  static void trackTemporaryViews(TokenStream tokens, Set<String> temporaryViews) {
    findName(tokens, DEFINED_NAME).ifPresent(temporaryViews::add);
    findName(tokens, DROPPED_NAME).ifPresent(temporaryViews::remove);
  }

  private static Optional<String> findName(TokenStream tokens, Pattern statement) {
    Matcher matcher = statement.matcher(tokens.getRemainingText());
    return matcher.lookingAt()
        ? Optional.of(matcher.group(1).replace("`", "").toLowerCase(Locale.ROOT))
        : Optional.empty();
  }

  static boolean isMaintenance(TokenStream tokens) {
    return startsWith(tokens, MAINTENANCE);
  }

  private static boolean startsWith(TokenStream tokens, Pattern keywords) {
    StringBuilder prefix = new StringBuilder();
    for (int distance = 0; distance < MAX_PREFIX_TOKENS; distance++) {
      prefix.append(tokens.peekToken(distance).getKeyword()).append(' ');
    }
    return keywords.matcher(prefix).lookingAt();
  }

  void applyStatement() {
    if (isMaintenance(tokens)) {
      return;
    }
    Optional<String> droppedName = findName(tokens, DROPPED_NAME);
    if (droppedName.isPresent()) {
      session.getTableScope().temporaryViews().remove(droppedName.get());
      return;
    }
    if (tokens.acceptKeywords("SET")) {
      readSetting();
      return;
    }
    if (tokens.acceptKeywords("USE")) {
      if (tokens.peekToken(1).isName()
          && tokens.peekToken(0).isAnyOf("DATABASE", "SCHEMA", "NAMESPACE")) {
        tokens.readToken();
      }
      session.useDatabase(TableScope.joinName(tokens.readQualifiedName()));
    } else if (tokens.acceptKeywords("CACHE")) {
      readCache();
    } else {
      readTemporaryView();
    }
    tokens.expectEnd();
  }

  private void readSetting() {
    Token first = tokens.peekToken(0);
    String[] parts =
        tokens.acceptKeywords("TIME", "ZONE")
            ? new String[] {"spark.sql.session.timeZone", tokens.readToken().text()}
            : tokens.getRemainingText().strip().split("\\s*=\\s*", 2);
    if (parts.length < 2 || !parts[0].matches("\\S+")) {
      throw tokens.createSyntaxError("name=value");
    }
    if (!Session.supportsSetting(parts[0], parts[1])) {
      throw tokens.createError(
          ErrorCode.UNSUPPORTED,
          first,
          "The setting %s=%s changes results, and is not supported".formatted(parts[0], parts[1]));
    }
    session.setVariable(parts[0], parts[1]);
  }

  private void readCache() {
    tokens.acceptKeywords("LAZY");
    tokens.expectKeyword("TABLE");
    Token nameToken = tokens.peekToken(0);
    String name = TableScope.joinName(tokens.readQualifiedName());
    if (tokens.acceptKeywords("OPTIONS")) {
      tokens.skipParentheses();
    }
    if (!tokens.isAtEnd()) {
      tokens.acceptKeywords("AS");
      defineView(name, session.parseQuery(tokens));
    }
    if (session.getTableScope().temporaryViews().get(name) instanceof ParsedQuery query
        && query.isNondeterministic()) {
      throw tokens.createError(
          ErrorCode.UNSUPPORTED,
          nameToken,
          "CACHE TABLE with uuid(), or rand() or TABLESAMPLE without a seed, is not supported: each"
              + " statement would get different values. Use CREATE TABLE AS");
    }
  }

  private void readTemporaryView() {
    String prefix = "";
    while (!tokens.acceptKeywords("VIEW")) {
      prefix = tokens.readToken().isAnyOf("GLOBAL") ? "global_temp." : prefix;
    }
    String name = prefix + TableScope.joinName(List.of(tokens.readName()));
    CreateParser parser = new CreateParser(tokens, session);
    TokenStream query =
        tokens.peekToken(0).isAnyOf("USING") ? parser.readPathQuery() : parser.readViewQuery();
    defineView(name, session.parseQuery(query));
  }

  private void defineView(String name, ParsedQuery query) {
    session.getTableScope().temporaryViews().put(name, query);
  }
}

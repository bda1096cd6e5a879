package io.willow.sql.migration;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.TableSpec;
import io.willow.sql.PlanningContext;
import io.willow.sql.analysis.StatementAnalyzer;
import io.willow.sql.binder.ExpressionTypes;
import io.willow.sql.parser.ParsedStatement;
import io.willow.sql.parser.SessionEffects;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.RelationNode.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Rewrites the statements of one view or job of semantics version 1 or 2, in passes over their
 * text. The rules that need no types come first, since the text may not bind without them.
 */
final class ScriptMigration {
  /** May also match other text, which only costs a harmless rewrite. */
  private static final Pattern IN_SUBQUERY =
      Pattern.compile("(?i)\\b(IN|ANY|SOME|ALL)\\s*+\\([\\s(]*+(SELECT|WITH|TABLE|FROM|VALUES)\\b");

  private static final Pattern SETTING =
      Pattern.compile("(?is)(RE)?SET\\b(?!\\s++VAR(IABLE)?\\s).*");

  private static final String PARTITIONS_OPTION = "first-release-partitions";

  private final Semantics semantics;
  private final Map<String, String> parameters;
  private final List<String> statements = new ArrayList<>();
  private final Map<String, String> stringsByName = new HashMap<>();

  /** Substitutes the variables of {@code texts}, and rewrites their syntax. */
  ScriptMigration(List<String> texts, Semantics semantics, Map<String, String> parameters) {
    this.semantics = semantics;
    this.parameters = parameters;
    Session session = StatementParser.createSession(parameters);
    for (String text : texts) {
      String statement = text;
      if (!SETTING.matcher(text).matches()) {
        statement = SessionEffects.substituteVariables(text, session);
        if (semantics.isAtMost(Semantics.VERSION_1_SYNTAX)) {
          statement =
              Version1Tokens.rewriteStatement(statement, session.resolveSettings(), stringsByName);
        }
      }
      SessionEffects.tryApplyStatement(statement, session);
      statements.add(statement.strip());
    }
  }

  String formatText() {
    return String.join(";\n", statements);
  }

  ParsedStatement parseText() {
    return StatementParser.parseStatement(formatText(), parameters);
  }

  /** Inserts a session statement before the last statement. */
  void addSetting(String name, String value) {
    statements.add(statements.size() - 1, "SET " + name + "=" + value);
  }

  /** {@code binder} binds all expressions of a statement, and throws if it is invalid. */
  void rewriteQueries(PlanningContext context, Consumer<ParsedStatement> binder) {
    boolean isVersion1 = semantics == Semantics.VERSION_1;
    ParsedStatement original = parseText();
    applyPass(original, editor -> new Version2Rules(editor).rejectOutputNames());
    if (semantics.isAtMost(Semantics.VERSION_1_SYNTAX)) {
      applyPass(original, editor -> new Version1Rules(editor).addAliases());
    } else {
      ExpressionTypes names = ExpressionTypes.recordTypes(() -> binder.accept(original));
      applyPass(original, editor -> new Version2Rules(editor).addAliases(names));
    }
    if (isVersion1) {
      rewritePaths(context);
      applyPass(parseText(), editor -> new Version1Rules(editor).rewriteValues());
      while (applyPass(parseText(), editor -> new Version1Rules(editor).rewriteInFlags())) {
        // Each pass rewrites one subquery of each statement.
      }
    }
    applyPass(parseText(), editor -> new Version2Rules(editor).rewriteValues());
    if (mayReadInFlag(context)) {
      applyPass(parseText(), editor -> new Version2Rules(editor).hideNegatedFlags());
    }
    while (true) {
      ParsedStatement parsed = parseText();
      // A binding that fails has typed the expression whose rewrite lets the next one get further.
      ExpressionTypes types = ExpressionTypes.recordTypes(() -> binder.accept(parsed));
      if (!applyPass(parsed, editor -> rewriteTypedValues(editor, types))) {
        if (types.getFailure() instanceof WillowException failure) {
          throw failure;
        }
        applyPass(parsed, editor -> applyFinalRules(editor, types, context));
        return;
      }
    }
  }

  private void rewriteTypedValues(QueryEditor editor, ExpressionTypes types) {
    new Version1Rules(editor).restoreString(types, stringsByName);
    if (!editor.hasEdits() && semantics == Semantics.VERSION_1) {
      new Version1Rules(editor).rewriteTypedValues(types);
    }
    if (!editor.hasEdits()) {
      new Version2Rules(editor).rewriteTypedValues(types);
    }
  }

  private void applyFinalRules(QueryEditor editor, ExpressionTypes types, PlanningContext context) {
    FromClauses clauses = new FromClauses(editor, context);
    new Version2Rules(editor).rejectSeeds(clauses);
    Version2GroupingKeys.rewriteKeys(editor, clauses, types);
    if (semantics == Semantics.VERSION_1) {
      new Version1Rules(editor).rejectTypedValues(types);
      new Version1Rules(editor).rejectInputs(clauses);
    }
  }

  private boolean mayReadInFlag(PlanningContext context) {
    ParsedStatement parsed = parseText();
    return IN_SUBQUERY.matcher(formatText()).find()
        || SqlMigration.streamViewTexts(
                StatementAnalyzer.listInputs(parsed.statement(), parsed.session()), context)
            .anyMatch(text -> IN_SUBQUERY.matcher(text).find());
  }

  /** Returns whether {@code rule} has changed any statement. */
  private boolean applyPass(ParsedStatement parsed, Consumer<QueryEditor> rule) {
    Map<String, String> replacements = new HashMap<>();
    for (ParsedQuery query : listQueries(parsed)) {
      QueryEditor editor = new QueryEditor(query);
      rule.accept(editor);
      if (editor.hasEdits()) {
        String text = query.getText().strip();
        // A statement has several queries only if it defines several variables.
        QueryEditor.rejectIf(
            !statements.contains(text) || replacements.put(text, editor.applyEdits()) != null,
            "a statement with several variables");
      }
    }
    statements.replaceAll(statement -> replacements.getOrDefault(statement, statement));
    return !replacements.isEmpty();
  }

  private static List<ParsedQuery> listQueries(ParsedStatement parsed) {
    Session session = parsed.session();
    List<ParsedQuery> queries = new ArrayList<>(session.getTableScope().temporaryViews().values());
    session
        .getSettings()
        .definitions()
        .values()
        .forEach(definition -> queries.add(definition.source()));
    Stream.ofNullable(parsed.statement().findExpressionRoot())
        .map(session::wrapQuery)
        .forEach(queries::add);
    return queries;
  }

  /**
   * Version 0.1 read the plain subdirectories of a path, and kept a partition value such as 007 as
   * text. Only a temporary view can give a path those options.
   */
  private void rewritePaths(PlanningContext context) {
    List<String> views = new ArrayList<>();
    applyPass(
        parseText(),
        editor -> {
          for (TableName table : editor.listNodes(TableName.class)) {
            if (TableScope.findFiles(table.parts()) instanceof TableSpec files) {
              String name = "`$path" + views.size() + "`";
              views.add(
                  "CREATE TEMPORARY VIEW %s USING %s OPTIONS (path '%s', '%s' 'true', recursiveFileLookup '%s')"
                      .formatted(
                          name,
                          files.format(),
                          requireNonNull(files.location()).replaceAll("['\\\\$]", "\\\\$0"),
                          PARTITIONS_OPTION,
                          !hasPartitions(files, context)));
              editor.replaceNode(table, name);
            }
          }
        });
    statements.addAll(0, views);
  }

  private static boolean hasPartitions(TableSpec files, PlanningContext context) {
    try {
      TableSpec spec =
          new TableSpec(
              files.schema(),
              List.of(),
              files.format(),
              files.location(),
              Map.of(PARTITIONS_OPTION, "true"),
              false);
      return !context.getMetadata(context.findFiles(spec)).partitionFields().isEmpty();
    } catch (WillowException e) {
      if (e.code() != ErrorCode.FILE_NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }
}

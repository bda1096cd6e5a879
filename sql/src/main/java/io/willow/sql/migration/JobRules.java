package io.willow.sql.migration;

import static io.willow.sql.migration.QueryEditor.rejectIf;

import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.parser.ParsedStatement;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.Definition;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Session;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The rules of earlier semantics versions for whole statements, which only jobs have. */
record JobRules(ParsedStatement parsed, PlanningContext context) {
  private static final Pattern VOLATILE_VALUE =
      Pattern.compile(
          "(?i)\\b(now|current_(date|timestamp)|curdate|localtimestamp|today|yesterday|tomorrow|unix_timestamp\\s*\\(\\s*\\)|uuid|rand(n|om|str)?|uniform|shuffle|tablesample)(?!\\w)");

  /** Version 0.1 ignored formats and constraints. */
  void rejectVersion1Clauses() {
    if (parsed.statement() instanceof Statement.CreateTable create) {
      rejectIf(create.spec().location() != null, "LOCATION");
      rejectIf(
          !create.spec().format().matches("|parquet")
              || create.spec().properties().keySet().stream()
                  .anyMatch(
                      key ->
                          key.startsWith(ColumnRules.PROPERTY_PREFIX)
                              && !key.toLowerCase(Locale.ROOT).contains("comment")),
          "a table format, a length, a default or NOT NULL");
    }
  }

  /** Takes the plan of the statement under the current rules. */
  void rejectVersion2Writes(PlannedStatement planned) {
    if (planned instanceof PlannedStatement.CreateTable create
        && parsed.statement().query() != null) {
      rejectIf(
          create.spec().schema().names().stream()
              .map(ColumnRules.Key.DEFAULT::formatProperty)
              .anyMatch(create.spec().properties()::containsKey),
          "CREATE TABLE AS over a column with a DEFAULT");
    }
    // Struct fields were matched by name.
    if (parsed.statement() instanceof Statement.Insert insert) {
      Schema schema = context.getMetadata(insert.target()).schema();
      rejectIf(
          insert.columns().stream()
              .map(schema::indexOf)
              .anyMatch(
                  index ->
                      index >= 0
                          && schema
                              .field(index)
                              .type()
                              .containsType(type -> type.kind() == TypeKind.STRUCT)),
          "INSERT with a column list that has a struct");
    }
  }

  /** An overwrite with a constant for each partition field emptied it in either mode. */
  boolean needsStaticOverwrite() {
    return parsed.statement() instanceof Statement.Insert insert
        && insert.overwrite()
        && parsed
            .session()
            .getSettings()
            .findValue(SessionSettings.OVERWRITE_MODE)
            .filter("dynamic"::equalsIgnoreCase)
            .isPresent()
        && insert.partitionConstants().size()
            == context.getMetadata(insert.target()).partitionFields().size();
  }

  /**
   * A cached view had no stored rows, and still has none in such a job. Its time and random values
   * were those of an earlier job, which no longer passes them on.
   */
  void rejectCachedClocks() {
    Session session = parsed.session();
    for (CachedViews.Entry cache : session.getCachedViews().entries()) {
      Set<String> inputs =
          session
              .wrapQuery(
                  QueryNode.Select.createAll(
                      new RelationNode.TableName(new Span(0, 0), cache.listNameParts())))
              .listCacheInputs(true);
      Stream<String> temporaryTexts =
          Stream.concat(
                  session.getTableScope().temporaryViews().entrySet().stream()
                      .filter(
                          view -> inputs.contains(CachedViews.formatTemporaryName(view.getKey())))
                      .map(Map.Entry::getValue),
                  session.getSettings().definitions().values().stream().map(Definition::source))
              .map(ParsedQuery::getText);
      rejectIf(
          Stream.concat(temporaryTexts, SqlMigration.streamViewTexts(List.copyOf(inputs), context))
              .anyMatch(text -> VOLATILE_VALUE.matcher(text).find()),
          "CACHE TABLE with the current time or a random value");
    }
  }
}

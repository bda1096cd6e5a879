package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.spi.PartitionField;
import io.willow.spi.TableChange;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser;
import org.jspecify.annotations.Nullable;

/** Reads the clauses of ALTER TABLE that Iceberg adds to Spark's grammar. */
record IcebergClauses(ParseContext context, ParserRuleContext statement) {
  // These match the clause's tokens, separated by single spaces.
  private static final String NAME = "(?<name>\\w+|`[^`]+`)";
  private static final String DURATION = "\\d{1,9} (?:days|hours|minutes)";
  private static final Pattern START =
      Pattern.compile(
          "(?i)(add|drop|replace) partition field .*|(create|create or replace|replace|drop) (tag|branch) .*");
  private static final Pattern PARTITION_FIELD =
      Pattern.compile(
          "(?i)(?:drop partition field (?<dropped>.+)|(?:add partition field|replace partition field (?<replaced>.+?) with) (?<added>.+?)(?: as "
              + NAME
              + ")?)");
  private static final Pattern REFERENCE =
      Pattern.compile(
          ("(?i)(?<verb>create|create or replace|replace|drop) (?<kind>tag|branch) (?<guard>if (?:not )?exists )?%s"
                  + "(?: as of version (?<version>\\d{1,19}))?(?: retain (?<age>%s))?")
              .formatted(NAME, DURATION));

  /** Returns whether {@code tokens}, which follow the name of a table, start such a clause. */
  static boolean isClause(List<Token> tokens) {
    return START.matcher(joinTokens(tokens.subList(0, Math.min(5, tokens.size())))).matches();
  }

  private static String joinTokens(List<Token> tokens) {
    return tokens.stream().map(Token::getText).collect(Collectors.joining(" "));
  }

  TableChange readChange(List<Token> tokens) {
    String text = joinTokens(tokens);
    Matcher field = PARTITION_FIELD.matcher(text);
    if (field.matches()) {
      return new TableChange.AlterPartitioning(
          parseField(field.group("added")),
          parseField(field.group(field.group("dropped") == null ? "replaced" : "dropped")),
          field.group("name") == null ? null : field.group("name").replace("`", ""));
    }
    Matcher reference = REFERENCE.matcher(text);
    if (!reference.matches()) {
      throw context.createError(
          ErrorCode.SYNTAX_ERROR, statement, "Invalid or unsupported clause: " + text);
    }
    String verb = reference.group("verb").toLowerCase(Locale.ROOT);
    String name = reference.group("name").replace("`", "");
    boolean isBranch = reference.group("kind").equalsIgnoreCase("branch");
    boolean hasGuard = reference.group("guard") != null;
    if (verb.equals("drop")) {
      return new TableChange.DropReference(name, isBranch, hasGuard);
    }
    String version = reference.group("version");
    return new TableChange.SetReference(
        name,
        isBranch,
        verb.contains("create"),
        verb.contains("replace"),
        hasGuard,
        version,
        parseDuration(reference.group("age")));
  }

  private @Nullable PartitionField parseField(@Nullable String text) {
    if (text == null) {
      return null;
    }
    ParseContext nested = new ParseContext(text, context.settings, context.parameters);
    return TableClauses.readTransform(nested, nested.parseText(SqlBaseParser::transform));
  }

  private static @Nullable Duration parseDuration(@Nullable String text) {
    if (text == null) {
      return null;
    }
    String[] parts = text.toUpperCase(Locale.ROOT).split(" ", 2);
    return Duration.of(Long.parseLong(parts[0]), ChronoUnit.valueOf(parts[1]));
  }
}

package io.willow.sql.script;

import io.willow.columnar.WillowException;
import io.willow.sql.parser.SessionEffects;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.parser.StatementSplitter;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import io.willow.sql.session.Variables;
import io.willow.sql.syntax.SourceText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds what an invalid script was meant to write, so that the readers of that can be skipped. */
public final class ScriptTargets {
  /** Stands in a name for the value of a variable that has none. */
  private static final String UNKNOWN = "__unknown__";

  private static final int MAX_STATEMENT_COUNT = 10_000;
  private static final String NAME =
      "\\s+(?:table\\s+)?(?:if\\s+(?:not\\s+)?exists\\s+)?((?:`[^`]*+`|[\\p{L}\\w.\"])++)";
  private static final Pattern FIRST_TARGET =
      Pattern.compile("(?i)\\b(?:table|view|into|overwrite|update|delete\\s+from)" + NAME);
  private static final Pattern FURTHER_TARGET =
      Pattern.compile("(?i)\\b(?:insert\\s+(?:into|overwrite)|rename\\s+to)" + NAME);
  private static final Pattern NAME_PART = Pattern.compile("`[^`]*+`|[^.`]++");
  private static final Pattern LOCATION =
      Pattern.compile("(?i)\\b(?:location|directory)\\s+['\"]([^'\"]++)");
  private static final Pattern COMMENT =
      Pattern.compile("--.*|/\\*(?:[^*/]++|\\*(?!/)|/(?!\\*))*+\\*/");
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{[^\\s{}]++}");

  /** A resolved name, and the locations that its statement mentions. */
  public record Target(String name, List<String> locations) {
    /** Returns the candidates that this target may be. */
    public List<String> selectNames(Set<String> candidates) {
      if (!name.contains(UNKNOWN)) {
        return candidates.contains(name) ? List.of(name) : List.of();
      }
      String prefix = name.substring(0, name.indexOf(UNKNOWN));
      String suffix = name.substring(name.lastIndexOf(UNKNOWN) + UNKNOWN.length());
      // The dot makes an unknown database match the default one too.
      return candidates.stream()
          .filter(other -> other.startsWith(prefix) && ("." + other).endsWith(suffix))
          .toList();
    }
  }

  private ScriptTargets() {}

  public static List<Target> inferTargets(String script, Map<String, String> parameters) {
    Session session = StatementParser.createSession(parameters);
    List<Target> targets = new ArrayList<>();
    for (String statement : splitLeniently(script)) {
      String text = substituteVariables(statement, session);
      if (!SessionEffects.tryApplyStatement(text, session)) {
        addTargets(text, session.getTableScope(), targets);
      }
    }
    return targets;
  }

  private static List<String> splitLeniently(String script) {
    if (script.contains(";")) {
      try {
        return StatementSplitter.splitStatements(script).stream()
            .map(StatementSplitter.Part::text)
            .toList();
      } catch (WillowException invalid) {
        // An unclosed quote or comment hides the statements after it from the lexer.
      }
    }
    return List.of(COMMENT.matcher(script).replaceAll(" ").split(";", MAX_STATEMENT_COUNT));
  }

  private static String substituteVariables(String text, Session session) {
    StringBuilder result = new StringBuilder();
    Matcher variable = VARIABLE.matcher(text);
    while (result.length() <= SourceText.MAX_CHARACTERS && variable.find()) {
      String value;
      try {
        Variables variables = session.getVariables();
        value = variables.insertParameters(variables.expandReferences(variable.group()));
      } catch (WillowException missing) {
        value = UNKNOWN;
      }
      variable.appendReplacement(result, Matcher.quoteReplacement(value));
    }
    return variable.appendTail(result).toString();
  }

  private static void addTargets(String text, TableScope scope, List<Target> targets) {
    List<String> locations = LOCATION.matcher(text).results().map(match -> match.group(1)).toList();
    Matcher matcher = FIRST_TARGET.matcher(text);
    while (targets.size() < MAX_STATEMENT_COUNT && matcher.find()) {
      List<String> parts =
          NAME_PART
              .matcher(matcher.group(1))
              .results()
              .map(part -> part.group().replaceAll("[`\"]", ""))
              .toList();
      if (!parts.isEmpty()) {
        targets.add(new Target(scope.resolveName(parts), locations));
      }
      matcher.usePattern(FURTHER_TARGET);
    }
  }
}

package io.willow.sql.binder;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Formats a call as Spark does in a generated column name, by the templates of function-names.txt.
 */
final class CallNames {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$(NAME|[\\d*])");
  private static final List<Template> TEMPLATES =
      Resources.readText("function-names.txt")
          .lines()
          .filter(line -> line.contains(" => "))
          .map(line -> line.split(" => ", 2))
          .map(parts -> new Template(Pattern.compile(parts[0]), parts[1]))
          .toList();

  private record Template(Pattern overloads, String text) {}

  private CallNames() {}

  static String formatCall(String name, List<String> arguments) {
    String overload = name + "/" + arguments.size();
    String template =
        TEMPLATES.stream()
            .filter(candidate -> candidate.overloads.matcher(overload).matches())
            .map(Template::text)
            .findFirst()
            .orElse("$0($*)");
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    switch (match.group(1)) {
                      case "0" -> name;
                      case "NAME" -> name.toUpperCase(Locale.ROOT);
                      case "*" -> String.join(", ", arguments);
                      case String position -> arguments.get(Integer.parseInt(position) - 1);
                    }));
  }
}

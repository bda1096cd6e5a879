package io.willow.tests.random;

import static java.util.stream.Collectors.joining;

import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Generates expressions, and the table that they read, from spark-grammar.txt. */
final class SparkGrammar {
  static final int ROW_COUNT = 240;

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(=?)([a-z]+)}");

  /** The types of {@code {u}}. Maps are left out, because Spark cannot compare them. */
  private static final List<String> ORDERED_TYPES =
      List.of(
          "boolean",
          "integer",
          "decimal",
          "double",
          "string",
          "date",
          "timestamp",
          "ntz",
          "daytime",
          "yearmonth",
          "integers",
          "strings",
          "struct");

  /** An expression and its direct operands. */
  record Term(String sql, List<Term> operands) {}

  private record SampleColumn(String name, String type, List<String> constants) {}

  private final Map<String, List<String>> templatesByType = new HashMap<>();
  private final List<SampleColumn> columns = new ArrayList<>();

  /** Has each type once per template, so that all templates are drawn equally often. */
  private final List<String> resultTypes = new ArrayList<>();

  SparkGrammar() throws IOException {
    String type = "";
    for (String line :
        Files.readAllLines(
            TestCluster.HOME.resolve("tests/src/test/resources/spark-grammar.txt"))) {
      if (line.matches("\\[\\w+]")) {
        type = line.substring(1, line.length() - 1);
        templatesByType.put(type, new ArrayList<>());
      } else if (line.startsWith("values ")) {
        columns.add(
            new SampleColumn(
                type + columns.size(),
                type,
                List.of(line.substring("values ".length()).split(" ; ", -1))));
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        templatesByType.get(type).add(line);
        resultTypes.add(type);
      }
    }
    resultTypes.removeIf(name -> Set.of("generic", "aggregate", "calendar").contains(name));
  }

  /** Returns a query with a unique {@code id} and random values in the other columns. */
  String generateSamples(Choices choices) {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(
            id ->
                columns.stream()
                    .map(
                        column ->
                            choices.nextBoolean(6) ? "NULL" : choices.pickOne(column.constants()))
                    .collect(joining(", ", "(" + id + ", ", ")")))
        .collect(
            joining(
                ", ",
                "SELECT * FROM VALUES ",
                columns.stream().map(SampleColumn::name).collect(joining(", ", " t(id, ", ")"))));
  }

  Term generateScalar(Choices choices) {
    return expand(
        choices, choices.pickOne(resultTypes), choices.pickOne(List.of(0, 0, 1, 2)), false);
  }

  Term generateAggregate(Choices choices) {
    return expand(choices, "aggregate", choices.nextInt(0, 1), false);
  }

  private Term generate(Choices choices, String type, int depth, boolean isConstant) {
    List<SampleColumn> candidates =
        columns.stream().filter(column -> column.type().equals(type)).toList();
    if (candidates.isEmpty()) {
      // Such a type cannot be stored, or is a union of other types.
      String member = choices.pickOne(templatesByType.get(type));
      return member.startsWith("{")
          ? generate(choices, member.substring(1, member.length() - 1), depth, isConstant)
          : expand(choices, type, 0, false);
    }
    if (depth > 0 && !templatesByType.get(type).isEmpty() && choices.nextBoolean(55)) {
      return expand(choices, type, depth - 1, choices.nextBoolean(10));
    }
    SampleColumn column = choices.pickOne(candidates);
    return new Term(
        isConstant || choices.nextBoolean(20) ? choices.pickOne(column.constants()) : column.name(),
        List.of());
  }

  private Term expand(Choices choices, String type, int depth, boolean isGeneric) {
    String operandType = choices.pickOne(ORDERED_TYPES);
    List<Term> operands = new ArrayList<>();
    String sql =
        PLACEHOLDER
            .matcher(choices.pickOne(templatesByType.get(isGeneric ? "generic" : type)))
            .replaceAll(
                match -> {
                  String name =
                      switch (match.group(2)) {
                        case "t" -> type;
                        case "u" -> operandType;
                        default -> match.group(2);
                      };
                  boolean isConstant = !match.group(1).isEmpty();
                  operands.add(generate(choices, name, isConstant ? 0 : depth, isConstant));
                  return Matcher.quoteReplacement(operands.getLast().sql());
                });
    return new Term(sql, operands);
  }
}

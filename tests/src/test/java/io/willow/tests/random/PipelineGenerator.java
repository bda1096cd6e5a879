package io.willow.tests.random;

import java.util.ArrayList;
import java.util.List;

/**
 * Stacks operators over the table {@code facts}. Every step has the columns k, g, v and id, which
 * are never NULL, so any step can read any other.
 */
final class PipelineGenerator {
  static final List<String> COLUMNS = List.of("k", "g", "v", "id");

  private final Choices choices;
  private final boolean hasTies;

  /** Without {@code hasTies}, the same pipeline sorts by all columns, so it has only one result. */
  PipelineGenerator(long seed, boolean hasTies) {
    this.choices = new Choices(seed);
    this.hasTies = hasTies;
  }

  /** Returns a WITH clause whose last item is {@code result}. */
  String generateDefinitions() {
    List<String> items = new ArrayList<>();
    String input = "facts";
    for (int remaining = choices.nextInt(1, 3); remaining > 0; remaining--) {
      String name = remaining == 1 ? "result" : "step" + remaining;
      items.add(name + " (k, g, v, id) AS (" + generateStep().replace("#", input) + ")");
      input = name;
    }
    return "WITH " + String.join(", ", items) + " ";
  }

  /**
   * Like {@link #generateDefinitions}, but {@code nested} has the rows of {@code result} after they
   * passed through nested values.
   */
  String generateNestedDefinitions() {
    return generateDefinitions()
        + ", nested (k, g, v, id) AS ("
        + choices.pickOne(
            "SELECT k, inline(collect_list(struct(g, v, id))) FROM result GROUP BY k",
            "SELECT k, g, a[0], a[1] FROM (SELECT s.k, s.g, explode(arrays) AS a FROM (SELECT struct(k, g) AS s, collect_list(array(v, id)) AS arrays FROM result GROUP BY 1))",
            "SELECT k, m['g'], m['v'], id FROM (SELECT k, id, explode(collect_list(map('g', g, 'v', v))) AS m FROM result GROUP BY k, id)",
            "SELECT a[0], a[1], v, id FROM result JOIN (SELECT DISTINCT array(k, g) AS a FROM result) ON a = array(k, g)",
            "SELECT s.k, s.g, v, id FROM (SELECT max(struct(k, g)) OVER (PARTITION BY array(g, k)) AS s, v, id FROM result)",
            "SELECT k, key, value.v, value.id FROM result, LATERAL (SELECT explode(map(g, struct(v, id))))")
        + ") ";
  }

  /** Returns a query in which # stands for the input. */
  private String generateStep() {
    return switch (choices.nextInt(0, 13)) {
      case 0, 1 ->
          "SELECT k, g, %s, id FROM # WINDOW w AS (%s) QUALIFY %s%s"
              .formatted(
                  choices.nextBoolean(50) ? "v" : generateCall("w"),
                  generateWindow(),
                  choices.pickOne("", "", "v % 3 > 0 AND "),
                  String.join(
                      " AND ",
                      choices.generateList(
                          1,
                          2,
                          () ->
                              choices.pickOne(
                                  "row_number() OVER w <= 3",
                                  "row_number() OVER w > 1",
                                  "rank() OVER w = 1",
                                  "count(*) OVER (PARTITION BY k) > 5"))));
      case 2, 3 ->
          "SELECT k, %s, %s, id FROM # WINDOW w AS (%s), other AS (%s)"
              .formatted(
                  generateCall("w") + choices.pickOne("", " + (SELECT min(g) FROM facts)"),

                  // Two different windows may order identical rows in two ways.
                  generateCall(choices.nextBoolean(50) && hasTies ? "other" : "w"),
                  generateWindow(),
                  generateWindow());
      case 4 -> "SELECT k, row_number() OVER (%s), v, id FROM #".formatted(generateWindow());
      case 5 ->
          "SELECT k, g, %s, id FROM # WINDOW w AS (%s)"
              .formatted(generateCall("w"), generateWindow());
      case 6 ->
          "SELECT k, g, v, id FROM # %s ORDER BY %s LIMIT %d"
              .formatted(
                  choices.pickOne(
                      "",
                      "JOIN (SELECT id * 5 AS low, id * 5 + 3 AS high FROM facts) bands ON id BETWEEN low AND high"),
                  generateOrder(),
                  choices.nextInt(1, 300));
      case 7 ->
          "SELECT k, g, id, id FROM # GROUP BY k, g, id UNION SELECT k, g, id, max(v) FROM # GROUP BY k, g, id";
      case 8 ->
          "SELECT min(a) % 7, count(*), max(a), b FROM (SELECT id AS a, id AS b FROM # GROUP BY id HAVING count(*) > 0 UNION SELECT id, max(v) FROM # GROUP BY id) edges GROUP BY b";
      case 9 ->
          "SELECT k, g, sum(item) + length(string_agg(CAST(item AS STRING), '')), id FROM # o, LATERAL (SELECT v AS item FROM facts i WHERE i.k = o.k ORDER BY %s LIMIT 2) items GROUP BY k, g, id"
              .formatted(generateOrder());
      case 10 ->
          "SELECT k, g, (SELECT count(*) FROM facts i WHERE i.id < o.id AND i.k = 0) + v, id FROM # o";
      case 11 ->
          "SELECT coalesce(a, -1), coalesce(b, -1), count(*) + 1, coalesce(c, 1) FROM (SELECT %1$s, %1$s, v FROM #) repeated (a, b, c) GROUP BY ROLLUP (a, b, c)"
              .formatted(choices.pickOne("1", "k", "g"));
      default ->
          "SELECT * FROM # WHERE %1$s IN (SELECT %1$s FROM # WHERE %2$s %% 2 = 1)"
              .formatted(choices.pickOne(COLUMNS), choices.pickOne(COLUMNS));
    };
  }

  private String generateCall(String window) {
    return choices
        .pickOne(
            "row_number() OVER %2$s",
            "rank() OVER %2$s",
            "ntile(4) OVER %2$s",
            "lag(%s, 1, 0) OVER %s",
            "lead(%s, 2, 0) OVER %s",
            "first_value(%s) OVER %s",
            "max(%s) OVER %s",
            "sum(%s %% 5) OVER (%s ROWS UNBOUNDED PRECEDING)",
            "min(%s) OVER (PARTITION BY g)")
        .formatted(choices.pickOne(COLUMNS), window);
  }

  private String generateWindow() {
    return choices.pickOne("", "PARTITION BY k ", "PARTITION BY k ", "PARTITION BY k, g ")
        + "ORDER BY "
        + generateOrder();
  }

  private String generateOrder() {
    return choices.pickOne("g", "g", "g DESC", "g, v DESC")
        + (hasTies ? "" : ", " + String.join(", ", COLUMNS));
  }
}

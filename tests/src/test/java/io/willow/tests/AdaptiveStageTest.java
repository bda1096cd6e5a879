package io.willow.tests;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Joins whose hot partition is split, or whose build input turns out small, keep their results. */
class AdaptiveStageTest {
  @Test
  void skewedJoinsOfEveryTypeMatchDuckDb() throws Exception {
    try (DuckDbOracle oracle = new DuckDbOracle(TestCluster.getShared())) {
      oracle.createTable(
          "skewed_facts",
          "SELECT CASE WHEN range % 10 < 7 THEN 5 ELSE range END AS id, md5(CAST(range AS VARCHAR))"
              + " AS payload FROM range(3000000)");
      oracle.createTable(
          "skewed_keys",
          "SELECT range * 5 AS id, md5(CAST(-range AS VARCHAR)) AS label FROM range(1500000)");
      for (String keys :
          List.of("skewed_keys", "(SELECT * FROM skewed_keys WHERE NOT id * id > 10000)")) {
        for (String joinType : List.of("INNER", "LEFT", "RIGHT", "FULL")) {
          oracle.assertQueryMatches(
              "SELECT COUNT(*) AS pairs, COUNT(label) AS labels, COUNT(payload) AS payloads,"
                  + " SUM(CASE WHEN payload < label THEN 1 ELSE 0 END) AS ordered FROM skewed_facts"
                  + " f "
                  + joinType
                  + " JOIN "
                  + keys
                  + " k ON f.id = k.id");
        }
        oracle.assertQueryMatches(
            "SELECT COUNT(*) AS matches FROM "
                + keys
                + " k WHERE EXISTS (SELECT 1 FROM skewed_facts f WHERE f.id = k.id AND payload <"
                + " label)");
      }
    }
  }
}

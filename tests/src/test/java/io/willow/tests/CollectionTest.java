package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists, sets and strings of groups of any size, on 256 MB workers. */
class CollectionTest {
  private static final TestCluster CLUSTER = TestCluster.getShared();
  private static final int HOT_ROW_COUNT = 300_000;
  private static final int PADDING_BYTES = 400;

  private static final String GROUPS =
      """
      SELECT k, count(*) AS n, max(x) AS greatest_x, array_agg(x ORDER BY id DESC) AS list, collect_set(x) AS members,
        array_agg(s ORDER BY s) FILTER (WHERE id % 3 = 0) AS strings, string_agg(s, ', ' ORDER BY id) AS text
      FROM collected_rows GROUP BY k""";

  /** Key 0 has 120 MB of values, which no worker of the cluster could hold as one. */
  private static final String HOT_GROUPS =
      """
      (SELECT k, collect_list(s) AS list, collect_set(s) AS members, string_agg(s, ',') AS text FROM hot_rows GROUP BY k)""";

  @AutoClose private static DuckDbOracle oracle;

  @BeforeAll
  static void createTables() throws SQLException {
    oracle = new DuckDbOracle(CLUSTER);
    oracle.createTable(
        "collected_rows",
        """
        SELECT i AS id, CASE WHEN i % 3 = 1 THEN 0 WHEN i % 50 > 0 THEN CAST(hash(i) % 3000 AS INT) END AS k,
          CASE WHEN i % 5 > 0 THEN CAST(hash(i + 1) % 9 AS INT) END AS x,
          CASE WHEN i % 7 > 0 THEN repeat('é', i % 4) || hash(i + 2) % 40 END AS s
        FROM range(15000) AS indexes(i)""");
    oracle.createTable(
        "hot_rows",
        "SELECT CAST(i // %d AS INT) AS k, lpad(CAST(i AS VARCHAR), 7, '0') || repeat('x', %d) AS s FROM range(%d) AS indexes(i)"
            .formatted(HOT_ROW_COUNT, PADDING_BYTES, HOT_ROW_COUNT + 3));
    CLUSTER.queryRows("CREATE TABLE stored_groups AS " + GROUPS);
  }

  @Test
  void collectionsOfSeveralOrdersMatchDuckDb() throws SQLException {
    oracle.assertTableMatches(
        "stored_groups",
        """
        SELECT k, count(*), max(x), coalesce(list(x ORDER BY id DESC) FILTER (x IS NOT NULL), []),
          coalesce(list(DISTINCT x ORDER BY x) FILTER (x IS NOT NULL), []),
          coalesce(list(s ORDER BY s) FILTER (id % 3 = 0 AND s IS NOT NULL), []), string_agg(s, ', ' ORDER BY id)
        FROM collected_rows GROUP BY k""");
  }

  /** A function of a stored collection is not rewritten, so it is the reference. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, size(list), size(members), size(strings), array_min(list), array_max(strings), array_contains(list, 3), array_contains(members, 4L) FROM %s",
        "SELECT k, get(list, 0), get(list, 2), get(list, -1), try_element_at(list, -2), try_element_at(members, 1), try_element_at(members, -1), try_element_at(members, 2), try_element_at(reverse(strings), 1) FROM %s",
        "SELECT k, IF(size(list) > 0, list[size(list) - 1], -1), get(sort_array(list), int(size(list) / 2)), get(list, greatest_x), get(members, k) FROM %s",
        "SELECT k, slice(list, 2, 3), slice(list, -3, 2), slice(members, 1, 2), slice(sort_array(strings, false), 1, 2), slice(list, greatest(size(list) - 1, 1), k), size(slice(list, 2, 1000000)) FROM %s",
        "SELECT k, array_distinct(list), array_distinct(strings), sort_array(array_distinct(list), false), reverse(members), size(array_distinct(list)) FROM %s",
        "SELECT k, n, position, element FROM %s LATERAL VIEW OUTER posexplode(list) t AS position, element",
        "SELECT k, posexplode(members) FROM %s WHERE n > 2",
        "SELECT k, array_contains(list, greatest_x - 1) FROM %s WHERE array_contains(members, k %% 9)",
        "SELECT id, size(list), array_contains(list, x), get(list, x) FROM collected_rows r LEFT JOIN %s g ON r.id = g.k AND size(members) > 1 WHERE id < 4000",
        "SELECT k, id FROM %s JOIN range(3) ON array_contains(members, id)",
        "SELECT k, length(text), octet_length(text), substr(text, 3, 9), left(text, 4) FROM %s"
      })
  void rewrittenFunctionsMatchThoseOfStoredCollections(String query) {
    String order = "SELECT * FROM (" + query + ") ORDER BY ALL";
    assertThat(CLUSTER.queryRows(order.formatted("(" + GROUPS + ")")))
        .isNotEmpty()
        .isEqualTo(CLUSTER.queryRows(order.formatted("stored_groups")));
  }

  @Test
  void anIndexOutOfBoundsStillFails() {
    assertThatThrownBy(() -> CLUSTER.queryRows("SELECT collect_list(id)[3] FROM range(3)"))
        .hasMessageContaining("out of bounds for 3 elements");
  }

  @Test
  void functionsOfACollectionLargerThanAWorkerNeedNoMemory() {
    assertThat(
            CLUSTER.queryRows(
                """
        SELECT size(list), size(members), left(list[250000], 7), left(element_at(sort_array(members, false), 1), 7),
          length(array_join(slice(list, -3, 2), '')), array_contains(list, 'x'), length(text), left(text, 3)
        FROM %s WHERE k = 0"""
                    .formatted(HOT_GROUPS)))
        .containsExactly(
            List.of("300000", "300000", "0250000", "0299999", "814", "false", "122399999", "000"));
    assertThat(
            CLUSTER.queryRows(
                "SELECT count(*), max(position) FROM %s LATERAL VIEW posexplode(list) t AS position, s WHERE int(left(s, 7)) = position"
                    .formatted(HOT_GROUPS)))
        .containsExactly(List.of("300000", "299999"));
  }

  @Test
  void distinctCountsOverAHotPartitionMatchDuckDb() throws SQLException {
    oracle.assertQueryMatches(
        """
        SELECT left(s, 7) AS id, count(DISTINCT s) OVER (PARTITION BY k) AS total,
          count(DISTINCT substr(s, 4)) OVER (PARTITION BY k ORDER BY left(s, 7) ROWS 20000 PRECEDING) AS recent
        FROM hot_rows""");
    oracle.assertQueryMatches(
        """
        SELECT id, count(DISTINCT s) OVER (PARTITION BY k ORDER BY x) AS running,
          count(DISTINCT x) FILTER (WHERE id % 2 = 0) OVER (PARTITION BY k ORDER BY id RANGE BETWEEN 900 PRECEDING AND 20 FOLLOWING) AS moving
        FROM collected_rows""");
  }

  @Test
  void aCollectionOfTwentyMegabytesIsStoredAndReadBack() {
    CLUSTER.queryRows(
        "CREATE TABLE large_lists AS SELECT k, collect_list(s) AS list FROM hot_rows WHERE s < '005' GROUP BY k");
    assertThat(CLUSTER.queryRows("SELECT size(list), left(list[49999], 7) FROM large_lists"))
        .containsExactly(List.of("50000", "0049999"));
  }

  @Test
  void aCollectionThatCannotBeStoredIsNamedWithItsKeyAndSize() {
    assertThatThrownBy(
            () ->
                CLUSTER.queryRows(
                    "CREATE TABLE too_large AS SELECT k, collect_list(s) AS pages FROM hot_rows GROUP BY k"))
        .hasMessageContainingAll("column pages", "key (0)", "117.0 MB", "--worker-memory 1280m");
  }
}

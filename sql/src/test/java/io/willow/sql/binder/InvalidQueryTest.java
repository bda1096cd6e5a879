package io.willow.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.willow.columnar.WillowException;
import io.willow.sql.CatalogEntry;
import io.willow.sql.PlanningContext;
import io.willow.sql.TestCatalog;
import io.willow.sql.statement.SqlPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Invalid SQL must end in a user error that names the cause, never in an internal exception. */
class InvalidQueryTest {
  private static final int MUTATION_COUNT = Integer.getInteger("willow.sql.mutations", 1000);

  /** Valid queries with a space between all tokens. */
  private static final String SEEDS =
      """
      SELECT n , count ( * ) FILTER ( WHERE s LIKE ANY ( 'a%' ) ) FROM t GROUP BY ALL ORDER BY ALL LIMIT 1
      SELECT * EXCEPT ( a ) , struct ( n AS x ) . x , a [ 0 ] :: STRING , ~ n | 1 << 2 , s || n DIV 2 FROM t
      SELECT transform ( a , ( x , i ) -> x + i ) , aggregate ( a , 0 , ( x , y ) -> x , x -> x ) FROM t
      SELECT explode ( m ) AS ( k , v ) FROM range ( 2 ) , t LATERAL VIEW OUTER json_tuple ( s , 'a' ) j AS c
      SELECT * FROM t PIVOT ( sum ( n ) AS x FOR s IN ( 'a' AS b ) )
      SELECT * FROM t UNPIVOT ( v FOR k IN ( n AS b ) )
      SELECT lag ( n , 1 ) OVER w , sum ( n ) OVER ( ORDER BY n RANGE 1 PRECEDING ) FROM t WINDOW w AS ( ORDER BY s )
      SELECT trim ( BOTH 'a' FROM s ) , EXTRACT ( DAY FROM now ( ) + INTERVAL '1' DAY * n ) , round ( n , 1 ) FROM t
      SELECT CASE n WHEN 1 THEN NULL ELSE TRY_CAST ( s AS DECIMAL ( 5 , 2 ) ) END , from_json ( s , 'ARRAY<INT>' ) FROM t
      SELECT n FROM t LEFT JOIN VALUES ( 1 ) AS v ( n ) USING ( n ) WHERE n NOT IN ( SELECT 1 ) UNION ALL SELECT rand ( 1 )
      SELECT grouping ( n ) , string_agg ( s , ',' ORDER BY n ) FROM t GROUP BY n WITH CUBE HAVING n BETWEEN 1 AND 2 SORT BY 1
      SET a = 1 ; USE d ; CREATE TEMP VIEW v ( x ) AS SELECT ${a} ; CACHE TABLE c AS TABLE v ; FROM c SELECT x LIMIT 1 + 1
      CREATE TABLE u ( a INT NOT NULL ) USING PARQUET OPTIONS ( a = 'b' ) PARTITIONED BY ( b DATE ) TBLPROPERTIES ( 'a' = 'b' )
      SELECT mode ( n ) , regr_r2 ( n , n ) , bigint ( max ( now ( ) - now ( ) ) * 2 ) , decode ( 1 , 2 , array ( NULL ) ) FROM t GROUP BY window ( now ( ) , '1 day' )
      SELECT session_window . end , first ( a ) , first ( m ) , n + 1 AS n FROM t GROUP BY m , n + 1 , session_window ( now ( ) , '1 day' ) HAVING n > 1
      SELECT window ( now ( ) , '2 days' , '1 day' ) , regexp_extract ( s , '(?<=a)b' , 0 ) , pmod ( n , 1.5 ) , lpad ( X'FF' , 2 ) , to_json ( from_json ( s , schema_of_json ( '[1]' ) ) , map ( 'dateFormat' , 'd' ) ) FROM t , explode ( array ( 1 ) )
      SELECT array_sort ( a , ( x , y ) -> y - x ) , hash ( 1 , * ) , map_zip_with ( m , m , ( k , x , y ) -> k ) FROM t LEFT JOIN range ( 1 ) ON id = ( SELECT 1 )
      """;

  private static final PlanningContext CONTEXT =
      new TestCatalog() {
        @Override
        public Optional<CatalogEntry> findEntry(String name) {
          return Optional.of(
              new CatalogEntry.View("SELECT 1 AS n, 'x' AS s, array(1) AS a, map(1, 2) AS m"));
        }
      };

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT n,, s FROM t | column 10: Syntax error
          SELECT missing FROM t | column 8: Column missing does not exist
          SELECT max(x) AS x FROM t | column 12: Column x does not exist
          SET spark.sql.parser.quotedRegexColumnNames=true; SELECT `(.*a){20}b` FROM (SELECT 1 AS aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa) | backtracks over more than
          SELECT my_udf(n) FROM t | column 8: The function my_udf is not supported
          SELECT find_in_set('a') | find_in_set takes 2 arguments, got 1
          SELECT regr_r2(n) FROM t | regr_r2 takes 2 arguments, got 1
          SELECT skewness(n, n) FROM t | skewness takes 1 arguments, got 2
          SELECT mask() | mask takes 1 to 5 arguments, got 0
          SELECT transform(a, 1) FROM t | transform needs a lambda argument
          SELECT rank() FROM t | rank needs an OVER clause
          SELECT 1 + explode(a) FROM t | explode is allowed only as a select item
          SELECT reflect('java.lang.System', 'getenv') | reflect of java.lang.System.getenv is not supported
          SELECT try_reflect('java.lang.Math', 'random') | reflect of java.lang.Math.random is not supported
          SELECT reflect('java.util.UUID', 'randomUUID') | use uuid()
          SELECT CAST(a AS INT) FROM t | column 8: Cannot cast ARRAY<INTEGER> to INTEGER
          SELECT TRY_CAST(n AS DATE) FROM t | Cannot cast INTEGER to DATE
          SELECT upper(s, s) FROM t | Cannot call upper with argument types [VARCHAR, VARCHAR]
          SELECT n, count(*) FROM t | Column n must be in GROUP BY
          SELECT filter(a, x -> x) FROM t | A condition must be BOOLEAN
          SELECT transform(n, x -> x) FROM t | transform needs a value of type ARRAY
          SELECT transform(a, x -> lag(x) OVER (ORDER BY n)) FROM t | inside a lambda is not supported
          SELECT aggregate(a, 0, (x, y) -> x / y) FROM t | The lambda returns DOUBLE
          SELECT * EXCEPT (x) FROM t | x in EXCEPT is not a column
          """)
  void errorNamesItsCause(String query, String expectedMessage) {
    assertThatThrownBy(() -> SqlPlanner.planStatement(query, CONTEXT))
        .isInstanceOf(WillowException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void mutatedQueryIsPlannedOrRefused() {
    List<String> seeds = SEEDS.lines().toList();
    seeds.forEach(query -> SqlPlanner.planStatement(query, CONTEXT));
    String[] vocabulary = SEEDS.split("\\s+");
    Random random = new Random(1);
    Map<String, String> queriesByFailure = new TreeMap<>();
    for (int trial = 0; trial < MUTATION_COUNT; trial++) {
      List<String> tokens = new ArrayList<>(List.of(seeds.get(trial % seeds.size()).split(" ")));
      int position = random.nextInt(tokens.size());
      tokens.subList(position, Math.min(position + random.nextInt(4), tokens.size())).clear();
      int source = random.nextInt(vocabulary.length - 3);
      tokens.addAll(position, List.of(vocabulary).subList(source, source + random.nextInt(4)));
      String query = String.join(" ", tokens);
      Throwable failure = catchThrowable(() -> SqlPlanner.planStatement(query, CONTEXT));
      if (failure != null && !(failure instanceof WillowException)) {
        queriesByFailure.putIfAbsent(failure.toString(), query);
      }
    }
    assertThat(queriesByFailure).isEmpty();
  }
}

package io.willow.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.FunctionDescription;
import io.willow.plan.function.UserCode;
import io.willow.plan.function.UserFunction;
import io.willow.plan.node.JobPlan;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import io.willow.sql.statement.SqlPlanner;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the calls of user functions are in a plan, and which names their jobs lock. */
class UserCallPlanTest {
  private static final String DEFINITIONS =
      "CREATE TEMPORARY FUNCTION pure AS 'Pure'; CREATE TEMPORARY FUNCTION draw AS 'Draw'; ";

  private static final class FunctionCatalog extends TestCatalog {
    @Override
    public void checkUserCodeAllowed(String name) {}

    @Override
    public FunctionDescription describeClass(
        String name,
        UserCode.JavaClass code,
        List<Expression> arguments,
        UserFunction.Settings settings) {
      return new FunctionDescription(
          DataType.INTEGER, false, code.className().equals("Pure"), List.of());
    }
  }

  private static JobPlan planQuery(String query) {
    return ((PlannedStatement.Query)
            SqlPlanner.planStatement(DEFINITIONS + query, new FunctionCatalog()))
        .plan();
  }

  private static <T extends PlanNode> List<T> findNodes(JobPlan plan, Class<T> type) {
    return plan.stages().stream().flatMap(stage -> stage.findNodes(type).stream()).toList();
  }

  @Test
  void scanKeepsTheFiltersThatCallNoFunction() {
    JobPlan plan = planQuery("SELECT event_id FROM events WHERE pure(url) = 1 AND page_id = 3");

    assertThat(findNodes(plan, PlanNode.Scan.class).getFirst().filters()).hasSize(1);
    assertThat(findNodes(plan, PlanNode.UserCall.class)).hasSize(1);
  }

  @Test
  void equalCallsShareANodeOnlyIfDeterministic() {
    JobPlan plan = planQuery("SELECT pure(url), pure(url) + 1, draw(), draw() FROM events");

    assertThat(findNodes(plan, PlanNode.UserCall.class))
        .extracting(call -> call.function().name())
        .containsExactlyInAnyOrder("pure", "draw", "draw");
    assertThat(plan.stages()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH t AS (SELECT event_id, page_id, draw() r FROM events) SELECT a.r, b.page_id FROM t a JOIN t b ON a.event_id = b.event_id WHERE a.page_id = 3 AND b.r > 1",
        "SELECT r FROM (SELECT draw() r FROM events) WHERE r > 5",
        "SELECT draw() r, r + 1, sum(r) OVER (PARTITION BY page_id) FROM events",
        "SELECT url FROM events ORDER BY draw()",
        "SELECT draw() r, count(*) FROM events GROUP BY r",
        "SELECT url FROM events e JOIN pages p ON e.page_id = draw(p.category)",
        "SELECT count(*) FROM events WHERE draw() > 0",
        "SELECT page_id, draw(sum(event_id)) r FROM events GROUP BY page_id HAVING r < 5",
        "SELECT page_id + 1, draw(page_id + 1) r FROM events GROUP BY 1 HAVING r < 5 AND r > 1",
        "SELECT draw(event_id) r, explode(array(r)) FROM events",
        "CREATE TEMPORARY FUNCTION pair(x INT, a BOOLEAN, b BOOLEAN) RETURN if(a, x, 0) + if(b, x, 0); SELECT sum(pair(draw(), page_id > 0, page_id > 1)) FROM events",
        "CREATE TEMPORARY FUNCTION pair(x INT, a INT) RETURN if(a > 0, x, 0) + if(a > 1, x, 0); CREATE TEMPORARY FUNCTION f(a INT) RETURN pair(draw(a), a); SELECT sum(f(page_id)) FROM events",
      })
  void nondeterministicCallIsEvaluatedOnceAndStored(String query) {
    JobPlan plan = planQuery(query);

    assertThat(findNodes(plan, PlanNode.UserCall.class)).hasSize(1);
    assertThat(plan.stages())
        .filteredOn(Stage::isNondeterministic)
        .singleElement()
        .satisfies(stage -> assertThat(stage.output()).isInstanceOf(StageOutput.Hash.class));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "events e JOIN pages p ON",
        "events e, pages p, countries c WHERE c.region = p.category AND"
      })
  void nondeterministicJoinKeyIsEvaluatedBelowTheJoin(String join) {
    JobPlan plan = planQuery("SELECT e.url FROM " + join + " draw(e.url) = p.page_id");

    assertThat(findNodes(plan, PlanNode.Join.class)).noneMatch(node -> node.probeKeys().isEmpty());
    assertThat(findNodes(plan, PlanNode.UserCall.class).getFirst().input())
        .isInstanceOf(PlanNode.Scan.class);
  }

  /** Otherwise the queries of one MERGE could break the ties of their source differently. */
  @Test
  void deterministicCallLeavesALongChainOfDefinitionsShared() {
    StringBuilder query = new StringBuilder("WITH c0 AS (SELECT event_id AS id FROM events)");
    for (int index = 0; index < 20; index++) {
      query.append(
          ", c%d AS (SELECT id FROM c%d JOIN c%<d USING (id))".formatted(index + 1, index));
    }
    assertThat(findNodes(planQuery(query + " SELECT pure(id) FROM c20"), PlanNode.UserCall.class))
        .hasSize(1);
  }

  @Test
  void filterReachesTheScanBelowAStoredResult() {
    JobPlan plan =
        planQuery("SELECT max(r) FROM (SELECT page_id, draw(url) r FROM events) WHERE page_id = 3");

    assertThat(findNodes(plan, PlanNode.Scan.class).getFirst().filters()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT transform(array(page_id), x -> pure(x)) FROM events",
        "SELECT url FROM events e LEFT JOIN pages p ON e.page_id = p.page_id AND pure(e.url, p.category) = 1",
      })
  void callThatNeedsAnotherOperatorsRowsIsRefused(String query) {
    assertThatThrownBy(() -> planQuery(query)).hasMessageContaining("is not supported");
  }

  @Test
  void persistentFunctionsAreInputs() {
    String sql =
        "USE db; CREATE TEMPORARY FUNCTION g(x INT) RETURN h(x); SELECT g(abs(other.f(1))), upper('a')";

    assertThat(SqlPlanner.summarizeStatement(sql, Map.of()).inputs())
        .containsExactlyInAnyOrder("db.h()", "other.f()");
  }
}

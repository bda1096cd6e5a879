package io.willow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.sql.analysis.StatementAnalyzer;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.Session;
import io.willow.sql.statement.SqlPlanner;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A front end may build a syntax tree without any SQL text. */
class SyntaxTreePlanTest {
  private static final Span NO_SPAN = new Span(0, 0);

  @Test
  void treeHasThePlanAndTheInputsOfItsText() {
    ExpressionNode tier = new ExpressionNode.ColumnName(NO_SPAN, List.of("tier"));
    Statement statement =
        new Statement.Select(
            QueryNode.Select.create(
                    NO_SPAN,
                    List.of(
                        new ExpressionNode.FunctionCall(
                            NO_SPAN, "nvl2", List.of(tier, tier, tier))),
                    new RelationNode.TableName(NO_SPAN, List.of("users")))
                .withWhere(
                    new ExpressionNode.Operation(NO_SPAN, Operator.IS_NOT_NULL, List.of(tier))));
    Session session = StatementParser.createSession(Map.of());

    assertThat(SqlPlanner.planStatement(statement, session, new TestCatalog()))
        .isEqualTo(
            SqlPlanner.planStatement(
                "SELECT nvl2(tier, tier, tier) FROM users WHERE tier IS NOT NULL",
                new TestCatalog()));
    assertThat(StatementAnalyzer.summarizeStatement(statement, session, List.of()).inputs())
        .containsExactly("users");
  }
}

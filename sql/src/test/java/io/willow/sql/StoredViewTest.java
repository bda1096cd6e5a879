package io.willow.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.plan.node.PlanPrinter;
import io.willow.sql.statement.SqlPlanner;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Plans the text of views as earlier releases stored it. */
class StoredViewTest {
  @Test
  void decodeWithoutADefaultKeepsItsType() {
    String view =
        "SET spark.sql.ansi.doubleQuotedIdentifiers=false; SET spark.sql.parser.escapedStringLiterals=false;"
            + " SET willow.firstReleaseView=false; SET spark.sql.ansi.enabled=false;"
            + " SELECT max(decode(tier, 1, 9, 2, 10%s)) AS a FROM users";

    assertThat(formatPlan(view.formatted(""))).isEqualTo(formatPlan(view.formatted(", NULL")));
  }

  @Test
  void viewWhoseRuleCannotBeKeptFailsWithTheRemedy() {
    assertThatThrownBy(() -> formatPlan("SELECT approx_count_distinct(tier) FROM users"))
        .hasMessageContainingAll(
            "approx_count_distinct has changed", "the view v", "CREATE OR REPLACE VIEW");
  }

  private static String formatPlan(String viewText) {
    PlanningContext catalog =
        new TestCatalog() {
          @Override
          public Optional<CatalogEntry> findEntry(String name) {
            return name.equals("v")
                ? Optional.of(new CatalogEntry.View(viewText))
                : super.findEntry(name);
          }
        };
    return ((PlannedStatement.Query) SqlPlanner.planStatement("SELECT * FROM v", catalog))
        .plan().stages().stream().map(PlanPrinter::formatStage).toList().toString();
  }
}

package io.willow.sql.migration;

import static io.willow.sql.migration.QueryEditor.rejectIf;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.binder.AggregationBinder;
import io.willow.sql.binder.ExpressionNames;
import io.willow.sql.binder.ExpressionTypes;
import io.willow.sql.binder.Generators;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.Case;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.GroupingSets;
import io.willow.sql.syntax.ExpressionNode.Lambda;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.ExpressionNode.Over;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode.OrderedQuery;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.AliasedRelation;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.SortItem;
import io.willow.sql.syntax.Span;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/** The values of formats 1 to 6 that differ from the current ones. */
record Version2Rules(QueryEditor editor) {
  /** Call before any alias is added. */
  void rejectOutputNames() {
    editor.listNodes(OrderedQuery.class).forEach(this::rejectOutputNames);
  }

  /** A column is named after its expression, which a rewrite may change. */
  void addAliases(ExpressionTypes types) {
    for (Select select : editor.listNodes(Select.class)) {
      for (ExpressionNode item : select.items()) {
        if (ExpressionNames.findOwnName(item) == null
            && types.findColumnName(item) instanceof String name) {
          editor.addAlias(item, name);
        }
      }
    }
  }

  /** Applies the rules that need no types. */
  void rewriteValues() {
    // A missing default took no part in the type of the result.
    for (FunctionCall call : editor.listCalls("decode")) {
      if (call.arguments().size() > 2 && call.arguments().size() % 2 == 1) {
        editor.replaceRange(call.span().end() - 1, call.span().end(), ", NULL)");
      }
    }
    for (FunctionCall call : editor.listCalls("bit_get|getbit")) {
      call.arguments().stream().limit(1).forEach(value -> editor.castNode(value, "BIGINT"));
    }
    editor.listCalls("array_sort").forEach(this::keepTies);
    editor.listCalls("from_csv|to_csv").forEach(this::rewriteCsvCall);
    rejectCalls();
    editor.listNodes(Select.class).forEach(this::rewriteSelect);
    editor.listNodes(ExpressionNode.ScalarSubquery.class).forEach(this::keepOneRandomValue);

    TableScope scope = editor.getQuery().getScope();
    for (TableName table : editor.listNodes(TableName.class)) {
      rejectIf(
          scope.hasOtherCatalog()
              && table.parts().size() == 2
              && scope.findOwningTable(table.parts()) == null
              && TableScope.findFiles(table.parts()) == null,
          "the name " + TableScope.joinName(table.parts()) + " after USE " + scope.database());
    }
  }

  /** Ties kept their order, unless the comparator is now negative for them. */
  private void keepTies(FunctionCall call) {
    if (call.arguments().size() == 2
        && call.arguments().getLast() instanceof Lambda comparator
        && comparator.parameters().size() == 2) {
      String left = comparator.parameters().getFirst();
      String right = comparator.parameters().getLast();
      rejectIf(
          !comparator.body().containsNode(Version2Rules::hasZeroBranch)
              && !isPositiveForTies(comparator.body())
              && !(comparator.body() instanceof Operation difference
                  && difference.operator() == Operator.SUBTRACT),
          "array_sort with a comparator that may be negative for equal " + left + " and " + right);
    }
  }

  private static boolean isPositiveForTies(ExpressionNode body) {
    List<ExpressionNode> parts =
        switch (body) {
          case FunctionCall call when call.name().equals("if") -> call.arguments();
          case Case branches when branches.operand() == null && branches.results().size() == 1 ->
              List.of(
                  branches.conditions().getFirst(),
                  branches.results().getFirst(),
                  branches.otherwise());
          default -> List.of();
        };
    if (parts.size() != 3 || !(parts.getFirst() instanceof Operation comparison)) {
      return false;
    }
    ExpressionNode tieResult =
        switch (comparison.operator()) {
          case LESS_THAN_OR_EQUAL, GREATER_THAN_OR_EQUAL -> parts.get(1);
          case LESS_THAN, GREATER_THAN -> parts.get(2);
          default -> body;
        };
    return tieResult instanceof Constant(_, Literal(Integer sign, _)) && sign > 0;
  }

  private static boolean hasZeroBranch(Node node) {
    List<ExpressionNode> results =
        switch (node) {
          case Case branches -> Lists.concat(branches.results(), List.of(branches.otherwise()));
          case FunctionCall call when call.name().equals("if") -> call.arguments();
          default -> List.of();
        };
    return results.stream()
        .anyMatch(result -> result instanceof Constant(_, Literal(Integer sign, _)) && sign == 0);
  }

  /** An empty field was NULL whatever the option nullValue, and only a tab could be escaped. */
  private void rewriteCsvCall(FunctionCall call) {
    boolean hasOptions = call.arguments().size() == (call.name().equals("from_csv") ? 3 : 2);
    rejectIf(
        hasOptions
            && call.arguments()
                .getLast()
                .containsNode(
                    node ->
                        node instanceof Constant(_, Literal(String text, _))
                            && (text.replace("\\t", "").contains("\\")
                                || (call.name().equals("from_csv")
                                    && text.equalsIgnoreCase("nullValue")))),
        call.name() + " with the option nullValue or an escaped separator");
    rejectIf(
        call.name().equals("from_csv") && hasOptions && usesLegacyPatterns(),
        "from_csv with options under the legacy timeParserPolicy");
  }

  private boolean usesLegacyPatterns() {
    return editor
        .getQuery()
        .getSettings()
        .findValue(SessionSettings.TIME_PARSER_POLICY)
        .filter("legacy"::equalsIgnoreCase)
        .isPresent();
  }

  private void rejectCalls() {
    for (FunctionCall call : editor.listCalls("regexp_replace")) {
      rejectIf(
          call.arguments().size() == 4 && !editor.getText(call.arguments().getLast()).equals("1"),
          "regexp_replace with a position");
    }
  }

  private void rewriteSelect(Select select) {
    List<ExpressionNode> nodes =
        select.items().stream().flatMap(ExpressionNode::streamOwnNodes).toList();
    rejectIf(
        select.groupBy().items().isEmpty()
            && nodes.stream()
                .anyMatch(node -> node instanceof FunctionCall call && call.name().equals("window"))
            && nodes.stream()
                .anyMatch(
                    node ->
                        node instanceof Over
                            || (node instanceof FunctionCall call && call.isRandom())),
        "a window function or a random value beside window()");
    List<ExpressionNode> keys = select.groupBy().items();
    if (keys.size() == 1 && editor.normalizeText(keys.getFirst()).equals("all")) {
      // An integer was no key, which shows only if nothing else is one.
      List<ExpressionNode> values =
          Lists.filter(
              Lists.map(select.items(), ExpressionNode::stripAlias),
              value -> !AggregationBinder.hasAggregate(value));
      if (!values.isEmpty()
          && values.stream()
              .allMatch(value -> value instanceof Constant(_, Literal(Integer _, _)))) {
        rejectIf(
            values.size() == select.items().size(), "GROUP BY ALL with only integer constants");
        Span all = keys.getFirst().span();
        editor.replaceRange(
            editor.findPrecedingToken(all.start(), SqlBaseLexer.GROUP).getStartIndex(),
            all.end(),
            "");
      }
    }
  }

  static boolean hasGroupingSets(Select select) {
    return select.groupBy().items().stream().anyMatch(GroupingSets.class::isInstance);
  }

  /** Such a subquery had one value for all rows. A FROM clause keeps it from being inlined. */
  private void keepOneRandomValue(ExpressionNode.ScalarSubquery subquery) {
    if (subquery.query() instanceof Select select
        && select.from() == null
        && ParsedQuery.callsRand(select)) {
      editor.wrapNode(select, "SELECT * FROM (", ")");
    }
  }

  /** An expression in ORDER BY knew only the aliases of the select list, not its other names. */
  private void rejectOutputNames(OrderedQuery query) {
    if (!(query.input() instanceof Select select)) {
      return;
    }
    for (SortItem item : query.order()) {
      for (ExpressionNode node : item.key().streamOwnNodes().toList()) {
        if (node instanceof ColumnName name && name.isSimple()) {
          boolean isInExpression = !(item.key() instanceof ColumnName);
          rejectIf(
              select.items().stream()
                  .anyMatch(
                      output ->
                          mayHideInput(output, name.parts().getFirst(), isInExpression, select)),
              "the name " + name.parts().getFirst() + " in ORDER BY");
        }
      }
      rejectIf(
          hasGroupingSets(select)
              && !(item.key() instanceof ColumnName || item.key() instanceof Constant)
              && select.items().stream()
                  .anyMatch(
                      output ->
                          output instanceof Alias alias
                              && !(alias.value() instanceof FunctionCall)
                              && editor
                                  .normalizeText(alias.value())
                                  .equals(editor.normalizeText(item.key()))),
          "ORDER BY with an expression of grouping sets");
    }
  }

  private boolean mayHideInput(
      ExpressionNode output, String name, boolean isInExpression, Select select) {
    return isInExpression
        && switch (output) {
          case ColumnName column ->
              column.parts().size() > 1
                  && column.parts().getLast().equalsIgnoreCase(name)
                  && !isRelationName(column.parts().get(column.parts().size() - 2), select);
          case Star star ->
              !star.qualifier().isEmpty() && !isRelationName(star.qualifier().getLast(), select);
          case Alias alias ->
              Generators.isGenerator(alias.value())
                  && alias.names().stream().anyMatch(name::equalsIgnoreCase);
          default -> name.equalsIgnoreCase(ExpressionNames.findOwnName(output));
        };
  }

  private static boolean isRelationName(String name, Select select) {
    return select.from() instanceof RelationNode from
        && from.containsNode(
            node ->
                (node instanceof AliasedRelation alias && alias.name().equalsIgnoreCase(name))
                    || (node instanceof TableName table
                        && table.parts().getLast().equalsIgnoreCase(name)));
  }

  /**
   * An unknown IN stayed false beneath {@code NOT flag}. The binder does not look through coalesce
   * for the subqueries that a negation reaches.
   */
  void hideNegatedFlags() {
    for (Operation operation : editor.listNodes(Operation.class)) {
      boolean comparesWithBoolean =
          (operation.operator() == Operator.EQUAL || operation.operator() == Operator.NOT_EQUAL)
              && operation.operands().stream()
                  .anyMatch(operand -> operand instanceof Constant(_, Literal(Boolean _, _)));
      if (comparesWithBoolean) {
        operation.operands().stream()
            .filter(operand -> !(operand instanceof Constant))
            .forEach(operand -> hideFlag(operand));
      } else if (operation.operator() == Operator.NOT) {
        hideFlags(operation.operands().getFirst(), operation);
      }
    }
  }

  private void hideFlags(ExpressionNode operand, Operation not) {
    if (operand instanceof Operation logical
        && Set.of(Operator.AND, Operator.OR, Operator.NOT).contains(logical.operator())) {
      logical.operands().forEach(part -> hideFlags(part, not));
    } else if (!(operand instanceof ExpressionNode.Subquery)
        && !operand.span().equals(not.span())) {
      hideFlag(operand);
    }
  }

  private void hideFlag(ExpressionNode flag) {
    editor.wrapNode(flag, "coalesce(", ", NULL)");
  }

  /** Applies the rules that need types. After its edit, a rule no longer matches. */
  void rewriteTypedValues(ExpressionTypes types) {
    // The pattern had no effect.
    for (FunctionCall call : editor.listCalls("(try_)?to_(date|timestamp(_[ln]tz)?)")) {
      if (call.arguments().size() == 2
          && Version1Rules.hasType(call.arguments().getFirst(), types, DataType::isDatetime)) {
        editor.replaceRange(
            editor
                .findToken(call.arguments().getFirst().span().end(), SqlBaseLexer.COMMA)
                .getStartIndex(),
            call.span().end(),
            ")");
      }
    }
    for (FunctionCall call : editor.listCalls("format_string|printf")) {
      call.arguments().stream()
          .filter(
              argument ->
                  Version1Rules.hasType(
                      argument, types, Set.of(DataType.TINYINT, DataType.SMALLINT)::contains))
          .forEach(argument -> editor.castNode(argument, "INT"));
    }
    for (FunctionCall call : editor.listCalls("hash|xxhash64")) {
      rejectIf(
          call.arguments().stream()
              .anyMatch(
                  argument ->
                      Version1Rules.hasType(
                          argument, types, TypeCoercion.CALENDAR_INTERVAL::equals)),
          call.name() + " of an interval");
    }
  }

  static boolean isInterval(DataType type) {
    return type.isInterval() || type.equals(TypeCoercion.CALENDAR_INTERVAL);
  }

  /** A seed was hashed with all columns of the input, and now only with those of its tables. */
  void rejectSeeds(FromClauses clauses) {
    for (FunctionCall call : editor.listNodes(FunctionCall.class)) {
      int operandCount =
          Map.of("shuffle", 1, "randstr", 1, "uniform", 2).getOrDefault(call.name(), 0);
      if (call.isRandom()
          && call.arguments().size() > operandCount
          && editor.findSelect(call) instanceof Select select) {
        // Each of these had added a column to the input.
        long extensionCount =
            select.listNodes().stream()
                .filter(
                    node ->
                        node instanceof Over
                            || node instanceof ExpressionNode.Subquery
                            || (node instanceof FunctionCall other
                                && (other.isRandom() || Generators.isGenerator(other))))
                .count();
        rejectIf(
            extensionCount > 1
                || (select.from() != null
                    && !(select.groupBy().items().isEmpty() && clauses.isTable(select.from()))),
            call.name() + " with a seed over anything but the columns of one table");
      }
    }
    for (RelationNode.Sample sample : editor.listNodes(RelationNode.Sample.class)) {
      rejectIf(
          sample.seed() != null && !clauses.isTable(sample.input()),
          "REPEATABLE over anything but one table");
    }
  }
}

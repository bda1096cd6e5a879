package io.willow.sql.migration;

import static io.willow.sql.migration.QueryEditor.rejectIf;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.binder.ExpressionNames;
import io.willow.sql.binder.ExpressionTypes;
import io.willow.sql.binder.Generators;
import io.willow.sql.logical.Expressions;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.AnyComparison;
import io.willow.sql.syntax.ExpressionNode.Case;
import io.willow.sql.syntax.ExpressionNode.Cast;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.ExpressionNode.Over;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.JoinedRelation;
import io.willow.sql.syntax.WindowDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;
import org.jspecify.annotations.Nullable;

/** The names and values of version 0.1 that differ from those of semantics version 2. */
record Version1Rules(QueryEditor editor) {
  private static final String ORDER_DEPENDENT_FUNCTIONS =
      "(first|last)(_value)?|any_value|collect_list|array_agg|string_agg|listagg";

  /** An expression without an alias was named after its index, like {@code _c0}. */
  void addAliases() {
    for (Select select : editor.listNodes(Select.class)) {
      boolean isIndexKnown = true;
      for (int index = 0; index < select.items().size(); index++) {
        ExpressionNode item = select.items().get(index);
        if (item instanceof Star || Generators.isGenerator(item.stripAlias())) {
          isIndexKnown &= item instanceof Alias alias && alias.names().size() == 1;
        } else if (!(item instanceof Alias)) {
          String name = ExpressionNames.findOwnName(item);
          rejectIf(name == null && !isIndexKnown, "an expression without an alias after a star");
          // A name that becomes a string keeps its column's name.
          if (!(item instanceof ColumnName) || editor.getText(item).startsWith("`")) {
            editor.addAlias(item, name == null ? "_c" + index : name);
          }
        }
      }
    }
    for (RelationNode.Pivot pivot : editor.listNodes(RelationNode.Pivot.class)) {
      rejectIf(
          pivot.aggregates().size() > 1
              && !pivot.aggregates().stream().allMatch(Alias.class::isInstance),
          "a PIVOT with several aggregates without an alias");
    }
  }

  /** Replaces the name at which the binding failed, if it was in double quotes. */
  void restoreString(ExpressionTypes types, Map<String, String> stringsByName) {
    if (types.findUnresolvedName() instanceof ColumnName name
        && editor.findParent(name) != null
        && stringsByName.get(editor.getText(name)) instanceof String literal) {
      editor.replaceNode(name, literal);
    }
  }

  /** Applies the rules that need no types. */
  void rewriteValues() {
    for (Over over : editor.listNodes(Over.class)) {
      if (over.call().name().matches("row_number|(dense_)?rank|ntile")) {
        editor.castNode(over, "BIGINT");
      }
      rejectIf(over.call().name().equals("any_value"), "any_value over a window");
    }
    editor.listCalls("grouping").forEach(call -> editor.castNode(call, "BIGINT"));
    editor
        .listCalls("(to|make)_timestamp_ntz")
        .forEach(call -> editor.renameCall(call, call.name().replace("_ntz", "")));
    for (FunctionCall call : editor.listCalls("(to_)?unix_timestamp")) {
      if (call.arguments().size() == 1) {
        editor.renameCall(call, "unix_seconds");
      }
    }
    // There was one timestamp type.
    for (Token token : editor.listTokens()) {
      if (token.getType() == SqlBaseLexer.TIMESTAMP_NTZ) {
        editor.replaceToken(token.getStartIndex(), token.getType(), "TIMESTAMP");
      }
    }
    for (FunctionCall call : editor.listCalls("locate|position")) {
      if (call.arguments().size() == 3
          && !(call.arguments().getLast() instanceof Constant(_, Literal(Integer _, _)))) {
        editor.wrapNode(
            call, "if((" + editor.getText(call.arguments().getLast()) + ") IS NULL, NULL, ", ")");
      }
    }
    rejectCalls();
    rejectRelations();
  }

  private void rejectCalls() {
    editor
        .listCalls(
            "approx_count_distinct|from_json|input_file_name|monotonically_increasing_id|typeof")
        .forEach(call -> rejectIf(true, call.name()));
    for (FunctionCall call : editor.listCalls("trunc")) {
      rejectIf(
          !matchesLastArgument(call, "(?i)year|yyyy|yy|quarter|month|mon|mm|week"),
          "trunc with another unit than year, quarter, month or week");
    }
    for (FunctionCall call : editor.listCalls("get_json_object")) {
      rejectIf(
          matchesLastArgument(call, ".*\\[.*\\[\\*].*"),
          "a JSON path with [*] after another subscript");
    }
    editor
        .listNodes(Cast.class)
        .forEach(
            cast -> rejectIf(cast.isTry() && cast.type().isNested(), "TRY_CAST to a nested type"));
  }

  private static boolean matchesLastArgument(FunctionCall call, String pattern) {
    return !call.arguments().isEmpty()
        && call.arguments().getLast() instanceof Constant(_, Literal(String text, _))
        && text.matches(pattern);
  }

  private void rejectRelations() {
    for (QueryNode.InlineTable values : editor.listNodes(QueryNode.InlineTable.class)) {
      rejectIf(
          values.rows().stream()
              .anyMatch(row -> row instanceof FunctionCall call && call.name().equals("struct")),
          "a struct as a row of VALUES");
    }
  }

  /** An unknown IN was NULL. Now it is false, which differs only outside a condition. */
  void rewriteInFlags() {
    // The text of an outer one would be copied without the edits of those inside it.
    for (AnyComparison any : editor.listNodes(AnyComparison.class).reversed()) {
      if (any.comparison() == Operator.EQUAL && !isCondition(any)) {
        String text = editor.getText(any);
        editor.replaceNode(
            any, "CASE WHEN %s THEN true WHEN NOT (%1$s) THEN false END".formatted(text));
        return;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal nodes may have other roles.
  private boolean isCondition(Node node) {
    return switch (editor.findParent(node)) {
      case Operation parent ->
          Set.of(Operator.AND, Operator.OR, Operator.NOT).contains(parent.operator())
              && isCondition(parent);
      case Select select ->
          node == select.where() || node == select.having() || node == select.qualify();
      case JoinedRelation _ -> true;
      case Case branches ->
          branches.operand() == null
              && branches.conditions().stream().anyMatch(condition -> condition == node);
      case null, default -> false;
    };
  }

  /** Applies the rules that need types. After its edit, a rule no longer matches. */
  void rewriteTypedValues(ExpressionTypes types) {
    for (Operation difference : editor.listNodes(Operation.class)) {
      if (isDateDifference(difference, types)) {
        editor.wrapNode(difference, "datediff(", ")");
        editor.replaceToken(difference.operands().getFirst().span().end(), SqlBaseLexer.MINUS, ",");
      }
    }
    for (FunctionCall call : editor.listCalls("format_string|printf")) {
      for (ExpressionNode argument : call.arguments()) {
        if (types.findType(argument) instanceof DataType type) {
          rejectIf(
              type.isTimestamp() || Version2Rules.isInterval(type),
              "format_string of a timestamp or an interval");
          if (type.equals(DataType.DATE)) {
            editor.castNode(argument, "STRING");
          }
        }
      }
    }
  }

  /** It was a number of days, which was also valid as an interval. */
  private boolean isDateDifference(Operation difference, ExpressionTypes types) {
    return difference.operator() == Operator.SUBTRACT
        && hasType(difference, types, DataType::isInterval)
        && difference.operands().stream()
            .anyMatch(operand -> hasType(operand, types, DataType.DATE::equals))
        && difference.operands().stream()
            .noneMatch(operand -> hasType(operand, types, DataType::isTimestamp))
        && !isUsedAsInterval(difference);
  }

  private boolean isUsedAsInterval(Operation difference) {
    return switch (editor.findParent(difference)) {
      case null -> false;
      case FunctionCall call -> call.name().matches("extract|date_?part");
      case Operation product
          when product.operator() == Operator.MULTIPLY || product.operator() == Operator.DIVIDE ->
          false;
      case Select _ -> false;
      case Node parent ->
          parent.listChildren().stream()
              .anyMatch(ExpressionNode.IntervalConstant.class::isInstance);
    };
  }

  static boolean hasType(
      ExpressionNode node, ExpressionTypes types, Predicate<DataType> predicate) {
    return types.findType(node) instanceof DataType type && predicate.test(type);
  }

  /** Takes the types of a binding that has succeeded. */
  void rejectTypedValues(ExpressionTypes types) {
    for (ExpressionNode node : editor.listNodes(ExpressionNode.class)) {
      rejectIf(hasType(node, types, DataType.TIMESTAMP_NTZ::equals), "a TIMESTAMP_NTZ");
    }
    for (FunctionCall call : editor.listCalls("floor|ceil|ceiling")) {
      rejectIf(
          call.arguments().size() == 2
              && !hasType(call.arguments().getFirst(), types, DataType::isDecimal),
          call.name() + " with digits");
    }
    for (FunctionCall call : editor.listCalls("hash|xxhash64|to_json")) {
      rejectIf(
          call.arguments().stream()
              .anyMatch(
                  argument ->
                      hasType(
                          argument,
                          types,
                          type ->
                              type.containsType(
                                  part ->
                                      part.isInterval()
                                          || (part.kind() == TypeKind.MAP
                                              && part.keyType().isNested())))),
          call.name() + " of an interval, or of a map with nested keys,");
    }
    for (FunctionCall call : editor.listCalls("lag|lead")) {
      rejectIf(
          call.arguments().size() == 3
              && types.findType(call.arguments().getFirst()) instanceof DataType valueType
              && hasType(
                  call.arguments().getLast(),
                  types,
                  type ->
                      TypeCoercion.findCommonType(valueType, type)
                          .filter(valueType::equals)
                          .isEmpty()),
          call.name() + " with a default of another type");
    }
    for (Select select : editor.listNodes(Select.class)) {
      rejectIf(
          !select.groupBy().items().isEmpty()
              && Stream.concat(
                      select.groupBy().items().stream(),
                      select.items().stream().map(ExpressionNode::stripAlias))
                  .anyMatch(
                      key ->
                          (select.groupBy().items().contains(key) || key instanceof ColumnName)
                              && hasType(
                                  key,
                                  types,
                                  type -> type.containsType(part -> part.kind() == TypeKind.MAP))),
          "GROUP BY of a map");
    }
    for (RelationNode.Pivot pivot : editor.listNodes(RelationNode.Pivot.class)) {
      rejectIf(
          pivot.aggregates().stream()
                  .anyMatch(
                      item ->
                          item.containsNode(
                              node ->
                                  node instanceof FunctionCall call && call.name().equals("count")))
              && pivot.aggregates().stream()
                  .anyMatch(item -> !isNumericAggregate(item.stripAlias(), types)),
          "a count in a PIVOT that has a result other than a number");
    }
  }

  private static boolean isNumericAggregate(ExpressionNode node, ExpressionTypes types) {
    return node instanceof FunctionCall call
        && (call.name().equals("count")
            || (call.name().matches("sum|avg|min|max")
                && hasType(call.arguments().getFirst(), types, DataType::isNumeric)));
  }

  /** Rejects the rules that depend on the rows or columns of a FROM clause. */
  void rejectInputs(FromClauses clauses) {
    for (Select select : editor.listNodes(Select.class)) {
      for (Node node :
          select.listOutputExpressions().stream()
              .flatMap(item -> ((ExpressionNode) item).streamOwnNodes())
              .toList()) {
        if (findUnorderedCall(node) instanceof FunctionCall call
            && call.name().matches(ORDER_DEPENDENT_FUNCTIONS)
            && call.order().isEmpty()
            && !call.distinct()) {
          rejectIf(
              clauses.mayHaveOrder(select.from()),
              call.name() + " over sorted, generated or literal rows");
        }
      }
    }
    for (RelationNode.Pivot pivot : editor.listNodes(RelationNode.Pivot.class)) {
      rejectIf(
          pivot.aggregates().stream()
                  .anyMatch(
                      item ->
                          item.containsNode(
                              node ->
                                  node instanceof FunctionCall call
                                      && call.name().matches(ORDER_DEPENDENT_FUNCTIONS)))
              && clauses.mayHaveOrder(pivot.input()),
          "first or last over sorted, generated or literal rows");
    }
    editor.listNodes(JoinedRelation.class).stream()
        .filter(join -> join.isNatural() || !join.usingColumns().isEmpty())
        .forEach(join -> rejectReorderedStars(join, clauses));
  }

  private static @Nullable FunctionCall findUnorderedCall(Node node) {
    return switch (node) {
      case FunctionCall call -> call;
      case Over over
          when !(over.window() instanceof WindowDefinition.Specification window
              && !window.order().isEmpty()) ->
          over.call();
      default -> null;
    };
  }

  /** USING did not move its columns to the front of {@code t.*}, nor of a semi or anti join. */
  private void rejectReorderedStars(JoinedRelation join, FromClauses clauses) {
    if (!(editor.findSelect(join) instanceof Select select)) {
      return;
    }
    boolean isSemiOrAnti =
        join.kind() == RelationNode.JoinKind.SEMI || join.kind() == RelationNode.JoinKind.ANTI;
    for (ExpressionNode item : select.items()) {
      if (item instanceof Star star && (isSemiOrAnti || !star.qualifier().isEmpty())) {
        JoinedRelation withoutKeys =
            new JoinedRelation(
                join.span(),
                join.kind(),
                join.left(),
                join.right(),
                join.isLateral(),
                false,
                List.of(),
                new Constant(join.span(), Expressions.TRUE));
        rejectIf(
            !clauses.listColumns(star, join).equals(clauses.listColumns(star, withoutKeys)),
            "a star over a join with USING");
      }
    }
  }
}

package io.willow.sql.statement;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.spi.PartitionField;
import io.willow.spi.TableSnapshot;
import io.willow.sql.binder.NamedColumn;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.ColumnRules.StringLength;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.Assignment;
import io.willow.sql.syntax.ExpressionNode.Case;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.FieldAccess;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.ExpressionNode.Row;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import io.willow.sql.syntax.Statement.RowClause;
import io.willow.sql.syntax.Statement.RowClause.Action;
import io.willow.sql.syntax.Statement.SetItem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expresses WHEN clauses as a SELECT of the target's columns. The first clause that holds applies.
 */
record RowClauses(
    ParsedQuery session, Statement.ChangeRows change, TableSnapshot.Metadata table, Span span) {
  /**
   * Larger conditions are computed once, since a copy for each column could exceed the plan limit.
   */
  private static final int MAX_COPIED_CONDITION_NODES = 200;

  private static final String CLAUSE_INDEX = "$clause";

  /** A window would see whichever other rows the affected files have. */
  void refuseWindows() {
    Stream.of(change.matched(), change.notMatchedBySource())
        .flatMap(List::stream)
        .flatMap(
            clause ->
                Stream.concat(
                    Stream.ofNullable(clause.condition()),
                    clause.assignments().stream().map(SetItem::value)))
        .flatMap(ExpressionNode::streamOwnNodes)
        .filter(ExpressionNode.Over.class::isInstance)
        .findFirst()
        .ifPresent(
            window -> {
              throw session.createError(
                  ErrorCode.INVALID_QUERY,
                  window,
                  "A window function is not allowed in the clauses of UPDATE, DELETE or MERGE; compute it in a subquery");
            });
  }

  ExpressionNode createAnyCondition(List<RowClause> clauses) {
    return new Operation(
        span, Operator.OR, Lists.map(clauses, clause -> createCondition(clause, null)));
  }

  /**
   * Returns a condition that holds for every row to which a clause may apply. It omits the
   * conjuncts with random values, which depend on the identical rows among the files that a query
   * reads.
   */
  ExpressionNode createFileCondition(List<RowClause> clauses) {
    return new Operation(
        span,
        Operator.OR,
        Lists.map(clauses, clause -> removeRandomConjuncts(createCondition(clause, null))));
  }

  private ExpressionNode removeRandomConjuncts(ExpressionNode condition) {
    if (condition instanceof Operation chain && chain.operator() == Operator.AND) {
      return new Operation(
          chain.span(), Operator.AND, Lists.map(chain.operands(), this::removeRandomConjuncts));
    }
    return ParsedQuery.callsRand(condition) ? createBoolean(true) : condition;
  }

  /** Returns whether an UPDATE may move a row to another partition. */
  boolean changesPartitions() {
    return Lists.concat(change.matched(), change.notMatchedBySource()).stream()
        .flatMap(clause -> resolveAssignments(clause).stream())
        .map(item -> item.path().getFirst())
        .anyMatch(
            column ->
                table.partitionFields().stream()
                    .anyMatch(
                        field ->
                            field.column().equalsIgnoreCase(column)
                                || field.column().split("\\.")[0].equalsIgnoreCase(column)));
  }

  /** Updates or deletes the rows of {@code input} for which {@code guard}, if any, is true. */
  QueryNode changeRows(
      RelationNode input, List<RowClause> clauses, @Nullable ExpressionNode guard) {
    Function<Field, ExpressionNode> oldValue =
        column -> new ColumnName(span, List.of(change.qualifier(), column.name()));
    List<RowClause> updates = Lists.filter(clauses, clause -> clause.action() != Action.DELETE);
    ExpressionNode isKept =
        updates.size() == clauses.size()
            ? null
            : createCase(
                clauses,
                guard,
                Lists.map(clauses, clause -> createBoolean(clause.action() != Action.DELETE)),
                createBoolean(true));
    return selectColumns(input, isKept, updates, guard, oldValue);
  }

  QueryNode insertRows(RelationNode input, List<RowClause> clauses) {
    return selectColumns(
        input,
        createAnyCondition(clauses),
        clauses,
        null,
        column ->
            replaceEmptyPartition(
                column,
                createAssignment(
                    column,
                    InsertPlanner.createDefault(column, table.properties()),
                    findLength(column))));
  }

  /** {@code unassigned} gives the value of a column that the applying clause does not assign. */
  private Select selectColumns(
      RelationNode input,
      @Nullable ExpressionNode filter,
      List<RowClause> clauses,
      @Nullable ExpressionNode guard,
      Function<Field, ExpressionNode> unassigned) {
    List<List<SetItem>> assignments = Lists.map(clauses, this::resolveAssignments);
    List<ExpressionNode> conditions = Lists.map(clauses, clause -> createCondition(clause, guard));
    boolean isLarge =
        conditions.stream().flatMap(ExpressionNode::streamOwnNodes).count()
            > MAX_COPIED_CONDITION_NODES;
    List<ExpressionNode> indexes =
        IntStream.range(0, clauses.size())
            .<ExpressionNode>mapToObj(index -> new Constant(span, Expressions.createInteger(index)))
            .toList();
    ExpressionNode clauseIndex = new ColumnName(span, List.of(CLAUSE_INDEX));
    List<ExpressionNode> items = new ArrayList<>();
    List<ExpressionNode> names = new ArrayList<>();
    if (isLarge) {
      // The binder gives a large alias a column, which the later items read.
      ExpressionNode noClause = new Constant(span, Expressions.createInteger(-1));
      items.add(
          new Alias(
              span, new Case(span, null, conditions, indexes, noClause), List.of(CLAUSE_INDEX)));
    }
    for (Field column : table.schema().fields()) {
      ExpressionNode original = unassigned.apply(column);
      List<ExpressionNode> values =
          assignments.stream()
              .map(list -> applyAssignments(column, findLength(column), original, list))
              .map(value -> value.equals(original) ? value : replaceEmptyPartition(column, value))
              .toList();
      ExpressionNode value =
          values.stream().allMatch(original::equals)
              ? original
              : isLarge
                  ? new Case(span, clauseIndex, indexes, values, original)
                  : new Case(span, null, conditions, values, original);
      // The column's own name, as an alias, would hide a missing column of the source.
      List<String> name = List.of("$column" + names.size());
      items.add(new Alias(span, value, name));
      names.add(new ColumnName(span, name));
    }
    Select select = Select.create(span, items, input);
    Select filtered = filter == null ? select : select.withWhere(filter);
    return isLarge ? Select.create(span, names, filtered) : filtered;
  }

  /** Stores an empty partition value as INSERT does. A row that keeps its value does not move. */
  private ExpressionNode replaceEmptyPartition(Field column, ExpressionNode value) {
    return InsertPlanner.storesEmptyPartitionAsNull(table)
            && column.type().equals(DataType.VARCHAR)
            && PartitionField.listIdentityColumns(table.partitionFields()).contains(column.name())
        ? new FunctionCall(
            span, "nullif", List.of(value, new Constant(span, Expressions.createString(""))))
        : value;
  }

  /** Returns the assignments of {@code clause}, whose paths start with a column of the table. */
  private List<SetItem> resolveAssignments(RowClause clause) {
    if (clause.action() == Action.COPY_SOURCE) {
      String source = requireNonNull(change.source()).qualifier();
      return Lists.map(
          table.schema().names(),
          name -> new SetItem(List.of(name), new ColumnName(span, List.of(source, name))));
    }
    return Lists.map(
        clause.assignments(),
        item -> {
          List<String> path = stripQualifier(item.path());
          Field column =
              table.schema().field(JobPlanner.getColumnIndex(table.schema(), path.getFirst()));
          boolean isDefault =
              path.size() == 1
                  && InsertPlanner.isDefaultKeyword(item.value())
                  && table.schema().indexOf("default") < 0;
          return new SetItem(
              path,
              isDefault ? InsertPlanner.createDefault(column, table.properties()) : item.value());
        });
  }

  private List<String> stripQualifier(List<String> path) {
    NamedColumn target = new NamedColumn(change.qualifier(), "", Expressions.UNTYPED_NULL, false);
    for (int length = path.size() - 1; length > 0; length--) {
      if (target.matchesQualifier(String.join(".", path.subList(0, length)))
          && table.schema().indexOf(path.get(length)) >= 0) {
        return path.subList(length, path.size());
      }
    }
    return path;
  }

  /** Applies those of {@code items} whose path starts with the name of {@code field}. */
  private ExpressionNode applyAssignments(
      Field field, @Nullable StringLength length, ExpressionNode original, List<SetItem> items) {
    List<SetItem> remainders =
        items.stream()
            .filter(item -> item.path().getFirst().equalsIgnoreCase(field.name()))
            .map(item -> new SetItem(item.path().subList(1, item.path().size()), item.value()))
            .toList();
    if (remainders.isEmpty()) {
      return original;
    }
    if (remainders.stream().anyMatch(item -> item.path().isEmpty())) {
      if (remainders.size() > 1) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY, "The column " + field.name() + " is assigned twice");
      }
      return createAssignment(field, remainders.getFirst().value(), length);
    }
    if (field.type().kind() != TypeKind.STRUCT) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "Only the fields of a struct can be assigned, not those of " + field);
    }
    Schema fields = new Schema(field.type().children());
    remainders.forEach(item -> JobPlanner.getColumnIndex(fields, item.path().getFirst()));
    return new Row(
        span,
        Lists.map(
            fields.fields(),
            child ->
                new Alias(
                    span,
                    applyAssignments(
                        child, null, new FieldAccess(span, original, child.name()), remainders),
                    List.of(child.name()))));
  }

  private @Nullable StringLength findLength(Field column) {
    return ColumnRules.readProperties(table.properties(), column.name()).length();
  }

  private Assignment createAssignment(
      Field field, ExpressionNode value, @Nullable StringLength length) {
    // REPLACE WHERE, whose source has no condition, assigns struct fields as INSERT does.
    boolean byName = change.source() == null || change.source().condition() != null;
    return new Assignment(value.span(), value, field, length, byName);
  }

  private ExpressionNode createCase(
      List<RowClause> clauses,
      @Nullable ExpressionNode guard,
      List<ExpressionNode> results,
      ExpressionNode otherwise) {
    return new Case(
        span,
        null,
        Lists.map(clauses, clause -> createCondition(clause, guard)),
        results,
        otherwise);
  }

  /** CASE, unlike AND, guarantees that the condition is not evaluated for a row without a match. */
  private ExpressionNode createCondition(RowClause clause, @Nullable ExpressionNode guard) {
    if (clause.condition() == null) {
      return guard == null ? createBoolean(true) : guard;
    }
    return guard == null
        ? clause.condition()
        : new Case(span, null, List.of(guard), List.of(clause.condition()), createBoolean(false));
  }

  private ExpressionNode createBoolean(boolean value) {
    return new Constant(span, value ? Expressions.TRUE : Expressions.FALSE);
  }
}

package io.willow.sql.binder;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.plan.expression.Expression;
import io.willow.plan.file.MetadataColumns;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.CatalogEntry;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Applies Iceberg's equality deletes as anti joins, which spill like any other. */
final class EqualityDeletes {
  private final Environment environment;

  /** The scan, with the columns that the joins have asked for so far. */
  private Relation.Scan scan;

  private EqualityDeletes(Relation.Scan scan, Environment environment) {
    this.scan = scan;
    this.environment = environment;
  }

  static Relation removeDeletedRows(Relation.Scan scan, Environment environment) {
    EqualityDeletes data = new EqualityDeletes(scan, environment);
    List<UnaryOperator<Relation>> joins =
        Lists.map(environment.context().listEqualityDeletes(scan.name()), data::createJoin);
    Relation relation = data.scan;
    for (UnaryOperator<Relation> join : joins) {
      relation = join.apply(relation);
    }
    return relation;
  }

  /** Returns whether {@link #removeDeletedRows} has created {@code join}. */
  static boolean isDeleteJoin(Relation.Join join) {
    return join.right() instanceof Relation.Scan keys
        && keys.table().schema().fields().contains(MetadataColumns.SEQUENCE_NUMBER);
  }

  private UnaryOperator<Relation> createJoin(String name) {
    CatalogEntry.Table table =
        (CatalogEntry.Table) environment.context().findEntry(name).orElseThrow();
    List<Field> keys = table.schema().fields();
    EqualityDeletes deletes =
        new EqualityDeletes(
            new Relation.Scan(
                name,
                table,
                Lists.map(keys, key -> environment.allocator().createColumn(key.type()))),
            environment);
    List<Expression> conjuncts = new ArrayList<>();
    keys.forEach(
        key ->
            conjuncts.add(
                Expressions.createCall(
                    ScalarFunction.IS_NOT_DISTINCT_FROM, getColumn(key), deletes.getColumn(key))));
    conjuncts.add(
        Expressions.createCall(
            ScalarFunction.LESS_THAN,
            getColumn(MetadataColumns.SEQUENCE_NUMBER),
            deletes.getColumn(MetadataColumns.SEQUENCE_NUMBER)));
    Expression partition = deletes.getColumn(MetadataColumns.PARTITION_KEY);
    conjuncts.add(
        Expressions.createCall(
            ScalarFunction.OR,
            Expressions.createCall(
                ScalarFunction.EQUAL, partition, new Expression.Literal("", DataType.VARCHAR)),
            Expressions.createCall(
                ScalarFunction.EQUAL, partition, getColumn(MetadataColumns.PARTITION_KEY))));
    return rows -> new Relation.Join(JoinType.PROBE_ANTI, rows, deletes.scan, conjuncts);
  }

  private Expression getColumn(Field field) {
    if (scan.table().schema().indexOf(field.name()) < 0) {
      scan = scan.withColumn(field, environment.allocator().createColumn(field.type()));
    }
    return scan.columns().get(scan.table().schema().indexOf(field.name()));
  }
}

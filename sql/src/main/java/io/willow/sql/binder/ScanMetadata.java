package io.willow.sql.binder;

import io.willow.columnar.Field;
import io.willow.plan.Expression.ColumnReference;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Project;
import java.util.List;

/** Adds {@link MetadataColumns} to a relation whose rows are each one row of a Parquet file. */
final class ScanMetadata {
  private ScanMetadata() {}

  static boolean isAvailable(Relation relation) {
    return switch (relation) {
      case Relation.Scan scan -> scan.table().isColumnar();
      case Filter _, Project _ -> isAvailable(relation.inputs().getFirst());
      case Relation.Join join -> EqualityDeletes.isDeleteJoin(join) && isAvailable(join.left());
      default -> false;
    };
  }

  static ColumnReference bindColumn(Field field, ExpressionBinder binder) {
    if (!isAvailable(binder.getRelation())) {
      throw Errors.createUnsupported("A file name over anything but one Parquet table");
    }
    ColumnReference column = binder.environment.allocator().createColumn(field.type());
    binder.setRelation(addColumn(binder.getRelation(), field, column));
    return column;
  }

  private static Relation addColumn(Relation relation, Field field, ColumnReference column) {
    if (relation instanceof Relation.Join join) {
      return new Relation.Join(
          join.type(), addColumn(join.left(), field, column), join.right(), join.conjuncts());
    }
    return switch (relation.mapInputs(input -> addColumn(input, field, column))) {
      case Relation.Scan scan -> scan.withColumn(field, column);
      case Project project ->
          Project.create(project.input(), List.of(column), project.assignments());
      case Relation filter -> filter;
    };
  }
}

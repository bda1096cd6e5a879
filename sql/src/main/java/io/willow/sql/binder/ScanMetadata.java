package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createString;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.Field;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.MetadataColumns;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.RowOrders;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Adds {@link MetadataColumns} to a relation whose rows each derive from one row of a file. */
final class ScanMetadata {
  private ScanMetadata() {}

  /** Returns the scan of which {@code relation} has a subset of the rows, or null. */
  static Relation.@Nullable Scan findScan(Relation relation) {
    return switch (relation) {
      case Relation.Scan scan -> scan;
      case Filter _, Project _ -> findScan(relation.inputs().getFirst());
      case Relation.Join join when EqualityDeletes.isDeleteJoin(join) -> findScan(join.left());
      default -> null;
    };
  }

  /**
   * Returns the one scan below {@code relation}, or null if there are several or an aggregation
   * hides it.
   */
  private static Relation.@Nullable Scan findSource(Relation relation) {
    return switch (relation) {
      case Relation.Scan scan -> scan;
      case Filter _, Project _, Relation.Explode _, Relation.Window _ ->
          findSource(relation.inputs().getFirst());
      case Relation.Join join
          when EqualityDeletes.isDeleteJoin(join) || RowOrders.readsOnlyLiterals(join.right()) ->
          findSource(join.left());
      default -> null;
    };
  }

  /** Binds {@code input_file_name()}, which is empty without a file. */
  static Expression bindFileUri(ExpressionBinder binder) {
    return RowOrders.readsOnlyLiterals(binder.getRelation())
        ? createString("")
        : binder.expandMacro(
            requireNonNull(FunctionMacros.findMacro("_file_uri", 1)),
            List.of(bindColumn(MetadataColumns.FILE_NAME, binder)));
  }

  /** Binds {@code _metadata.field}. */
  static Expression bindField(String field, ExpressionBinder binder) {
    if (!(FunctionMacros.findMacro("_metadata_" + field.toLowerCase(Locale.ROOT), 1)
        instanceof FunctionMacros.Macro macro)) {
      throw Errors.createUnsupported("The field " + field + " of _metadata");
    }
    return binder.expandMacro(macro, List.of(binder.getFileUri()));
  }

  static ColumnReference bindColumn(Field field, ExpressionBinder binder) {
    if (findSource(binder.getRelation()) == null) {
      throw Errors.createUnsupported("A file name above an aggregation or a join of tables");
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
      case Relation other -> other;
    };
  }
}

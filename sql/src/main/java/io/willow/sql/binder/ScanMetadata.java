package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createString;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.Field;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.file.MetadataColumns;
import io.willow.plan.file.RangeTable;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.CachedOrder;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SortKey;
import io.willow.sql.logical.StoredResult;
import io.willow.sql.session.CacheOwner;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Adds {@link MetadataColumns} to a relation whose rows each derive from one row of a file. */
final class ScanMetadata {
  /** Spark's names continue with a UUID and {@code c000}. */
  private static final Expression OWN_FILE_PATTERN =
      createString("/part-\\d{5,}(?![^/]*[-.]c\\d{3}\\b)[^/]*$");

  private ScanMetadata() {}

  /** Returns the scan of which {@code relation} has a subset of the rows, or null. */
  static Relation.@Nullable Scan findScan(Relation relation) {
    return switch (relation) {
      case Relation.Scan scan when !StoredResult.isStoredName(scan.name()) -> scan;
      case Filter _, Project _ -> findScan(relation.inputs().getFirst());
      case Relation.Join join when EqualityDeletes.isDeleteJoin(join) -> findScan(join.left());
      default -> null;
    };
  }

  /**
   * Returns the one scan below {@code relation}, or null if there are several or an aggregation
   * hides it.
   */
  static Relation.@Nullable Scan findSource(Relation relation) {
    return switch (relation) {
      case Relation.Scan scan when !StoredResult.isStoredName(scan.name()) -> scan;
      case Filter _, Project _, Relation.Explode _, Relation.Window _ ->
          findSource(relation.inputs().getFirst());
      case Relation.Join join
          when EqualityDeletes.isDeleteJoin(join) || RowOrders.readsOnlyLiterals(join.right()) ->
          findSource(join.left());
      default -> null;
    };
  }

  private static boolean readsCache(Relation relation) {
    return findSource(relation) instanceof Relation.Scan scan
        && CacheOwner.isCacheTable(scan.name());
  }

  /** Binds {@code input_file_name()}, which is empty without a file, and for cached rows. */
  static Expression bindFileUri(ExpressionBinder binder) {
    return RowOrders.readsOnlyLiterals(binder.getRelation()) || readsCache(binder.getRelation())
        ? createString("")
        : binder.expandMacro(
            requireNonNull(FunctionMacros.findMacro("_file_uri", 1)),
            List.of(bindColumn(MetadataColumns.FILE_NAME, binder)));
  }

  /**
   * Returns the order of the rows in a directory's files, or no keys for another relation. The keys
   * are NULL in a file that Willow may have written, whose row order depends on spilling.
   */
  static List<SortKey> bindPositions(ExpressionBinder binder) {
    if (!(findScan(binder.getRelation()) instanceof Relation.Scan scan)) {
      return List.of();
    }
    if (CacheOwner.isCacheTable(scan.name())) {
      List<ColumnReference> positions = CachedOrder.listPositions(scan);
      positions.forEach(
          column ->
              binder.setRelation(
                  addColumn(binder.getRelation(), UnaryOperator.identity(), column)));
      return Lists.map(positions, SortKey::createAscending);
    }
    if (RangeTable.parseName(scan.name()).isPresent()
        || binder.environment.context().getMetadata(scan.name()).directoryFormat() == null) {
      return List.of();
    }
    Expression file = bindColumn(MetadataColumns.FILE_NAME, binder);
    Expression isOwnFile = createCall(ScalarFunction.REGEXP_LIKE, file, OWN_FILE_PATTERN);
    return Lists.map(
        List.of(file, bindColumn(MetadataColumns.ROW_ID, binder)),
        key ->
            SortKey.createAscending(
                binder.assignColumn(
                    createCall(ScalarFunction.IF, isOwnFile, Expressions.UNTYPED_NULL, key))));
  }

  /** Binds {@code _metadata.field}. */
  static Expression bindField(String field, ExpressionBinder binder) {
    if (!(FunctionMacros.findMacro("_metadata_" + field.toLowerCase(Locale.ROOT), 1)
        instanceof FunctionMacros.Macro macro)) {
      throw Errors.createUnsupported("The field " + field + " of _metadata");
    }
    if (readsCache(binder.getRelation())) {
      throw Errors.createUnsupported("_metadata of a cached view");
    }
    return binder.expandMacro(macro, List.of(binder.getFileUri()));
  }

  static ColumnReference bindColumn(Field field, ExpressionBinder binder) {
    if (findSource(binder.getRelation()) == null) {
      throw Errors.createUnsupported("A file name above an aggregation or a join of tables");
    }
    ColumnReference column = binder.environment.allocator().createColumn(field.type());
    binder.setRelation(
        addColumn(binder.getRelation(), scan -> scan.withColumn(field, column), column));
    return column;
  }

  /** Passes up {@code column}, which the scan has after {@code scanRewrite}. */
  private static Relation addColumn(
      Relation relation, UnaryOperator<Relation.Scan> scanRewrite, ColumnReference column) {
    if (relation instanceof Relation.Join join) {
      return new Relation.Join(
          join.type(), addColumn(join.left(), scanRewrite, column), join.right(), join.conjuncts());
    }
    return switch (relation.mapInputs(input -> addColumn(input, scanRewrite, column))) {
      case Relation.Scan scan -> scanRewrite.apply(scan);
      case Project project ->
          Project.create(project.input(), List.of(column), project.assignments());
      case Relation other -> other;
    };
  }
}

package io.willow.sql.statement;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.ScalarFunction;
import io.willow.spi.PartitionField;
import java.util.List;

/** The expressions for the partition fields that are not columns of their table. */
final class PartitionValues {
  private PartitionValues() {}

  /** {@code row} has a value for each column of {@code schema}. */
  static Expression createValue(
      PartitionField field, Schema schema, List<? extends Expression> row) {
    Expression source = findSource(field.column(), schema, row);
    DataType type = source.type();
    boolean isTemporal = type.isTimestamp() || type.equals(DataType.DATE);
    boolean isTruncatable = type.isInteger() || type.isDecimal() || type.equals(DataType.VARCHAR);
    boolean isValid =
        switch (field.transform()) {
          case IDENTITY -> !type.isNested();
          case YEAR, MONTH, DAY -> isTemporal;
          case HOUR -> type.isTimestamp();
          case BUCKET -> isTemporal || isTruncatable || type.equals(DataType.BINARY);
          case TRUNCATE -> isTruncatable;
        };
    if (!isValid) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Cannot partition by " + field + ", whose column has the type " + type);
    }
    if (field.transform() == PartitionField.Transform.IDENTITY) {
      return source;
    }
    DataType resultType =
        field.transform() != PartitionField.Transform.TRUNCATE
            ? DataType.INTEGER
            : type.isInteger() ? DataType.BIGINT : DataType.VARCHAR;
    return new Expression.Call(
        ScalarFunction.PARTITION_TRANSFORM,
        List.of(
            source,
            new Expression.Literal(field.transform().name(), DataType.VARCHAR),
            new Expression.Literal(field.width(), DataType.INTEGER)),
        resultType);
  }

  private static Expression findSource(String path, Schema schema, List<? extends Expression> row) {
    int dot = path.lastIndexOf('.');
    if (dot < 0 || schema.indexOf(path) >= 0) {
      return row.get(JobPlanner.getColumnIndex(schema, path));
    }
    Expression parent = findSource(path.substring(0, dot), schema, row);
    int index =
        JobPlanner.getColumnIndex(new Schema(parent.type().children()), path.substring(dot + 1));
    return new Expression.Call(
        ScalarFunction.GET_FIELD,
        List.of(parent, new Expression.Literal(index, DataType.INTEGER)),
        parent.type().childType(index));
  }
}

package io.willow.format;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.plan.function.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules of schema evolution: how a column's type may differ between the files of a table. */
public final class TypeMerger {
  /** Stands for Arrow's null type, which a file has where its writer saw no value to infer from. */
  public static final DataType UNKNOWN =
      DataType.struct(List.of(new Field("\0", DataType.BOOLEAN)));

  private TypeMerger() {}

  /** Returns {@code type} with VARCHAR wherever no file has decided the type. */
  public static DataType resolveUnknown(DataType type) {
    return replaceType(type, UNKNOWN, DataType.VARCHAR);
  }

  /** Returns {@code type} with {@code replacement} for {@code original} at every depth. */
  public static DataType replaceType(DataType type, DataType original, DataType replacement) {
    if (type.equals(original)) {
      return replacement;
    }
    List<Field> children =
        type.children().stream()
            .map(child -> new Field(child.name(), replaceType(child.type(), original, replacement)))
            .toList();
    return type.isNested() ? new DataType(type.kind(), 0, 0, children) : type;
  }

  /**
   * Returns whether values of {@code fileType} can be read into a column of {@code tableType}. The
   * table decides whether bytes are text and microseconds an instant, and which fields a struct
   * has.
   */
  public static boolean canReadAs(DataType fileType, DataType tableType) {
    if (fileType.equals(UNKNOWN)
        || (fileType.isTimestamp() && tableType.isTimestamp())
        || (isByteString(fileType) && isByteString(tableType))) {
      return true;
    }
    if (!tableType.isNested() || fileType.kind() != tableType.kind()) {
      return tableType.equals(mergeTypes(tableType, fileType));
    }
    Schema fileChildren = new Schema(fileType.children());
    return tableType.children().stream()
        .allMatch(
            child -> {
              int index = fileChildren.indexOf(child.name());
              return index < 0 || canReadAs(fileType.childType(index), child.type());
            });
  }

  /** Returns the narrowest type that both types are read as, or null if there is none. */
  public static @Nullable DataType mergeTypes(DataType left, DataType right) {
    if (left.equals(right) || right.equals(UNKNOWN)) {
      return left;
    }
    if (left.equals(UNKNOWN)) {
      return right;
    }
    if (left.isNumeric() && right.isNumeric()) {
      return mergeNumericTypes(left, right);
    }
    if (isByteString(left) && isByteString(right)) {
      return DataType.BINARY;
    }
    if (left.isTimestamp() && right.isTimestamp()) {
      // As in Spark, a local time is then read as UTC.
      return DataType.TIMESTAMP;
    }
    if (left.isInterval() && left.kind() == right.kind()) {
      return TypeCoercion.findCommonType(left, right).orElseThrow();
    }
    if (left.kind() != right.kind() || !left.isNested()) {
      return null;
    }
    List<Field> children = new ArrayList<>(left.children());
    Schema leftChildren = new Schema(children);
    for (Field child : right.children()) {
      int index = leftChildren.indexOf(child.name());
      if (index < 0) {
        children.add(child);
        continue;
      }
      DataType merged = mergeTypes(left.childType(index), child.type());
      if (merged == null) {
        return null;
      }
      children.set(index, new Field(children.get(index).name(), merged));
    }
    return new DataType(left.kind(), 0, 0, children);
  }

  private static @Nullable DataType mergeNumericTypes(DataType left, DataType right) {
    if (left.isInteger() && right.isInteger()) {
      return countIntegerDigits(left) > countIntegerDigits(right) ? left : right;
    }
    if (left.isFloatingPoint() || right.isFloatingPoint()) {
      // pandas writes an integer column as DOUBLE in each file where it has a NULL.
      return left.isDecimal() || right.isDecimal() ? null : DataType.DOUBLE;
    }
    int scale = Math.max(left.scale(), right.scale());
    int precision = scale + Math.max(countIntegerDigits(left), countIntegerDigits(right));
    return precision > DataType.MAX_DECIMAL_PRECISION ? null : DataType.decimal(precision, scale);
  }

  private static int countIntegerDigits(DataType type) {
    return switch (type.kind()) {
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default -> type.precision() - type.scale();
    };
  }

  private static boolean isByteString(DataType type) {
    return type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.BINARY;
  }
}

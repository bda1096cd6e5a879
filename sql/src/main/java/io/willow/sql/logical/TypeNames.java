package io.willow.sql.logical;

import static java.util.stream.Collectors.joining;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.function.TypeCoercion;
import java.util.Locale;

/** The names of types in SQL text. */
public final class TypeNames {
  private TypeNames() {}

  /** Returns Spark's name of a type. */
  public static String formatType(DataType type) {
    if (type.equals(DataType.VOID)) {
      return "void";
    }
    if (type.equals(TypeCoercion.CALENDAR_INTERVAL)) {
      return "interval";
    }
    return switch (type.kind()) {
      case INTEGER -> "int";
      case VARCHAR -> "string";
      case ARRAY, MAP, STRUCT ->
          type.children().stream()
              .map(
                  child ->
                      (type.kind() == TypeKind.STRUCT ? child.name() + ":" : "")
                          + formatType(child.type()))
              .collect(joining(",", type.kind().name().toLowerCase(Locale.ROOT) + "<", ">"));
      default -> type.toString().toLowerCase(Locale.ROOT);
    };
  }
}

package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Star;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Resolves dotted names, in any letter case, among the columns of one FROM clause. */
record Scope(List<NamedColumn> columns) {
  /** Reads {@code names} as a qualifier, a column and struct fields, with the longest qualifier. */
  Optional<Expression> findColumn(List<String> names) {
    for (int nameIndex = names.size() - 1; nameIndex >= 0; nameIndex--) {
      List<Expression> matches =
          columns.stream()
              .filter(matchName(names, nameIndex))
              .map(NamedColumn::value)
              .distinct()
              .toList();
      if (matches.size() > 1) {
        throw Errors.createInvalid("Column " + names.get(nameIndex) + " is ambiguous");
      }
      if (matches.size() == 1) {
        Expression value = matches.getFirst();
        for (String field : names.subList(nameIndex + 1, names.size())) {
          value = NestedValues.createFieldAccess(value, field);
        }
        return Optional.of(value);
      }
    }
    return Optional.empty();
  }

  boolean isAmbiguous(String name) {
    return columns.stream()
            .filter(matchName(List.of(name), 0))
            .map(NamedColumn::value)
            .distinct()
            .count()
        > 1;
  }

  /**
   * Returns {@code names} without the longest qualifier that precedes a column; empty without a
   * column.
   */
  List<String> stripQualifier(List<String> names) {
    for (int nameIndex = names.size() - 1; nameIndex >= 0; nameIndex--) {
      if (columns.stream().anyMatch(matchName(names, nameIndex))) {
        return names.subList(nameIndex, names.size());
      }
    }
    return List.of();
  }

  /** Expands a star, without the columns of its EXCEPT clause. */
  List<NamedColumn> expandStar(Star star) {
    List<NamedColumn> expanded = new ArrayList<>(expandStar(star.qualifier()));
    if (star.pattern() != null) {
      ColumnPattern pattern = new ColumnPattern(star.pattern());
      expanded.removeIf(column -> !pattern.matchesName(column.name()));
    }
    for (List<String> excluded : star.excluded()) {
      if (!tryExclude(expanded, excluded)) {
        throw Errors.createInvalid(String.join(".", excluded) + " in EXCEPT is not a column of *");
      }
    }
    return expanded;
  }

  /** {@code names} are a qualifier, a column and struct fields. */
  private static boolean tryExclude(List<NamedColumn> columns, List<String> names) {
    for (int nameIndex = names.size() - 1; nameIndex >= 0; nameIndex--) {
      Predicate<NamedColumn> isNamed = matchName(names, nameIndex);
      List<String> fields = names.subList(nameIndex + 1, names.size());
      if (columns.stream().anyMatch(isNamed)) {
        columns.removeIf(column -> fields.isEmpty() && isNamed.test(column));
        columns.replaceAll(
            column ->
                isNamed.test(column)
                    ? new NamedColumn(
                        column.qualifier(),
                        column.name(),
                        NestedReordering.removeField(column.value(), fields))
                    : column);
        return true;
      }
    }
    return false;
  }

  /** Tests for the column {@code names[nameIndex]}, with the preceding names as its qualifier. */
  private static Predicate<NamedColumn> matchName(List<String> names, int nameIndex) {
    String qualifier = String.join(".", names.subList(0, nameIndex));
    return column ->
        column.name().equalsIgnoreCase(names.get(nameIndex)) && column.matchesQualifier(qualifier);
  }

  /** Expands {@code *} after {@code prefix}, which is empty or names a table or a struct. */
  List<NamedColumn> expandStar(List<String> prefix) {
    List<NamedColumn> matches =
        Lists.filter(columns, column -> column.matchesQualifier(String.join(".", prefix)));
    if (!matches.isEmpty()) {
      return matches;
    }
    Expression struct =
        findColumn(prefix)
            .filter(value -> requireValue(value).type().kind() == TypeKind.STRUCT)
            .orElseThrow(
                () ->
                    Errors.createInvalid(
                        "No table or struct matches "
                            + String.join(".", Lists.concat(prefix, List.of("*")))));
    return Lists.map(
        struct.type().children(),
        field ->
            new NamedColumn(
                "", field.name(), NestedValues.createFieldAccess(struct, field.name())));
  }

  /** Returns whether {@code item} is the ALL of GROUP BY or ORDER BY, and not a column's name. */
  boolean isAllKeyword(ExpressionNode item) {
    return item instanceof ColumnName name
        && name.isSimple()
        && name.parts().getFirst().equalsIgnoreCase("all")
        && findColumn(name.parts()).isEmpty();
  }
}

package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.TypeKind;
import io.willow.plan.Expression;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Star;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Resolves dotted names, in any letter case, among the columns of one FROM clause. */
record Scope(List<NamedColumn> columns) {
  /** Reads {@code names} as a qualifier, a column and struct fields, with the longest qualifier. */
  Optional<Expression> findColumn(List<String> names) {
    for (int nameIndex = names.size() - 1; nameIndex >= 0; nameIndex--) {
      String qualifier = String.join(".", names.subList(0, nameIndex));
      String name = names.get(nameIndex);
      List<Expression> matches =
          columns.stream()
              .filter(
                  column ->
                      column.name().equalsIgnoreCase(name) && column.matchesQualifier(qualifier))
              .map(NamedColumn::value)
              .distinct()
              .toList();
      if (matches.size() > 1) {
        throw Errors.createInvalid("Column " + name + " is ambiguous");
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

  /** Returns {@code names} without the longest qualifier that precedes a column. */
  List<String> stripQualifier(List<String> names) {
    for (int nameIndex = names.size() - 1; nameIndex >= 0; nameIndex--) {
      String qualifier = String.join(".", names.subList(0, nameIndex));
      String name = names.get(nameIndex);
      if (columns.stream()
          .anyMatch(
              column ->
                  column.name().equalsIgnoreCase(name) && column.matchesQualifier(qualifier))) {
        return names.subList(nameIndex, names.size());
      }
    }
    return List.of(names.getLast());
  }

  /** Expands a star, without the columns of its EXCEPT clause. */
  List<NamedColumn> expandStar(Star star) {
    List<NamedColumn> expanded = new ArrayList<>(expandStar(star.qualifier()));
    for (List<String> excluded : star.excluded()) {
      String qualifier = String.join(".", excluded.subList(0, excluded.size() - 1));
      if (!expanded.removeIf(
          column ->
              column.name().equalsIgnoreCase(excluded.getLast())
                  && column.matchesQualifier(qualifier))) {
        throw Errors.createInvalid(String.join(".", excluded) + " in EXCEPT is not a column of *");
      }
    }
    return expanded;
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

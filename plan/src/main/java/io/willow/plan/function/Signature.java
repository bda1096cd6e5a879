package io.willow.plan.function;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a scalar function, written as {@code "ARRAY<T>, INTEGER? -> T"}.
 *
 * <p>A single letter is a type variable, bound to the common type of its arguments: {@code N} is
 * numeric, {@code I} is an integer type, and other letters are unconstrained. {@code ANY} accepts
 * each argument as it is. The suffix {@code ?} marks an optional parameter and {@code ...} a
 * repeated one.
 */
public final class Signature {
  /**
   * A signature applied to argument types.
   *
   * @param parameterTypes the type to which each argument is cast
   * @param castCost the sum of {@link TypeCoercion#getImplicitCastCost} over the arguments
   */
  public record Binding(List<DataType> parameterTypes, DataType returnType, int castCost) {}

  private final List<String> parameters;
  private final List<String> patterns;
  private final int minArgumentCount;
  private final String result;

  Signature(String declaration) {
    String[] sides = declaration.split(" -> ");
    parameters = sides[0].isEmpty() ? List.of() : List.of(sides[0].split(", "));
    patterns =
        parameters.stream()
            .map(parameter -> parameter.replace("...", "").replace("?", ""))
            .toList();
    minArgumentCount =
        (int) parameters.stream().filter(parameter -> !parameter.contains("?")).count();
    result = sides[1];
  }

  public int minArgumentCount() {
    return minArgumentCount;
  }

  public int maxArgumentCount() {
    boolean repeats = !parameters.isEmpty() && parameters.getLast().endsWith("...");
    return repeats ? Integer.MAX_VALUE : parameters.size();
  }

  Optional<Binding> bind(List<? extends @Nullable DataType> argumentTypes, boolean isAnsi) {
    int count = argumentTypes.size();
    if (count < minArgumentCount() || count > maxArgumentCount()) {
      return Optional.empty();
    }
    Map<String, DataType> variables = new HashMap<>();
    for (int index = 0; index < count; index++) {
      DataType argument = argumentTypes.get(index);
      if (argument != null && !unify(getPattern(index), argument, variables, isAnsi)) {
        return Optional.empty();
      }
    }
    List<DataType> parameterTypes = new ArrayList<>();
    int totalCost = 0;
    for (int index = 0; index < count; index++) {
      DataType argument = argumentTypes.get(index);
      String pattern = getPattern(index);
      DataType parameter =
          argument != null && pattern.equals("ANY") ? argument : substitute(pattern, variables);
      int cost = argument == null ? 0 : TypeCoercion.getImplicitCastCost(argument, parameter);
      if (cost == TypeCoercion.NO_IMPLICIT_CAST) {
        return Optional.empty();
      }
      totalCost += cost;
      parameterTypes.add(parameter);
    }
    return Optional.of(
        new Binding(List.copyOf(parameterTypes), substitute(result, variables), totalCost));
  }

  private String getPattern(int argumentIndex) {
    return patterns.get(Math.min(argumentIndex, patterns.size() - 1));
  }

  /** Widens the variables in {@code pattern} to cover {@code type}; returns false if impossible. */
  private static boolean unify(
      String pattern, DataType type, Map<String, DataType> variables, boolean isAnsi) {
    if (type.equals(DataType.VOID)) {
      return true;
    }
    if (pattern.length() == 1) {
      return unifyVariable(pattern, type, variables, isAnsi);
    }
    if (!pattern.endsWith(">")) {
      return true;
    }
    if (!pattern.startsWith(type.kind() + "<")) {
      return false;
    }
    String[] children = getChildPatterns(pattern);
    for (int index = 0; index < children.length; index++) {
      if (!unify(children[index], type.childType(index), variables, isAnsi)) {
        return false;
      }
    }
    return true;
  }

  private static boolean unifyVariable(
      String name, DataType argument, Map<String, DataType> variables, boolean isAnsi) {
    boolean constrained = name.equals("N") || name.equals("I");
    DataType type =
        constrained && argument.equals(DataType.VARCHAR) ? getDefaultType(name) : argument;
    if (constrained && !(name.equals("N") ? type.isNumeric() : type.isInteger())) {
      return false;
    }
    Optional<DataType> common =
        TypeCoercion.findCommonType(variables.getOrDefault(name, type), type, isAnsi);
    common.ifPresent(widened -> variables.put(name, widened));
    return common.isPresent();
  }

  private static DataType substitute(String pattern, Map<String, DataType> variables) {
    if (pattern.length() == 1 || pattern.equals("ANY")) {
      return variables.getOrDefault(pattern, getDefaultType(pattern));
    }
    if (!pattern.endsWith(">")) {
      return DataType.of(TypeKind.valueOf(pattern));
    }
    String[] children = getChildPatterns(pattern);
    DataType first = substitute(children[0], variables);
    return children.length == 1
        ? DataType.array(first)
        : DataType.map(first, substitute(children[1], variables));
  }

  private static DataType getDefaultType(String variable) {
    return switch (variable) {
      case "N" -> DataType.DOUBLE;
      case "I" -> DataType.BIGINT;
      default -> DataType.VOID;
    };
  }

  private static String[] getChildPatterns(String pattern) {
    return pattern.substring(pattern.indexOf('<') + 1, pattern.length() - 1).split(",");
  }

  @Override
  public String toString() {
    return "(" + String.join(", ", parameters) + ")";
  }
}

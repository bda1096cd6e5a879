package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the IN subqueries whose result a statement negates indirectly, as in {@code NOT flag}.
 * Spark turns an unknown IN into false, before or after such a negation, as its optimizer decides.
 * These subqueries keep the standard's NULL instead, so that the negation is never true.
 */
public final class InFlags {
  private final Set<Object> threeValuedSubqueries;
  private final Map<ColumnReference, Object> subqueriesByMark = new HashMap<>();
  private final List<Expression> negatedConditions = new ArrayList<>();
  private final Map<ColumnReference, List<Expression>> argumentsByParameter = new HashMap<>();

  /** Takes the result of {@link #findNegatedSubqueries} for an earlier binding of the statement. */
  public InFlags(Set<Object> threeValuedSubqueries) {
    this.threeValuedSubqueries = threeValuedSubqueries;
  }

  public boolean isThreeValued(Object subqueryKey) {
    return threeValuedSubqueries.contains(subqueryKey);
  }

  public void addMark(ColumnReference mark, Object subqueryKey) {
    subqueriesByMark.put(mark, subqueryKey);
  }

  /** Records the value of a column that stands for a parameter in the body of a SQL function. */
  public void addArgument(Expression parameter, Expression argument) {
    if (!subqueriesByMark.isEmpty() && parameter instanceof ColumnReference column) {
      argumentsByParameter.put(column, List.of(argument));
    }
  }

  public void addNegation(Expression condition) {
    if (!subqueriesByMark.isEmpty()) {
      negatedConditions.add(condition);
    }
  }

  /** Returns the keys of the subqueries whose marks reach a negation in {@code roots}. */
  public Set<Object> findNegatedSubqueries(List<Relation> roots) {
    if (negatedConditions.isEmpty()) {
      return Set.of();
    }
    Map<ColumnReference, List<Expression>> definitions = collectDefinitions(roots);
    definitions.putAll(argumentsByParameter);
    Set<Object> subqueries = new HashSet<>();
    Deque<Expression> pending = new ArrayDeque<>(negatedConditions);
    while (pending.poll() instanceof Expression condition) {
      if (condition instanceof Call call && call.type().equals(DataType.BOOLEAN)) {
        pending.addAll(listNullSources(call));
      } else if (condition instanceof ColumnReference column) {
        if (subqueriesByMark.containsKey(column)) {
          subqueries.add(subqueriesByMark.get(column));
        }
        if (definitions.remove(column) instanceof List<Expression> values) {
          pending.addAll(values);
        }
      }
    }
    return subqueries;
  }

  /** Returns the arguments that {@code call} can pass on, or negate, as its result. */
  private static List<Expression> listNullSources(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case AND, OR, NOT -> arguments;
      case EQUAL, NOT_EQUAL ->
          arguments.stream().anyMatch(Literal.class::isInstance) ? arguments : List.of();
      case CASE, IF ->
          IntStream.range(0, arguments.size())
              .filter(index -> index % 2 == 1 || index == arguments.size() - 1)
              .mapToObj(arguments::get)
              .toList();
      default -> List.of();
    };
  }

  private static Map<ColumnReference, List<Expression>> collectDefinitions(List<Relation> roots) {
    Map<ColumnReference, List<Expression>> definitions = new HashMap<>();
    Set<Relation> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Relation> pending = new ArrayDeque<>(roots);
    while (pending.poll() instanceof Relation relation) {
      if (relation instanceof Relation.Project project) {
        project
            .assignments()
            .forEach(
                (column, value) ->
                    definitions.computeIfAbsent(column, _ -> new ArrayList<>()).add(value));
      } else if (relation instanceof Relation.Expand expand) {
        for (List<Expression> projection : expand.projections()) {
          for (int index = 0; index < projection.size(); index++) {
            definitions
                .computeIfAbsent(expand.columns().get(index), _ -> new ArrayList<>())
                .add(projection.get(index));
          }
        }
      }
      relation.inputs().stream().filter(visited::add).forEach(pending::add);
    }
    return definitions;
  }
}

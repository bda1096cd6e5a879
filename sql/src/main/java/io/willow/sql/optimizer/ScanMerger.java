package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.substitute;
import static java.util.Objects.requireNonNull;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Infallibility;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the aggregations without keys that read the same columns of one table in one scan. Each
 * one's conditions become the filter of its measures.
 */
record ScanMerger(ColumnAllocator allocator, Estimator estimator) {
  /** An aggregation that prunes more row groups is cheaper alone. */
  private static final double MIN_SCANNED_FRACTION = 0.5;

  /** One aggregation, with its conditions and its measures' columns in terms of the scan's. */
  private record Member(
      Aggregate aggregate,
      Relation.Scan scan,
      List<Expression> conjuncts,
      Map<ColumnReference, Expression> arguments) {
    /** Returns the indexes of the table's columns that it reads. */
    List<Integer> listReadFields() {
      return Lists.map(
          findColumns(Stream.concat(conjuncts.stream(), arguments.values().stream())),
          scan.columns()::indexOf);
    }

    boolean overlaps(Member other) {
      return scan.name().equals(other.scan.name())
          && scan.table().schema().equals(other.scan.table().schema())
          && !Collections.disjoint(listReadFields(), other.listReadFields());
    }
  }

  /** Requires that predicates have been pushed to the scans. */
  Relation mergeScans(Relation root) {
    List<Member> members = streamMembers(root).distinct().toList();
    List<List<Member>> groups = new ArrayList<>();
    for (Member member : members) {
      // The estimate plans the table's splits, so it comes last.
      if (members.stream().filter(member::overlaps).skip(1).findAny().isPresent()
          && estimator.estimateScannedRows(member.aggregate)
              >= MIN_SCANNED_FRACTION * estimator.estimateRows(member.scan)) {
        groups.stream()
            .filter(group -> group.stream().anyMatch(member::overlaps))
            .findFirst()
            .ifPresentOrElse(
                group -> group.add(member), () -> groups.add(new ArrayList<>(List.of(member))));
      }
    }
    Map<Aggregate, Relation> replacements = new HashMap<>();
    groups.stream()
        .filter(group -> group.size() > 1)
        .forEach(group -> mergeGroup(group, replacements));
    return replacements.isEmpty() ? root : replaceAggregates(root, replacements);
  }

  private static Stream<Member> streamMembers(Relation relation) {
    return relation instanceof Aggregate aggregate
            && createMember(aggregate) instanceof Member member
        ? Stream.of(member)
        : relation.inputs().stream().flatMap(ScanMerger::streamMembers);
  }

  private static @Nullable Member createMember(Aggregate aggregate) {
    if (!aggregate.keys().isEmpty()
        || aggregate.measures().values().stream()
            .anyMatch(measure -> measure.function().isCollection())) {
      return null;
    }
    Project project =
        aggregate.input() instanceof Project below
            ? below
            : Project.create(aggregate.input(), aggregate.input().columns(), Map.of());
    List<Expression> conjuncts =
        project.input() instanceof Filter filter ? filter.conjuncts() : List.of();
    Map<ColumnReference, Expression> arguments = new LinkedHashMap<>(project.assignments());
    arguments.keySet().retainAll(findColumns(aggregate.streamExpressions()));
    // The merged scan evaluates each member's expressions on the rows of the others too.
    return (conjuncts.isEmpty() ? project.input() : project.input().inputs().getFirst())
                instanceof Relation.Scan scan
            && Stream.concat(conjuncts.stream(), arguments.values().stream())
                .allMatch(Infallibility::isInfallible)
        ? new Member(aggregate, scan, conjuncts, arguments)
        : null;
  }

  /** Every member becomes a projection of one aggregation, whose copies share their stage. */
  private void mergeGroup(List<Member> group, Map<Aggregate, Relation> replacements) {
    Relation.Scan scan = group.getFirst().scan;
    Map<Expression, ColumnReference> columns = new LinkedHashMap<>();
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>();
    for (Member member : group) {
      Map<ColumnReference, ColumnReference> renames = new HashMap<>();
      member
          .listReadFields()
          .forEach(
              index -> renames.put(member.scan.columns().get(index), scan.columns().get(index)));
      Function<Expression, ColumnReference> assignColumn =
          value ->
              columns.computeIfAbsent(
                  substitute(value, renames), _ -> allocator.createColumn(value.type()));
      member
          .aggregate
          .measures()
          .forEach(
              (output, measure) -> {
                List<Expression> conditions =
                    Lists.concat(
                        member.conjuncts,
                        Stream.ofNullable(measure.filter()).map(member.arguments::get).toList());
                measures.put(
                    output,
                    measure
                        .withFilter(null)
                        .mapColumns(
                            argument ->
                                assignColumn.apply(requireNonNull(member.arguments.get(argument))))
                        .withFilter(
                            conditions.isEmpty()
                                ? null
                                : assignColumn.apply(createConjunction(conditions))));
              });
    }
    SequencedMap<ColumnReference, Expression> assignments = new LinkedHashMap<>();
    columns.forEach((value, column) -> assignments.put(column, value));
    Aggregate merged = new Aggregate(new Project(scan, assignments), List.of(), measures);
    group.forEach(
        member ->
            replacements.put(
                member.aggregate, Project.create(merged, member.aggregate.columns(), Map.of())));
  }

  private static Relation replaceAggregates(
      Relation relation, Map<Aggregate, Relation> replacements) {
    return relation instanceof Aggregate aggregate
            && aggregate.keys().isEmpty()
            && replacements.get(aggregate) instanceof Relation merged
        ? merged
        : relation.mapInputs(input -> replaceAggregates(input, replacements));
  }
}

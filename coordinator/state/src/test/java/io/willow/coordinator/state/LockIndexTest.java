package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.dependency.LocationIndex;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.dependency.ScopeIndex;
import io.willow.spi.RowScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the indexes with scans, by which earlier releases replay the same log. */
class LockIndexTest {
  private final Random random = new Random(1);
  private final RandomLocks locks = new RandomLocks(random);

  @Test
  void groupsHaveExactlyTheOverlappingScopes() {
    NavigableMap<Long, RowScope> scopes = new TreeMap<>();
    ScopeIndex<Long, RowScope> index = new ScopeIndex<>(List.of("day", "region", "tenant"));
    for (long id = 0; id < 2_000; id++) {
      scopes.put(id, locks.createScope());
      index.put(id, scopes.get(id), scopes.get(id));
      long removedId = random.nextLong(id + 1);
      if (scopes.remove(removedId) instanceof RowScope removed) {
        index.remove(removedId, removed);
      }
      RowScope query = locks.createScope();

      assertThat(
              index.findGroups(query).stream()
                  .flatMap(group -> group.keySet().stream())
                  .sorted()
                  .toList())
          .isEqualTo(selectIds(scopes, query::mayOverlap));
    }
  }

  @Test
  void sortedScopesEqualATree() {
    SortedScopes actual = new SortedScopes();
    NavigableMap<Long, RowScope> expected = new TreeMap<>();
    for (int step = 0; step < 20_000; step++) {
      long id = step / 20L + random.nextInt(100);
      // Phases of growth and of shrinking.
      if (random.nextInt(10) < (step / 500 % 2 == 0 ? 8 : 1)) {
        RowScope scope = locks.createScope();
        assertThat(actual.putScope(id, scope)).isSameAs(expected.put(id, scope));
      } else {
        id = random.nextBoolean() || expected.isEmpty() ? id : expected.firstKey();
        assertThat(actual.removeScope(id)).isSameAs(expected.remove(id));
      }
      RowScope query = locks.createScope();
      List<Long> earlierIds = List.copyOf(expected.headMap(id, false).descendingKeySet());
      int skippedCount = 0;
      while (skippedCount < Math.min(2, earlierIds.size())
          && !expected.get(earlierIds.get(skippedCount)).mayOverlap(query)) {
        skippedCount++;
      }

      assertThat(actual.isEmpty()).isEqualTo(expected.isEmpty());
      assertThat(actual.findPreviousId(id)).isEqualTo(expected.lowerKey(id));
      assertThat(actual.findNextId(id))
          .isEqualTo(Objects.requireNonNullElse(expected.higherKey(id), Long.MAX_VALUE));
      assertThat(actual.streamIds(id).boxed().toList())
          .isEqualTo(List.copyOf(expected.tailMap(id, false).keySet()));
      assertThat(actual.findPreviousOverlap(id, query, 2))
          .isEqualTo(skippedCount < earlierIds.size() ? earlierIds.get(skippedCount) : null);
    }
  }

  @Test
  void queueFindsTheJobsThatAScanFinds() {
    LockQueue queue = new LockQueue();
    NavigableMap<Long, RowScope> scopes = new TreeMap<>();
    for (long id = 0; id < 2_000; id++) {
      scopes.put(id, locks.createScope());
      queue.addJob(id, scopes.get(id));
      long removedId = random.nextLong(id + 1);
      scopes.remove(removedId);
      queue.removeJob(removedId);
      long afterId = random.nextLong(id + 1);
      RowScope query = scopes.getOrDefault(random.nextLong(id + 1), locks.createScope());
      LongPredicate filter = jobId -> jobId % 3 == 0;
      long lastId = queue.findCoveringJob(afterId, query, filter);
      List<Long> visitedIds = new ArrayList<>();
      queue.visitOverlappingJobs(afterId, lastId, query, jobId -> !visitedIds.add(jobId));

      assertThat(lastId)
          .isEqualTo(
              selectIds(scopes.tailMap(afterId, false), scope -> scope.covers(query)).stream()
                  .filter(filter::test)
                  .findFirst()
                  .orElse(Long.MAX_VALUE));
      assertThat(visitedIds.stream().sorted().toList())
          .isEqualTo(selectIds(scopes.subMap(afterId, false, lastId, true), query::mayOverlap));
    }
  }

  @Test
  void mergedQueuesHaveTheJobsOfAllAliases() {
    LocationQueues queues = new LocationQueues();
    LocationIndex<Set<Long>> unmerged = new LocationIndex<>();
    Map<Long, List<LocationLock>> locksById = new TreeMap<>();
    for (long id = 0; id < 1_000; id++) {
      locksById.put(id, List.of(locks.createLocation(true), locks.createLocation(true)));
      for (LocationLock lock : locksById.get(id)) {
        queues.addJob(id, lock);
        unmerged.computeIfAbsent(lock, TreeSet::new).add(id);
      }
      long removedId = random.nextLong(id + 1);
      for (LocationLock lock : locksById.get(removedId)) {
        queues.removeJob(removedId, lock);
        unmerged.computeIfAbsent(lock, TreeSet::new).remove(removedId);
      }
      LocationLock query = locks.createLocation(false);

      assertThat(
              queues.findAliasQueues(query).stream()
                  .flatMap(queue -> queue.getScopes().streamIds(-1).boxed())
                  .collect(Collectors.toSet()))
          .isEqualTo(
              unmerged.findAliases(query).stream()
                  .flatMap(Set::stream)
                  .collect(Collectors.toSet()));
    }
  }

  private static List<Long> selectIds(Map<Long, RowScope> scopes, Predicate<RowScope> filter) {
    return scopes.keySet().stream().filter(id -> filter.test(scopes.get(id))).toList();
  }
}

package io.willow.coordinator.backup;

import io.willow.coordinator.dependency.ScopeIndex;
import io.willow.coordinator.state.Segment;
import io.willow.coordinator.state.SegmentPage;
import io.willow.coordinator.state.TableVersion;
import io.willow.spi.RowScope;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The segments of earlier versions that one version of a table lacks. Versions share pages, so it
 * reads each page at most once, however many jobs have pinned it.
 */
final class LostSegments {
  private final @Nullable TableVersion current;
  private final Set<Long> keptPageIds;
  private final Map<Long, ScopeIndex<Integer, RowScope>> lostRowsByPageId = new HashMap<>();
  private @Nullable Set<Segment> keptSegments;

  /** A null {@code current} lacks every segment. */
  LostSegments(@Nullable TableVersion current) {
    this.current = current;
    keptPageIds =
        current == null
            ? Set.of()
            : current.files().pages().stream().map(SegmentPage::id).collect(Collectors.toSet());
  }

  /** Returns whether a lost segment of {@code pinned} may have some of {@code rows}. */
  boolean mayOverlap(TableVersion pinned, RowScope rows) {
    for (SegmentPage page : pinned.files().pages()) {
      if (!keptPageIds.contains(page.id())
          && lostRowsByPageId
              .computeIfAbsent(page.id(), _ -> indexLostRows(pinned.files().readPage(page)))
              .hasOverlappingEntry(rows, rows::mayOverlap)) {
        return true;
      }
    }
    return false;
  }

  private ScopeIndex<Integer, RowScope> indexLostRows(List<Segment> segments) {
    Set<Segment> kept = getKeptSegments();
    List<RowScope> lostRows =
        segments.stream()
            .filter(segment -> !kept.contains(segment))
            .map(LostSegments::getRows)
            .toList();
    ScopeIndex<Integer, RowScope> index =
        new ScopeIndex<>(lostRows.isEmpty() ? Set.of() : lostRows.getFirst().ranges().keySet());
    for (int position = 0; position < lostRows.size(); position++) {
      index.put(position, lostRows.get(position), lostRows.get(position));
    }
    return index;
  }

  private Set<Segment> getKeptSegments() {
    if (keptSegments == null) {
      keptSegments = current == null ? Set.of() : new HashSet<>(current.segments());
    }
    return keptSegments;
  }

  private static RowScope getRows(Segment segment) {
    return RowScope.parseDirectoryNames(
        segment.getPartitionValues().entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue())
            .toList());
  }
}

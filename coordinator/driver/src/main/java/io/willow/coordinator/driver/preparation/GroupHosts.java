package io.willow.coordinator.driver.preparation;

import io.willow.columnar.WillowException;
import io.willow.filesystem.BlockHosts;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.ScanSplit;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The hosts that store the first split of each group of a scan, in a file system such as HDFS. They
 * only influence placement, so the drivers of a job need not agree on them.
 */
final class GroupHosts {
  static final GroupHosts NONE = new GroupHosts();

  /** The lookups of this many groups are concurrent. */
  private static final int WINDOW_GROUP_COUNT = 256;

  private final List<List<String>> hostsByGroup = new ArrayList<>();

  private GroupHosts() {}

  /** Returns whether a local read of {@code file} saves more than the lookup of its hosts costs. */
  static boolean isWorthLocating(DataFile file) {
    return file.length() >= SplitList.MIN_LARGE_BLOCK_BYTES
        && FileStores.getCapabilities(file.location()).hasBlockHosts();
  }

  static GroupHosts locateGroups(SplitList splits, FileStore store) {
    GroupHosts located = new GroupHosts();
    Map<String, String> internedHosts = new HashMap<>();
    try {
      for (int first = 0; first < splits.getGroupCount(); first += WINDOW_GROUP_COUNT) {
        List<ScanSplit> window = splits.readFirstSplits(first, first + WINDOW_GROUP_COUNT);
        Map<DataFile, List<BlockHosts>> blocksByFile =
            ConcurrentIo.map(
                    window.stream()
                        .map(ScanSplit::file)
                        .filter(GroupHosts::isWorthLocating)
                        .distinct(),
                    file -> Map.entry(file, store.locateBlocks(file)))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        for (ScanSplit split : window) {
          located.hostsByGroup.add(
              blocksByFile.getOrDefault(split.file(), List.of()).stream()
                  .filter(block -> block.end() > split.offset() + split.length() / 2)
                  .limit(1)
                  .flatMap(block -> block.hosts().stream())
                  .map(host -> internedHosts.computeIfAbsent(host, _ -> host))
                  .toList());
        }
      }
    } catch (UncheckedIOException | WillowException _) {
      // The remaining groups run anywhere, and their tasks wait for the store or report its error.
    }
    return located;
  }

  List<String> getHosts(int groupIndex) {
    return groupIndex < hostsByGroup.size() ? hostsByGroup.get(groupIndex) : List.of();
  }
}

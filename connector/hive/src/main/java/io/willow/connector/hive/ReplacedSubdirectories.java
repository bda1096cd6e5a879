package io.willow.connector.hive;

import io.willow.connector.hive.DirectoryWalker.Node;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import io.willow.spi.TableRecord;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Selects the files that an overwrite deletes although its table does not read them. Recursive
 * readers would take them for rows of the replaced partitions.
 */
final class ReplacedSubdirectories {
  /** Hive writes each branch of a UNION ALL to such a directory. */
  private static final Pattern HIVE_SUBDIRECTORY = Pattern.compile("HIVE_UNION_SUBDIR_\\d+");

  private final FileStore store;
  private final String root;
  private final String resolvedRoot;
  private final Set<String> otherLocations;
  private final List<String> otherPatterns;

  private ReplacedSubdirectories(
      FileStore store, HiveDefinition table, List<TableRecord> otherTables) {
    this.store = store;
    root = table.location();
    resolvedRoot = store.resolveLocation(root);
    otherLocations =
        Stream.concat(
                table.partitionLocations().values().stream(),
                otherTables.stream()
                    .filter(other -> !isAlias(other, table))
                    .flatMap(other -> HiveConnector.listLocations(other).stream()))
            .map(store::resolveLocation)
            .collect(Collectors.toSet());
    otherPatterns = otherLocations.stream().filter(PathGlobs::isPattern).toList();
  }

  private boolean isAlias(TableRecord other, HiveDefinition table) {
    return !table.partitionColumns().isEmpty()
        && other.partitionColumns().equals(table.partitionColumns())
        && HiveConnector.listLocations(other).stream()
            .map(store::resolveLocation)
            .allMatch(resolvedRoot::equals);
  }

  /**
   * {@code subdirectories} are the children of the replaced partitions that {@code table} skips.
   */
  static Stream<Node> listFiles(
      FileStore store,
      HiveDefinition table,
      Collection<Node> subdirectories,
      Supplier<List<TableRecord>> otherTables) {
    // Unlike a partition's directory, a table's location often has unrelated subdirectories.
    List<Node> candidates =
        subdirectories.stream()
            // A directory such as hour=1 is a partition of some other table.
            .filter(node -> node.plainDepth() > 0)
            .filter(
                node ->
                    !table.partitionColumns().isEmpty()
                        || HIVE_SUBDIRECTORY.matcher(node.entry().getName()).matches())
            .toList();
    return candidates.isEmpty()
        ? Stream.of()
        : new DirectoryWalker(store, table.options())
            .listFiles(
                candidates.stream(),
                new ReplacedSubdirectories(store, table, otherTables.get())::isOwned);
  }

  private boolean isInOtherLocation(String path) {
    int separator = path.lastIndexOf('/');
    return otherLocations.contains(path)
        || otherPatterns.stream().anyMatch(pattern -> matchesPath(pattern, path))
        || (separator > 0 && isInOtherLocation(path.substring(0, separator)));
  }

  private static boolean matchesPath(String pattern, String path) {
    String[] globs = pattern.split("/", -1);
    String[] names = path.split("/", -1);
    return globs.length == names.length
        && IntStream.range(0, names.length)
            .allMatch(
                index ->
                    globs[index].equals(names[index])
                        || PathGlobs.compilePattern(globs[index]).test(names[index]));
  }

  /** Excludes links, and the locations of other tables, other partitions and streaming queries. */
  private boolean isOwned(Node node) {
    String location = node.entry().location();
    String path = resolvedRoot + location.substring(root.length());
    if (isInOtherLocation(path)) {
      return false;
    }
    return !node.isDirectory()
        || (store.resolveLocation(location).equals(path)
            && ConcurrentIo.callUnchecked(() -> store.listDirectory(location))
                .noneMatch(
                    entry ->
                        entry.getName().equals(ForeignLogs.STREAMING_LOG)
                            || ForeignLogs.findTableFormat(store, entry) != null));
  }
}

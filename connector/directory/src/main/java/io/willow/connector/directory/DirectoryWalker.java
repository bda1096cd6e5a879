package io.willow.connector.directory;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.PartitionNames.Segment;
import io.willow.filesystem.BackupLocations;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.format.FileOptions;
import io.willow.spi.Globs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Lists a table's files lazily and in a fixed order: a directory's files, then its subdirectories.
 * Sibling directories are listed concurrently, and only the start of each is held.
 */
final class DirectoryWalker {
  private static final int MAX_DEPTH = 64;
  private static final int PREFETCHED_ENTRY_COUNT = 1000;

  /**
   * A file or directory of a table.
   *
   * @param segments the {@code column=value} directories from the table's root down to it
   * @param basePath the directory above the first of those, or else the nearest directory
   * @param plainDepth how many other directories lie between it and the root
   * @param isCommitted whether a file with a name is table data
   */
  record Node(
      FileEntry entry,
      List<Segment> segments,
      String basePath,
      int plainDepth,
      Predicate<String> isCommitted) {
    static Node ofRoot(FileEntry entry, List<Segment> segments) {
      return new Node(entry, segments, entry.location(), 0, _ -> true);
    }

    boolean isDirectory() {
      return entry.isDirectory();
    }
  }

  private final FileStore store;
  private final ConcurrentIo.Mapper<String, Stream<FileEntry>> directoryLister;
  private final Function<String, PinnedListing> pinnedListings;
  private final Predicate<String> nameFilter;
  private final boolean findsPartitions;

  /** Complete listings from this job's sample of the table, which its scans need not repeat. */
  private final Map<String, List<FileEntry>> entriesByDirectory = new ConcurrentHashMap<>();

  DirectoryWalker(FileStore store, FileOptions options) {
    this(store, options, store::listDirectory, _ -> new PinnedListing(null));
  }

  DirectoryWalker(
      FileStore store,
      FileOptions options,
      ConcurrentIo.Mapper<String, Stream<FileEntry>> directoryLister,
      Function<String, PinnedListing> pinnedListings) {
    this.directoryLister = directoryLister;
    this.pinnedListings = pinnedListings;
    this.store = store;
    nameFilter = options.get("pathglobfilter").map(Globs::compilePattern).orElse(_ -> true);
    findsPartitions =
        !options.getFlag("recursivefilelookup", false)
            || options.has(DirectoryDefinition.DECLARED_PARTITIONS);
  }

  /** Spark's rule: {@code _SUCCESS} and {@code .x.crc} are hidden, but {@code _day=1} is not. */
  static boolean isHidden(String name) {
    return name.startsWith(".")
        || (name.startsWith("_") && !name.contains("="))
        || name.endsWith("._COPYING_");
  }

  /** Returns the files beneath {@code directory} that any reader may take for data. */
  static Stream<FileEntry> listAllFiles(FileStore store, String directory) {
    return new DirectoryWalker(store, FileOptions.of(Map.of()))
        .listFiles(Stream.of(Node.ofRoot(FileEntry.ofDirectory(directory), List.of())), _ -> true)
        .map(Node::entry);
  }

  /**
   * Returns the files at or beneath {@code nodes}, without any node that {@code filter} rejects.
   */
  Stream<Node> listFiles(Stream<Node> nodes, Predicate<Node> filter) {
    return concatenate(
        ConcurrentIo.map(nodes.filter(filter), this::prefetchChildren)
            .map(
                children -> {
                  List<Node> directories = new ArrayList<>();
                  Stream<Node> files =
                      children.filter(
                          child ->
                              child.isDirectory() ? !directories.add(child) : filter.test(child));
                  Stream<Supplier<Stream<Node>>> parts =
                      Stream.of(
                          () -> files,
                          () ->
                              directories.isEmpty()
                                  ? Stream.of()
                                  : listFiles(directories.stream(), filter));
                  return concatenate(parts.map(Supplier::get));
                }));
  }

  private Stream<Node> prefetchChildren(Node node) throws IOException {
    Iterator<Node> children = listChildren(node, /* isPinned= */ true).iterator();
    List<Node> first = new ArrayList<>();
    while (first.size() < PREFETCHED_ENTRY_COUNT && children.hasNext()) {
      first.add(children.next());
    }
    return Stream.concat(first.stream(), toStream(children));
  }

  /**
   * Returns the visible entries of a directory, or a file itself. All calls with {@code isPinned}
   * return the same.
   */
  Stream<Node> listChildren(Node node, boolean isPinned) throws IOException {
    if (!node.isDirectory()) {
      return Stream.of(node).filter(file -> isData(file.entry));
    }
    String directory = node.entry.location();
    if (node.segments.size() + node.plainDepth > MAX_DEPTH) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s is more than %d directories deep; a symbolic link may form a cycle"
              .formatted(directory, MAX_DEPTH));
    }
    List<FileEntry> kept = entriesByDirectory.get(directory);
    ConcurrentIo.Call<Stream<FileEntry>> lister =
        () ->
            (kept == null ? directoryLister.apply(directory) : kept.stream())
                .filter(entry -> isVisible(node, entry))
                .filter(entry -> entry.isDirectory() || node.isCommitted.test(entry.getName()));
    PinnedListing listing = pinnedListings.apply(directory);
    return (isPinned || listing.isPinned() ? listing.listEntries(directory, lister) : lister.call())
        .map(entry -> createChild(node, entry));
  }

  private boolean isVisible(Node parent, FileEntry entry) {
    if (entry.getName().equals(BackupLocations.MARKER)
        && !entry.isDirectory()
        && parent.segments.size() + parent.plainDepth > 0) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "The file %s marks a location of cluster backups, which jobs cannot replace or read as a part of another directory. Use another directory, or move the backups"
              .formatted(entry.location()));
    }
    ForeignLogs.rejectTableFormat(store, entry);
    return !isHidden(entry.getName()) && (entry.isDirectory() || isData(entry));
  }

  /** Returns whether a file at {@code relativePath} would be listed. */
  boolean isListed(String relativePath) {
    List<String> names = List.of(relativePath.split("/", -1));
    return names.stream().noneMatch(DirectoryWalker::isHidden) && nameFilter.test(names.getLast());
  }

  /** Empty files are markers, such as {@code day=1_$folder$}, or the output of idle tasks. */
  private boolean isData(FileEntry file) {
    return file.length() > 0 && nameFilter.test(file.getName());
  }

  private Node createChild(Node parent, FileEntry entry) {
    if (!entry.isDirectory()) {
      return new Node(
          entry, parent.segments, parent.basePath, parent.plainDepth, parent.isCommitted);
    }
    Segment segment = findsPartitions ? PartitionNames.parseName(entry.getName()) : null;
    if (segment == null) {
      String basePath = parent.segments.isEmpty() ? entry.location() : parent.basePath;
      return new Node(entry, parent.segments, basePath, parent.plainDepth + 1, parent.isCommitted);
    }
    List<Segment> segments = new ArrayList<>(parent.segments);
    segments.add(segment);
    return new Node(entry, segments, parent.basePath, parent.plainDepth, parent.isCommitted);
  }

  /** Uses {@code entries}, which are all of {@code directory}, instead of listing it. */
  void setEntries(String directory, List<FileEntry> entries) {
    entriesByDirectory.put(directory, entries);
  }

  /** Keeps only the entries, because several partitions may share {@code directory}. */
  void keepListing(Node directory, List<Node> children) {
    entriesByDirectory.putIfAbsent(
        directory.entry.location(), children.stream().map(Node::entry).toList());
  }

  /** Unlike {@link Stream#flatMap}, this does not buffer a whole part when it is iterated. */
  private static Stream<Node> concatenate(Stream<Stream<Node>> parts) {
    return toStream(
        new Iterator<>() {
          private final Iterator<Stream<Node>> remainingParts = parts.iterator();
          private Iterator<Node> part = Collections.emptyIterator();

          @Override
          public boolean hasNext() {
            while (!part.hasNext() && remainingParts.hasNext()) {
              part = remainingParts.next().iterator();
            }
            return part.hasNext();
          }

          @Override
          public Node next() {
            if (!hasNext()) {
              throw new NoSuchElementException();
            }
            return part.next();
          }
        });
  }

  private static Stream<Node> toStream(Iterator<Node> nodes) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(nodes, Spliterator.ORDERED), false);
  }
}

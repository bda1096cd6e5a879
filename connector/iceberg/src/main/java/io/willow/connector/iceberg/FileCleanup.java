package io.willow.connector.iceberg;

import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ReachableFileUtil;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.util.PropertyUtil;

/**
 * Deletes files that no snapshot of a table references. A reference takes 8 bytes of heap: the hash
 * of the file's name and that of its directory, which all spellings of a path share. A collision
 * only spares a file.
 */
final class FileCleanup {
  private static final int CONCURRENT_MANIFESTS = 4;

  private FileCleanup() {}

  /**
   * Deletes those of {@code paths} that are unreferenced. The library's expiry proposes the file of
   * every deleted entry, but a Puffin file may hold other deletion vectors, and a file may have
   * been added again.
   */
  static void deleteExpiredFiles(Table table, Collection<String> paths) throws IOException {
    long[] referenced = listReferences(table).sorted().toArray();
    ConcurrentIo.forEach(
        paths.stream().filter(path -> Arrays.binarySearch(referenced, hashName(path)) < 0),
        table.io()::deleteFile);
  }

  /** Deletes the unreferenced files under the table's location, such as those of killed writers. */
  static void deleteOrphanFiles(Table table, FileStore store, Instant olderThan)
      throws IOException {
    ValidationException.check(
        PropertyUtil.propertyAsBoolean(table.properties(), TableProperties.GC_ENABLED, true),
        "its property gc.enabled is false");
    long[] referenced = listReferences(table).sorted().toArray();
    Deque<String> directories = new ArrayDeque<>(List.of(StoreFileIo.toLocation(table.location())));
    while (!directories.isEmpty()) {
      Stream<FileEntry> orphans =
          store
              .listDirectory(directories.pop())
              .filter(entry -> entry.getName().matches("[^._].*|.*=.*"))
              .filter(entry -> !entry.isDirectory() || !directories.add(entry.location()))
              .filter(entry -> entry.modifiedMillis() < olderThan.toEpochMilli())
              .filter(entry -> Arrays.binarySearch(referenced, hashName(entry.location())) < 0);
      ConcurrentIo.forEach(orphans, entry -> store.deleteFile(entry.location()));
    }
  }

  private static LongStream listReferences(Table table) {
    LongStream.Builder hashes = LongStream.builder();
    Stream.of(
            ReachableFileUtil.metadataFileLocations(table, false),
            ReachableFileUtil.manifestListLocations(table),
            ReachableFileUtil.statisticsFilesLocations(table),
            List.of("metadata/version-hint.text"))
        .forEach(paths -> paths.forEach(path -> hashes.add(hashName(path))));
    Set<String> visited = new HashSet<>();
    StreamSupport.stream(table.snapshots().spliterator(), false)
        .flatMap(snapshot -> snapshot.allManifests(table.io()).stream())
        .filter(manifest -> visited.add(manifest.path()))
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_MANIFESTS, manifest -> readReferences(table, manifest)))
        .forEach(references -> Arrays.stream(references).forEach(hashes));
    return hashes.build();
  }

  private static long[] readReferences(Table table, ManifestFile manifest) {
    ManifestReader<? extends ContentFile<?>> reader =
        manifest.content() == ManifestContent.DATA
            ? ManifestFiles.read(manifest, table.io(), table.specs())
            : ManifestFiles.readDeleteManifest(manifest, table.io(), table.specs());
    try (var files = IcebergErrors.openStream(table.name(), reader.select(List.of("file_path")))) {
      return Stream.concat(Stream.of(manifest.path()), files.map(ContentFile::location))
          .mapToLong(FileCleanup::hashName)
          .toArray();
    }
  }

  private static long hashName(String path) {
    String plain = path.replace("//", "/");
    String name = plain.substring(plain.lastIndexOf('/', plain.lastIndexOf('/') - 1) + 1);
    return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
  }
}

package io.willow.connector.iceberg;

import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ReachableFileUtil;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.util.PropertyUtil;

/**
 * Deletes the files under a table's location that no snapshot references, such as those of killed
 * writers. A reference takes 8 bytes of heap: the hash of its file name. A collision, or the same
 * name in another directory, only spares a file, and no spelling of a path can lose one.
 */
final class OrphanFiles {
  private OrphanFiles() {}

  static void deleteFiles(Table table, FileStore store, Instant olderThan) throws IOException {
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
            List.of("version-hint.text"))
        .forEach(paths -> paths.forEach(path -> hashes.add(hashName(path))));
    Set<String> visited = new HashSet<>();
    for (Snapshot snapshot : table.snapshots()) {
      for (ManifestFile manifest : snapshot.allManifests(table.io())) {
        if (visited.add(manifest.path())) {
          hashes.add(hashName(manifest.path()));
          ManifestReader<? extends ContentFile<?>> reader =
              manifest.content() == ManifestContent.DATA
                  ? ManifestFiles.read(manifest, table.io(), table.specs())
                  : ManifestFiles.readDeleteManifest(manifest, table.io(), table.specs());
          try (var files =
              IcebergErrors.openStream(table.name(), reader.select(List.of("file_path")))) {
            files.forEach(file -> hashes.add(hashName(file.location())));
          }
        }
      }
    }
    return hashes.build();
  }

  private static long hashName(String path) {
    String name = path.substring(path.lastIndexOf('/') + 1);
    return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
  }
}

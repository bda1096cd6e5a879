package io.willow.connector.directory;

import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import java.io.IOException;
import java.util.List;

/** A superseded task can create its table's directory again after that was moved or deleted. */
public final class OrphanedStaging {
  private OrphanedStaging() {}

  /**
   * Deletes {@code directory} if it has staging directories and nothing else. Without a log, no
   * commit refers to their files, and a later one that lacks a file is refused or rolled back.
   */
  public static void deleteIfOrphaned(FileStore store, String directory) throws IOException {
    String metadataDirectory = directory + "/" + DirectoryLog.DIRECTORY_NAME;
    String stagingRoot = new DirectoryLog(store, directory).getStagingRoot();
    if (hasOnlyEntry(store, directory, metadataDirectory)
        && hasOnlyEntry(store, metadataDirectory, stagingRoot)) {
      store.deleteDirectory(stagingRoot);
      store.deleteEmptyDirectory(metadataDirectory);
      store.deleteEmptyDirectory(directory);
    }
  }

  private static boolean hasOnlyEntry(FileStore store, String directory, String location)
      throws IOException {
    return store
        .listDirectory(directory)
        .limit(2)
        .map(FileEntry::location)
        .toList()
        .equals(List.of(location));
  }
}

package io.willow.filesystem;

import io.willow.plan.file.DataFile;

/**
 * A file or a directory in a listing.
 *
 * @param version as in {@link DataFile}; empty for a directory
 */
public record FileEntry(
    String location, boolean isDirectory, long length, String version, long modifiedMillis) {
  public static FileEntry ofDirectory(String location) {
    return new FileEntry(location, true, 0, "", 0);
  }

  public String getName() {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  public DataFile toDataFile() {
    return new DataFile(location, length, version);
  }
}

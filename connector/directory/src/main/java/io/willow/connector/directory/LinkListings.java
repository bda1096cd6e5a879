package io.willow.connector.directory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists the symbolic links and subdirectories of local directories. Adding, removing or replacing
 * one changes the directory's modification time, so an unchanged directory costs one {@code stat}.
 */
final class LinkListings {
  /** A change within this time of the last one may leave the modification time as it is. */
  private static final Duration TIME_RESOLUTION = Duration.ofMinutes(1);

  private static final int ENTRY_BYTES = 256;

  private static final Cache<Version, List<Entry>> LISTINGS =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 64 / ENTRY_BYTES)
          .<Version, List<Entry>>weigher((_, entries) -> 1 + entries.size())
          .build();

  record Entry(String name, boolean isLink) {}

  private record Version(String directory, @Nullable Object fileKey, FileTime modificationTime) {}

  private LinkListings() {}

  /** Returns the visible entries that are no regular files, in name order. */
  static List<Entry> listEntries(Path directory) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
    if (!attributes.isDirectory()) {
      return List.of();
    }
    Version version =
        new Version(directory.toString(), attributes.fileKey(), attributes.lastModifiedTime());
    List<Entry> entries = LISTINGS.getIfPresent(version);
    if (entries == null) {
      boolean isSettled =
          version.modificationTime.toInstant().plus(TIME_RESOLUTION).isBefore(Instant.now());
      entries = readEntries(directory);
      if (isSettled) {
        LISTINGS.put(version, entries);
      }
    }
    return entries;
  }

  private static List<Entry> readEntries(Path directory) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
      for (Path child : children) {
        String name = String.valueOf(child.getFileName());
        try {
          BasicFileAttributes attributes =
              Files.readAttributes(child, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
          if (!attributes.isRegularFile() && !DirectoryWalker.isHidden(name)) {
            entries.add(new Entry(name, attributes.isSymbolicLink()));
          }
        } catch (NoSuchFileException _) {
          // A running job has deleted it.
        }
      }
    }
    entries.sort(Comparator.comparing(Entry::name));
    return List.copyOf(entries);
  }
}

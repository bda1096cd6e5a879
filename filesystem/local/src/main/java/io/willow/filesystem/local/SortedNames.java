package io.willow.filesystem.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Lists the names in a local directory in order. Sorting needs all of them on the heap, so only a
 * few large directories are sorted at once, and their names are then kept compressed.
 */
final class SortedNames {
  private static final int MAX_NAME_COUNT = 2_000_000;
  private static final int MAX_UNCOMPRESSED_COUNT = 4096;
  private static final Semaphore LARGE_SORTS = new Semaphore(2, true);

  private SortedNames() {}

  static Stream<String> listNames(Path directory) throws IOException {
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
      Iterator<Path> paths = stream.iterator();
      List<String> names = new ArrayList<>();
      if (addNames(paths, names, MAX_UNCOMPRESSED_COUNT)) {
        return names.stream();
      }
      LARGE_SORTS.acquireUninterruptibly();
      try {
        if (!addNames(paths, names, MAX_NAME_COUNT)) {
          throw new WillowException(
              ErrorCode.LIMIT_EXCEEDED,
              "Directory %s has more than %,d entries; partition it"
                  .formatted(directory, MAX_NAME_COUNT));
        }
        return compressNames(names).stream().flatMap(SortedNames::decompressNames);
      } finally {
        LARGE_SORTS.release();
      }
    } catch (DirectoryIteratorException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /** Returns false if there are more than {@code maxCount} names, and otherwise sorts them. */
  private static boolean addNames(Iterator<Path> paths, List<String> names, int maxCount) {
    while (paths.hasNext()) {
      if (names.size() == maxCount) {
        return false;
      }
      Path path = paths.next();
      String name = String.valueOf(path.getFileName());
      // The decoded name would address another file, so this one would seem deleted.
      if (!path.endsWith(name) && !LocalFileStore.isHidden(name)) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED, "The name of " + path + " is not valid UTF-8; rename it");
      }
      names.add(name);
    }
    Collections.sort(names);
    return true;
  }

  private static List<byte[]> compressNames(List<String> names) throws IOException {
    List<byte[]> pages = new ArrayList<>();
    for (int start = 0; start < names.size(); start += MAX_UNCOMPRESSED_COUNT) {
      int end = Math.min(names.size(), start + MAX_UNCOMPRESSED_COUNT);
      ByteArrayOutputStream page = new ByteArrayOutputStream();
      try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
          OutputStream output = new DeflaterOutputStream(page, deflater)) {
        output.write(String.join("/", names.subList(start, end)).getBytes(UTF_8));
      }
      pages.add(page.toByteArray());
    }
    return pages;
  }

  private static Stream<String> decompressNames(byte[] page) {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(page))) {
      return Arrays.stream(new String(input.readAllBytes(), UTF_8).split("/", -1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

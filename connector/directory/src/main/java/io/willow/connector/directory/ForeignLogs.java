package io.willow.connector.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.BufferedInputFile;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.RangeInputStream;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** The logs in which other systems record which files of a directory are table data. */
final class ForeignLogs {
  static final String STREAMING_LOG = "_spark_metadata";

  private static final Map<String, String> TABLE_FORMATS =
      Map.of("_delta_log", "Delta Lake", ".hoodie", "Hudi");
  private static final Pattern BATCH_NAME = Pattern.compile("(\\d{1,18})(\\.compact)?");
  private static final Pattern ACID_DIRECTORY =
      Pattern.compile(
          "delete_delta_\\d+_\\d+.*|delta_\\d{7,}_\\d{7,}_(\\d{4}|v\\d{7,})|(delta_\\d{7}_|base_)\\d{7}(_v\\d+)?");

  /** A transaction id above 7 digits looks like a date, so the directory's files decide. */
  private static final Pattern POSSIBLE_ACID_DIRECTORY =
      Pattern.compile("(delta_\\d{7,}_|base_)\\d{8,}(_v\\d+)?");

  private static final Pattern ACID_FILE =
      Pattern.compile("bucket_\\d{5}(_\\d+)?|_orc_acid_version|_metadata_acid");
  private static final JsonFactory JSON = new JsonFactory();

  private ForeignLogs() {}

  /** Throws if {@code entry} shows that the files beside it include deleted rows. */
  static void rejectTableFormat(FileStore store, FileEntry entry) {
    String name = entry.getName();
    String format = TABLE_FORMATS.get(name);
    if (ACID_DIRECTORY.matcher(name).matches()
        || (POSSIBLE_ACID_DIRECTORY.matcher(name).matches()
            && hasChild(store, entry, ACID_FILE.asMatchPredicate()))) {
      format = "Hive ACID";
    } else if (name.equals("metadata")
        && hasChild(store, entry, child -> child.contains(".metadata.json"))) {
      format = "Iceberg";
    }
    if (format != null) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "%s belongs to a %s table, whose files include deleted rows. %s"
              .formatted(
                  entry.location(),
                  format,
                  format.equals("Iceberg")
                      ? "Read the table through its catalog"
                      : "Write the table as plain Parquet first"));
    }
  }

  private static boolean hasChild(FileStore store, FileEntry entry, Predicate<String> matchesName) {
    return entry.isDirectory()
        && ConcurrentIo.callUnchecked(() -> store.listDirectory(entry.location()))
            .map(FileEntry::getName)
            .anyMatch(matchesName);
  }

  /** Throws if {@code directory} is a file, a partition or the data directory of such a table. */
  static void rejectEnclosingTable(FileStore store, String directory) throws IOException {
    List<String> logs = new ArrayList<>();
    for (String path = directory; path.matches(".*/(data|[^/=]+=[^/]*|\\d+|[^/]*\\.parquet)"); ) {
      path = path.substring(0, path.lastIndexOf('/'));
      for (String name : List.of("_delta_log", ".hoodie", "metadata")) {
        logs.add(path + "/" + name);
      }
    }
    ConcurrentIo.forEach(
        logs.stream().filter(log -> isAllowed(store, log)),
        log -> {
          if (store.findEntry(log) instanceof FileEntry entry) {
            rejectTableFormat(store, entry);
          }
        });
  }

  private static boolean isAllowed(FileStore store, String location) {
    try {
      store.checkAllowed(location);
      return true;
    } catch (WillowException | IOException _) {
      return false;
    }
  }

  /** Returns the test of whether Structured Streaming has committed a file, by its unique name. */
  static Predicate<String> readStreamingLog(FileStore store, String logDirectory)
      throws IOException {
    NavigableMap<Long, FileEntry> batches = new TreeMap<>();
    long firstBatch = 0;
    for (FileEntry entry : store.listDirectory(logDirectory).toList()) {
      Matcher name = BATCH_NAME.matcher(entry.getName());
      if (name.matches()) {
        long batch = Long.parseLong(name.group(1));
        batches.put(batch, entry);
        firstBatch = name.group(2) == null ? firstBatch : Math.max(firstBatch, batch);
      }
    }
    long[] hashes =
        ConcurrentIo.map(
                batches.tailMap(firstBatch).values().stream(),
                batch -> readNameHashes(store, batch.toDataFile()))
            .flatMapToLong(Arrays::stream)
            .sorted()
            .toArray();
    return name -> Arrays.binarySearch(hashes, hashName(name)) >= 0;
  }

  private static long[] readNameHashes(FileStore store, DataFile batch) throws IOException {
    LongStream.Builder hashes = LongStream.builder();
    try (InputFile input = BufferedInputFile.readRange(store, batch, 0, 1 << 20)) {
      InputStream content = new RangeInputStream(input, 0, batch.length());
      if (!new String(content.readNBytes(2), UTF_8).equals("v1")) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED, batch.location() + " is not a streaming log of version v1");
      }
      try (JsonParser parser = JSON.createParser(content)) {
        for (JsonToken token; (token = parser.nextToken()) != null; ) {
          if (token == JsonToken.VALUE_STRING && parser.currentName().equals("path")) {
            String path = URI.create(parser.getText()).getPath();
            hashes.add(hashName(path.substring(path.lastIndexOf('/') + 1)));
          }
        }
      }
    } catch (JacksonException | IllegalArgumentException e) {
      throw new WillowException(
          ErrorCode.CORRUPT_FILE, "Cannot read the streaming log " + batch.location(), e);
    }
    return hashes.build().toArray();
  }

  static long hashName(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits();
  }

  static boolean hasStreamingLog(FileStore store, String directory) throws IOException {
    return store.listDirectory(directory + "/" + STREAMING_LOG).findAny().isPresent();
  }

  static WillowException newStreamingOutputError(String directory) {
    return new WillowException(
        ErrorCode.UNSUPPORTED,
        "%s is the output of a streaming query, whose readers would not see other files. If that query has ended for good, delete its directory %s"
            .formatted(directory, STREAMING_LOG));
  }
}

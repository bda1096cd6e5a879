package io.willow.connector.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.file.DataFile;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A change of a directory's files. Every path is relative to the directory.
 *
 * @param id usable in a file name; a directory takes one commit with each id
 * @param token unique to one attempt; empty in the records of earlier releases, which ignore it
 * @param markers files that make outside readers fail while the other steps are incomplete
 */
record DirectoryCommit(
    String id, String token, List<Move> markers, List<Move> added, List<DataFile> removed) {
  private static final String FORMAT = "willow-commit-1";

  /** The publication of a staged file. */
  record Move(String source, String target) {}

  /** Returns a line for each step, with URL-encoded fields. */
  byte[] encode() {
    StringBuilder text = new StringBuilder();
    appendLine(text, FORMAT, token, id);
    markers.forEach(move -> appendLine(text, "marker", move.source, move.target));
    added.forEach(move -> appendLine(text, "add", move.source, move.target));
    removed.forEach(
        file ->
            appendLine(
                text, "remove", file.location(), Long.toString(file.length()), file.version()));
    return text.toString().getBytes(UTF_8);
  }

  private static void appendLine(StringBuilder text, String kind, String... fields) {
    text.append(kind);
    for (String field : fields) {
      text.append(' ').append(URLEncoder.encode(field, UTF_8).replace("%2F", "/"));
    }
    text.append('\n');
  }

  static DirectoryCommit decode(byte[] content, String location) {
    List<List<String>> lines =
        new String(content, UTF_8)
            .lines()
            .map(
                line ->
                    Arrays.stream(line.split(" ", -1))
                        .map(field -> URLDecoder.decode(field, UTF_8))
                        .toList())
            .toList();
    if (lines.isEmpty() || !lines.getFirst().getFirst().equals(FORMAT)) {
      throw new WillowException(
          ErrorCode.CORRUPT_FILE, location + " is not a commit record of format " + FORMAT);
    }
    List<String> header = lines.getFirst();
    if (header.stream().anyMatch(name -> name.contains("/") || name.equals(".."))) {
      throw new WillowException(ErrorCode.CORRUPT_FILE, location + " has the invalid id " + header);
    }
    DirectoryCommit commit =
        new DirectoryCommit(
            header.getLast(),
            header.size() > 2 ? header.get(1) : "",
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    for (List<String> line : lines.subList(1, lines.size())) {
      // Whoever can write the record must not reach other directories through this process.
      boolean isInside = line.stream().noneMatch(path -> ("/" + path + "/").contains("/../"));
      switch (isInside ? line.getFirst() + line.size() : "") {
        case "marker3" -> commit.markers.add(new Move(line.get(1), line.get(2)));
        case "add3" -> commit.added.add(new Move(line.get(1), line.get(2)));
        case "remove4" ->
            commit.removed.add(new DataFile(line.get(1), Long.parseLong(line.get(2)), line.get(3)));
        default ->
            throw new WillowException(
                ErrorCode.CORRUPT_FILE, location + " has the invalid step " + line);
      }
    }
    return commit;
  }
}

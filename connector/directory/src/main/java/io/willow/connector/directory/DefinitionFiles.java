package io.willow.connector.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.spi.TableRecord;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that CREATE TABLE AS commits together with its files. Each is written before the
 * commit's record, so that record decides both: a later driver installs the definition in the
 * catalog, and a job that holds the replaced entry reads the new files with the new definition.
 */
record DefinitionFiles(FileStore store, String directory) {
  private static final Gson GSON = new Gson();
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,10})\\.(.+)\\.definition");

  /**
   * Returns the location of a file that takes effect if {@code commitId} becomes {@code version}.
   */
  String getLocation(String replacedId, long version, String commitId) {
    return "%s/%d.%s.definition".formatted(getSuccessorDirectory(replacedId), version, commitId);
  }

  void writeDefinition(String location, TableRecord definition) throws IOException {
    var _ = store.writeIfAbsent(location, GSON.toJson(definition).getBytes(UTF_8));
  }

  TableRecord readDefinition(String location) throws IOException {
    byte[] content = store.findContent(location);
    if (content == null) {
      throw new WillowException(
          ErrorCode.FILE_NOT_FOUND, "The table definition " + location + " was deleted");
    }
    return GSON.fromJson(new String(content, UTF_8), TableRecord.class);
  }

  /**
   * Returns the definition that has replaced {@code definitionId} as of {@code version}, or null.
   */
  @Nullable TableRecord findSuccessor(String definitionId, long version) throws IOException {
    DirectoryLog log = new DirectoryLog(store, directory);
    for (FileEntry file : store.listDirectory(getSuccessorDirectory(definitionId)).toList()) {
      Matcher name = FILE_NAME.matcher(file.getName());
      if (name.matches()
          && Long.parseLong(name.group(1)) <= version
          && log.isAppliedAs(Long.parseLong(name.group(1)), name.group(2))) {
        return readDefinition(file.location());
      }
    }
    return null;
  }

  private String getSuccessorDirectory(String replacedId) {
    return directory + "/" + DirectoryLog.DIRECTORY_NAME + "/definitions/" + replacedId;
  }
}

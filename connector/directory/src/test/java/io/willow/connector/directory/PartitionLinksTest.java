package io.willow.connector.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.filesystem.ExternalStorage;
import io.willow.spi.RowScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionLinksTest {
  @TempDir Path root;
  private Path published;

  @BeforeEach
  void createDirectory() throws IOException {
    root = root.toRealPath();
    published = Files.createDirectory(root.resolve("published"));
  }

  @Test
  void onlyAReaderLocksLinkedFilesAndPlainSubdirectories() throws IOException {
    Path partition = createLink("day=1", "a");
    Path plain = createLink("plain/deep", "b");
    Path file = Files.createFile(root.resolve("c.csv"));
    Files.createSymbolicLink(plain.resolve("c.csv"), file);
    Files.createSymbolicLink(plain.resolve("cycle"), plain);
    createLink("_hidden", "d");
    assertThat(listTargets(false)).containsExactlyInAnyOrder(partition, plain, file);
    assertThat(listTargets(true)).containsExactly(partition);
  }

  @Test
  void locksCoverEveryTargetOfManyLinks() throws IOException {
    for (int index = 0; index < 300; index++) {
      createLink("n=" + index, "database" + index % 3 + "/table" + index);
    }
    assertThat(listTargets(false))
        .containsExactlyInAnyOrder(
            root.resolve("database0"), root.resolve("database1"), root.resolve("database2"));
  }

  @Test
  void newLinkInAnOldDirectoryIsFound() throws IOException {
    Files.setLastModifiedTime(published, FileTime.fromMillis(0));
    assertThat(listTargets(false)).isEmpty();
    Path target = createLink("plain", "a");
    assertThat(listTargets(false)).containsExactly(target);
  }

  private Path createLink(String name, String targetName) throws IOException {
    Path target = Files.createDirectories(root.resolve(targetName));
    Path link = published.resolve(name);
    Files.createDirectories(link.getParent());
    Files.createSymbolicLink(link, target);
    return target;
  }

  private List<Path> listTargets(boolean isWrite) {
    return new PartitionLinks(ExternalStorage.ofDirectory(root))
        .listTargets(published.toString(), RowScope.ALL, isWrite).stream().map(Path::of).toList();
  }
}

package io.willow.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unpacks a release over an earlier one. */
class NodeProgramTest {
  private static final NodeProgram PROGRAM = NodeProgram.WORKER;

  @TempDir Path directory;

  @BeforeEach
  void setLibraryDirectory() throws IOException {
    System.setProperty("willow.lib", directory.toString());
    Files.createDirectory(PROGRAM.getJarDirectory());
  }

  @AfterEach
  void clearLibraryDirectory() {
    System.clearProperty("willow.lib");
  }

  @Test
  void cacheIsOutdatedByAJarThatWasBuiltBeforeIt() throws IOException {
    Path jar = Files.createFile(PROGRAM.getJarDirectory().resolve("willow-worker.jar"));
    Files.setLastModifiedTime(jar, FileTime.fromMillis(1_000));
    Path oldCache = Files.createFile(PROGRAM.getAotCacheFile());
    assertThat(PROGRAM.hasCurrentAotCache()).isTrue();

    Files.setLastModifiedTime(jar, FileTime.fromMillis(2_000));

    assertThat(PROGRAM.hasCurrentAotCache()).isFalse();
    Files.createFile(PROGRAM.getAotCacheFile());
    PROGRAM.deleteOutdatedAotCaches();
    assertThat(oldCache).doesNotExist();
    assertThat(PROGRAM.hasCurrentAotCache()).isTrue();
  }

  @Test
  void classPathOmitsTheJarsOfEarlierReleases() throws IOException {
    Files.createFile(PROGRAM.getJarDirectory().resolve("library-1.jar"));
    Path jar = Files.createFile(PROGRAM.getJarDirectory().resolve("library-2.jar"));
    Files.writeString(directory.resolve("willow-worker.jars"), "library-2.jar\n");

    assertThat(PROGRAM.getClassPath()).isEqualTo(jar.toString());
  }
}

package io.willow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlFilesTest {
  @TempDir Path directory;

  private void createFiles(String... relativePaths) throws IOException {
    for (String relativePath : relativePaths) {
      Path file = directory.resolve(relativePath);
      Files.createDirectories(file.getParent());
      Files.writeString(file, "SELECT 1");
    }
  }

  @Test
  void listsSqlAndHqlFilesInAnyLetterCase() throws IOException {
    createFiles("a.sql", "b.hql", "c.SQL", "d/e.HQL", "f.Hql");
    SqlFiles.Listing listing = SqlFiles.listFiles(List.of(directory));
    assertThat(listing.jobs())
        .extracting(SqlFiles.JobFile::name)
        .containsExactly("a", "b", "c", "d/e", "f");
    assertThat(listing.formatWarnings()).isEmpty();
  }

  @Test
  void warnsOfEachKindOfOmittedFile() throws IOException {
    createFiles("a.sql", "b.ddl", "c", ".old/d.sql", ".git/HEAD");
    createFiles("1.csv", "2.csv", "3.csv", "4.csv");
    assertThat(SqlFiles.listFiles(List.of(directory)).formatWarnings())
        .map(line -> line.replace(directory + "/", ""))
        .containsExactly(
            "warning: omitted 1 file with a hidden path: .old/d.sql",
            "warning: omitted 4 files with the extension .csv: 1.csv, 2.csv, 3.csv, ...",
            "warning: omitted 1 file with the extension .ddl: b.ddl",
            "warning: omitted 1 file without an extension: c");
  }

  @Test
  void listsNamedFileWithAnyExtension() throws IOException {
    createFiles("a.sql", "b.ddl");
    SqlFiles.Listing listing = SqlFiles.listFiles(List.of(directory, directory.resolve("b.ddl")));
    assertThat(listing.jobs()).extracting(SqlFiles.JobFile::name).containsExactly("a", "b.ddl");
    assertThat(listing.omitted()).isEmpty();
  }
}

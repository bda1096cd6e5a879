package io.willow.filesystem.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.OutputFile;
import io.willow.plan.file.DataFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior of {@link FileStore} that scans and the directory commit protocol rely on. */
public abstract class FileStoreContract {
  private final String directoryName = UUID.randomUUID().toString();

  protected abstract FileStore getStore();

  /** Returns the only location that the store allows. */
  protected abstract String getAllowedDirectory();

  private String resolvePath(String path) {
    return getAllowedDirectory() + "/" + directoryName + "/" + path;
  }

  private DataFile writeText(String path, String text) throws IOException {
    getStore().writeFile(resolvePath(path), new ByteArrayInputStream(text.getBytes(UTF_8)));
    return requireNonNull(getStore().findEntry(resolvePath(path))).toDataFile();
  }

  private String readText(String path) throws IOException {
    return new String(requireNonNull(getStore().findContent(resolvePath(path))), UTF_8);
  }

  private List<String> listNames(String path) throws IOException {
    return getStore().listDirectory(resolvePath(path)).map(FileEntry::getName).toList();
  }

  private static void assertErrorCode(ErrorCode expected, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            WillowException.class, error -> assertThat(error.code()).isEqualTo(expected));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4096, 6_000_001})
  void readsAnyRangeOfAWrittenFile(int length) throws IOException {
    byte[] content = new byte[length];
    Random random = new Random(length);
    random.nextBytes(content);
    getStore().writeFile(resolvePath("a"), new ByteArrayInputStream(content));
    DataFile file = requireNonNull(getStore().findEntry(resolvePath("a"))).toDataFile();

    assertThat(getStore().readFile(file)).isEqualTo(content);
    try (InputFile input = getStore().open(file)) {
      for (int index = 0; index < 8; index++) {
        int start = random.nextInt(length + 1);
        int count = random.nextInt(length - start + 1);
        ByteBuffer target =
            index % 2 == 0 ? ByteBuffer.allocateDirect(count + 3) : ByteBuffer.allocate(count + 3);
        input.read(start, target.position(3));
        assertThat(target.remaining()).isZero();
        assertThat(target.position(3).mismatch(ByteBuffer.wrap(content, start, count)))
            .isEqualTo(-1);
      }
    }
  }

  @Test
  void missingLocationHasNoEntryChildrenOrContent() throws IOException {
    assertThat(getStore().findEntry(resolvePath("a/b"))).isNull();
    assertThat(getStore().findContent(resolvePath("a/b"))).isNull();
    assertThat(listNames("a/b")).isEmpty();
    getStore().deleteFile(resolvePath("a/b"));
    getStore().deleteDirectory(resolvePath("a/b"));
    getStore().deleteEmptyDirectory(resolvePath("a/b"));
  }

  @Test
  void fileHasNoChildren() throws IOException {
    writeText("a", "1");

    assertThat(listNames("a")).isEmpty();
    getStore().deleteEmptyDirectory(resolvePath("a"));
    assertThat(readText("a")).isEqualTo("1");
  }

  @Test
  void listsFilesInNameOrderWithTheirVersions() throws IOException {
    List<String> names = IntStream.range(0, 30).mapToObj("%03d"::formatted).toList();
    List<DataFile> files =
        ConcurrentIo.map(names.stream(), name -> writeText("d/" + name, name)).toList();
    writeText("d/child/a", "1");

    List<FileEntry> entries = getStore().listDirectory(resolvePath("d")).toList();

    assertThat(entries.stream().filter(entry -> !entry.isDirectory()).map(FileEntry::toDataFile))
        .containsExactlyElementsOf(files);
    assertThat(entries).contains(FileEntry.ofDirectory(resolvePath("d/child")));
    assertThat(getStore().findEntry(resolvePath("d/")))
        .isEqualTo(FileEntry.ofDirectory(resolvePath("d")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b", "k=10%3A00", "a+b", "a#b?c", "é中", "[a]*"})
  void keepsSpecialCharactersOfNames(String name) throws IOException {
    writeText("d/" + name + "/" + name, "1");

    assertThat(listNames("d")).containsExactly(name);
    assertThat(listNames("d/" + name)).containsExactly(name);
    assertThat(readText("d/" + name + "/" + name)).isEqualTo("1");
  }

  @Test
  void unfinishedFileIsDiscarded() throws IOException {
    try (OutputFile file = getStore().createFile(resolvePath("d/a"))) {
      file.write(ByteBuffer.allocate(OutputFile.BLOCK_BYTES), OutputFile.BLOCK_BYTES);
    }

    assertThat(getStore().findEntry(resolvePath("d/a"))).isNull();
  }

  @Test
  void oneOfConcurrentCreationsSucceeds() throws IOException {
    List<Boolean> results =
        ConcurrentIo.map(
                IntStream.range(0, 8).mapToObj(Integer::toString),
                text -> getStore().writeIfAbsent(resolvePath("d/a"), text.getBytes(UTF_8)))
            .toList();

    assertThat(results).containsOnlyOnce(true);
    assertThat(readText("d/a")).isEqualTo(Integer.toString(results.indexOf(true)));
    assertThat(listNames("d")).containsExactly("a");
  }

  @Test
  void stagedFileMovesAtMostOnce() throws IOException {
    String target = resolvePath("new/parent/a");
    String source = getStore().writeStagedFile(resolvePath("s/a"), target, "1".getBytes(UTF_8));
    assertThat(getStore().findEntry(target)).isNull();

    assertThat(getStore().moveFile(source, target)).isTrue();
    assertThat(readText("new/parent/a")).isEqualTo("1");
    getStore().deleteFile(target);

    assertThat(getStore().moveFile(source, target)).isFalse();
    assertThat(getStore().findEntry(target)).isNull();
  }

  @Test
  void replacedVersionIsNeitherReadNorDeleted() throws IOException {
    DataFile replaced = writeText("a", "1");
    getStore().deleteVersion(replaced);
    assertThat(getStore().findEntry(replaced.location())).isNull();
    DataFile current = writeText("a", "22");
    getStore().createDirectory(resolvePath("trash"));

    assertErrorCode(ErrorCode.FILE_CHANGED, () -> getStore().readFile(replaced));
    getStore().deleteVersion(replaced);
    assertThat(getStore().discardVersion(replaced, resolvePath("trash"))).isTrue();
    assertThat(readText("a")).isEqualTo("22");

    assertThat(getStore().discardVersion(current, resolvePath("trash"))).isTrue();
    assertThat(getStore().findEntry(current.location())).isNull();
    getStore().deleteDirectory(resolvePath("trash"));
    assertErrorCode(ErrorCode.FILE_CHANGED, () -> getStore().readFile(current));
  }

  @Test
  void deletesOnlyTheNamedDirectory() throws IOException {
    writeText("d/child/a", "1");
    writeText("d2/a", "2");

    getStore().deleteEmptyDirectory(resolvePath("d/child"));
    assertThat(readText("d/child/a")).isEqualTo("1");
    getStore().deleteDirectory(resolvePath("d"));

    assertThat(getStore().findEntry(resolvePath("d/child/a"))).isNull();
    assertThat(readText("d2/a")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-sibling/a", "/../sibling/a"})
  void rejectsLocationsOutsideTheAllowedDirectory(String suffix) throws IOException {
    FileStore store = getStore();
    String location = getAllowedDirectory() + suffix;
    DataFile file = new DataFile(location, 1, "1");
    String allowed = writeText("a", "1").location();
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> store.findEntry(location),
            () -> store.findContent(location),
            () -> store.listDirectory(location),
            () -> store.readFile(file),
            () -> store.createFile(location),
            () -> store.writeIfAbsent(location, new byte[1]),
            () -> store.moveFile(allowed, location),
            () -> store.moveFile(location, allowed),
            () -> store.deleteFile(location),
            () -> store.deleteVersion(file),
            () -> store.deleteDirectory(location))) {
      assertErrorCode(ErrorCode.PERMISSION_DENIED, call);
    }
  }
}

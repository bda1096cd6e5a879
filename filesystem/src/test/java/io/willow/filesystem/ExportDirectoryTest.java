package io.willow.filesystem;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class ExportDirectoryTest {
  private static final List<String> FIRST_CONTENTS = List.of("a", "b", "c", "d");
  private static final List<String> SECOND_CONTENTS = List.of("x", "y");
  private static final int SEED_COUNT = Integer.getInteger("willow.export.seeds", 50);

  @TempDir Path root;

  /**
   * Suspends an export before each of its storage calls in turn, which is also the state that a
   * kill leaves. The client then repeats the export, and the suspended one resumes.
   */
  @Test
  void interruptedExportIsUnreadableAndCannotDamageItsRepetition() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    AtomicInteger partialStateCount = new AtomicInteger();
    AtomicInteger remainingCallCount = new AtomicInteger(-1);
    for (int callIndex = 0; remainingCallCount.get() < 0; callIndex++) {
      Path directory = Files.createDirectory(root.resolve("export-" + callIndex));
      AtomicReference<List<String>> expected = new AtomicReference<>(FIRST_CONTENTS);
      remainingCallCount.set(callIndex);
      Executable beforeCall =
          () -> {
            if (remainingCallCount.getAndDecrement() != 0
                || readFiles(directory).equals(FIRST_CONTENTS)) {
              return;
            }
            if (!store.listFiles(directory.toString()).isEmpty()) {
              assertThat(directory).isDirectoryContaining("glob:**/part-incomplete-*.parquet");
              partialStateCount.incrementAndGet();
            }
            expected.set(SECOND_CONTENTS);
            exportFiles(store, directory, SECOND_CONTENTS);
          };
      FileStore suspendingStore = interceptCalls(FileStore.class, store, beforeCall);

      var _ = catchIOException(() -> exportFiles(suspendingStore, directory, FIRST_CONTENTS));

      assertThat(readFiles(directory)).as("call %d", callIndex).isEqualTo(expected.get());
    }
    assertThat(partialStateCount).hasValueGreaterThan(FIRST_CONTENTS.size());
  }

  /** Each seed is one interleaving of the two exports' storage calls. */
  @Test
  void simultaneousExportsNeverMixOrBothSucceed() throws IOException {
    int successCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Path directory = Files.createDirectory(root.resolve("export-" + seed));

      successCount += checkInterleavedExports(directory, SECOND_CONTENTS, seed);
    }
    assertThat(successCount).isGreaterThan(SEED_COUNT / 2);
  }

  @Test
  void simultaneousRepetitionsDoNotDeleteEachOthersFiles() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Path directory = Files.createDirectory(root.resolve("export-" + seed));
      Files.writeString(directory.resolve("part-incomplete-1.parquet"), "marker");
      Files.writeString(directory.resolve("part-00003.parquet"), "interrupted");

      checkInterleavedExports(directory, List.of("w", "x", "y", "z"), seed);
    }
  }

  /** Exports {@code otherContents} beside the first contents. Returns how many succeeded. */
  private int checkInterleavedExports(Path directory, List<String> otherContents, int seed)
      throws IOException {
    Interleaving interleaving = new Interleaving(seed);
    FileStore store =
        interceptCalls(FileStore.class, ExternalStorage.ofDirectory(root), interleaving::yieldTurn);
    List<List<String>> acknowledged = new ArrayList<>();
    Consumer<List<String>> export =
        contents -> {
          if (catchIOException(() -> exportFiles(store, directory, contents)) == null) {
            acknowledged.add(contents);
          }
        };

    interleaving.runActions(
        () -> export.accept(FIRST_CONTENTS), () -> export.accept(otherContents));

    List<String> actual = readFiles(directory);
    if (!acknowledged.isEmpty()) {
      assertThat(acknowledged).as("seed %d", seed).containsExactly(actual);
    } else if (ExternalStorage.ofDirectory(root).listFiles(directory.toString()).stream()
        .noneMatch(file -> file.location().contains("part-incomplete-"))) {
      assertThat(actual).as("seed %d", seed).isIn(List.of(), FIRST_CONTENTS, otherContents);
    }
    return acknowledged.size();
  }

  @Test
  void keepsACompleteExportAndFilesOfOtherWriters() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    exportFiles(store, root, SECOND_CONTENTS);
    assertThatThrownBy(() -> exportFiles(store, root, FIRST_CONTENTS))
        .isInstanceOf(DirectoryNotEmptyException.class);

    Files.writeString(root.resolve("part-incomplete-1.parquet"), "marker");
    Files.writeString(root.resolve("report.parquet"), "report");
    assertThatThrownBy(() -> exportFiles(store, root, FIRST_CONTENTS))
        .isInstanceOf(DirectoryNotEmptyException.class);
    assertThat(readFiles(root)).containsExactly("x", "y", "marker", "report");
  }

  private static void exportFiles(FileStore store, Path path, List<String> contents)
      throws IOException {
    try (ExportDirectory directory = new ExportDirectory(store, path.toString())) {
      for (int index = 0; index < contents.size(); index++) {
        byte[] bytes = contents.get(index).getBytes(UTF_8);
        directory.stageFile(index, contents.size(), new ByteArrayInputStream(bytes), bytes.length);
      }
      directory.publishFiles();
    }
  }

  /** Returns the contents of all files, hidden ones included, in name order. */
  private static List<String> readFiles(Path directory) throws IOException {
    List<String> contents = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        contents.add(Files.readString(file));
      }
    }
    return contents;
  }

  /** Also intercepts the calls of each {@link StagedFile} that {@code target} returns. */
  private static <T> T interceptCalls(Class<T> type, T target, Executable beforeCall) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              beforeCall.execute();
              try {
                Object result = method.invoke(target, arguments);
                return result instanceof StagedFile file
                    ? interceptCalls(StagedFile.class, file, beforeCall)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}

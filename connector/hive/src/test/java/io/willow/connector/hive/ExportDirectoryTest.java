package io.willow.connector.hive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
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
   * kill leaves. The client then repeats the export, and the suspended attempt resumes.
   */
  @Test
  void repetitionSucceedsAndTheResumedAttemptChangesNothing() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    Set<List<String>> outcomes = new HashSet<>();
    AtomicInteger partialStateCount = new AtomicInteger();
    AtomicInteger remainingCallCount = new AtomicInteger(-1);
    for (int callIndex = 0; remainingCallCount.get() < 0; callIndex++) {
      Path directory = Files.createDirectory(root.resolve("export-" + callIndex));
      AtomicReference<List<String>> acknowledged = new AtomicReference<>(FIRST_CONTENTS);
      remainingCallCount.set(callIndex);
      FileStore suspendingStore =
          interceptCalls(
              store,
              () -> {
                if (remainingCallCount.getAndDecrement() != 0) {
                  return;
                }
                if (!List.of(List.of(), FIRST_CONTENTS).contains(readFiles(directory))) {
                  assertThat(directory).isDirectoryContaining("glob:**/part-incomplete-*.parquet");
                  partialStateCount.incrementAndGet();
                }
                exportFiles(store, directory, "key", SECOND_CONTENTS);
                acknowledged.set(readFiles(directory));
              });

      exportFiles(suspendingStore, directory, "key", FIRST_CONTENTS);

      assertThat(readFiles(directory)).as("call %d", callIndex).isEqualTo(acknowledged.get());
      assertThat(directory.resolve(".willow/staged")).isEmptyDirectory();
      outcomes.add(acknowledged.get());
    }
    assertThat(outcomes).containsOnly(FIRST_CONTENTS, SECOND_CONTENTS);
    assertThat(partialStateCount).hasValueGreaterThan(FIRST_CONTENTS.size());
  }

  /** Each seed is one interleaving of the two exports' storage calls. */
  @Test
  void exactlyOneOfTwoSimultaneousExportsSucceeds() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Path directory = Files.createDirectory(root.resolve("export-" + seed));
      Interleaving interleaving = new Interleaving(seed);
      List<List<String>> acknowledged = new ArrayList<>();
      Function<List<String>, Runnable> newExport =
          contents ->
              () -> {
                FileStore store =
                    interceptCalls(ExternalStorage.ofDirectory(root), interleaving::yieldTurn);
                if (catchIOException(
                        () -> exportFiles(store, directory, contents.getFirst(), contents))
                    == null) {
                  acknowledged.add(contents);
                }
              };

      interleaving.runActions(newExport.apply(FIRST_CONTENTS), newExport.apply(SECOND_CONTENTS));

      assertThat(acknowledged).as("seed %d", seed).containsExactly(readFiles(directory));
    }
  }

  @Test
  void keepsACompleteExportAndFilesOfOtherWriters() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    exportFiles(store, root, "first", SECOND_CONTENTS);
    assertThatThrownBy(() -> exportFiles(store, root, "second", FIRST_CONTENTS))
        .isInstanceOf(DirectoryNotEmptyException.class);
    assertThat(readFiles(root)).isEqualTo(SECOND_CONTENTS);

    Files.move(root.resolve("part-00000.parquet"), root.resolve("report.parquet"));
    Files.delete(root.resolve("part-00001.parquet"));
    assertThatThrownBy(() -> exportFiles(store, root, "second", FIRST_CONTENTS))
        .isInstanceOf(DirectoryNotEmptyException.class);

    Files.delete(root.resolve("report.parquet"));
    exportFiles(store, root, "second", FIRST_CONTENTS);
    assertThat(readFiles(root)).isEqualTo(FIRST_CONTENTS);
  }

  private static void exportFiles(FileStore store, Path path, String key, List<String> contents)
      throws IOException {
    try (ExportDirectory directory = new ExportDirectory(store, path.toString(), key)) {
      if (directory.isComplete()) {
        return;
      }
      for (int index = 0; index < contents.size(); index++) {
        byte[] bytes = contents.get(index).getBytes(UTF_8);
        directory.stageFile(index, contents.size(), new ByteArrayInputStream(bytes), bytes.length);
      }
      directory.publishFiles();
    }
  }

  /** Returns the contents of the files in name order. */
  private static List<String> readFiles(Path directory) throws IOException {
    List<String> contents = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        contents.add(Files.readString(file));
      }
    }
    return contents;
  }

  /** Runs one call at a time, so {@code beforeCall} suspends all threads of the store's user. */
  private static FileStore interceptCalls(FileStore store, Executable beforeCall) {
    Object lock = new Object();
    return (FileStore)
        Proxy.newProxyInstance(
            FileStore.class.getClassLoader(),
            new Class<?>[] {FileStore.class},
            (_, method, arguments) -> {
              synchronized (lock) {
                beforeCall.execute();
                try {
                  return method.invoke(store, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              }
            });
  }
}

package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.rpc.codec.RecordMigration;
import io.willow.rpc.codec.Tags;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Fails when a type that reaches the log or a snapshot changes. See docs/stored-formats.md. */
class StoredFormatTest {
  @Test
  void everyVersionIsDecodedWithItsRecordedDeclarations() throws IOException {
    for (int version = 1; version <= FormatHistory.CURRENT_VERSION; version++) {
      assertThat(Files.readAllLines(getSchemaFile(version)))
          .filteredOn(isMissingFrom(listDeclarations(version)))
          .as("declarations of version %d that changed without a FormatHistory entry", version)
          .isEmpty();
    }
  }

  @Test
  void currentVersionIsRecordedCompletely() throws IOException {
    Path expected = getSchemaFile(FormatHistory.CURRENT_VERSION);
    Path actual =
        Files.write(
            Path.of("target").resolve(expected.getFileName()),
            listDeclarations(FormatHistory.CURRENT_VERSION));
    assertThat(expected)
        .as("for a new version, variant or enum constant, copy %s to %s", actual, expected)
        .hasSameTextualContentAs(actual);
  }

  private static Predicate<String> isMissingFrom(Set<String> declarations) {
    return line -> !declarations.contains(line);
  }

  private static Path getSchemaFile(int version) {
    return Path.of("src/test/resources/stored-format/version-" + version + ".txt");
  }

  private static Set<String> listDeclarations(int version) {
    SchemaCollector collector =
        new SchemaCollector(FormatHistory.getMigrations(version), new HashSet<>(), new TreeSet<>());
    collector.visitType(LogEntry.class);
    collector.visitType(ClusterState.Snapshot.class);
    return collector.lines();
  }

  /** Collects one line for each record, variant and enum constant that a decoder expects. */
  private record SchemaCollector(
      Map<Class<?>, RecordMigration<?, ?>> migrations, Set<Class<?>> visited, Set<String> lines) {
    /** Returns the name of {@code type}. */
    String visitType(Type type) {
      if (type instanceof ParameterizedType generic) {
        return Arrays.stream(generic.getActualTypeArguments())
            .map(this::visitType)
            .collect(Collectors.joining(", ", visitType(generic.getRawType()) + "<", ">"));
      }
      Class<?> rawType = (Class<?>) type;
      String name =
          rawType
              .getTypeName()
              .replaceAll(".*\\.", "")
              .replace('$', '.')
              .replaceFirst(Pattern.quote(rawType.getSimpleName()) + "$", Tags.getTag(rawType));
      if (!visited.add(rawType)) {
        return name;
      }
      if (rawType.isEnum()) {
        for (Object constant : rawType.getEnumConstants()) {
          lines.add(name + " = " + Tags.getTag((Enum<?>) constant));
        }
      } else if (rawType.isSealed()) {
        for (Class<?> variant : rawType.getPermittedSubclasses()) {
          lines.add(name + " = " + visitType(variant));
        }
      } else if (rawType.isRecord()) {
        Class<?> encodedType =
            migrations.containsKey(rawType) ? migrations.get(rawType).encodedType() : rawType;
        lines.add(
            Arrays.stream(encodedType.getRecordComponents())
                .map(component -> visitType(component.getGenericType()) + " " + component.getName())
                .collect(Collectors.joining(", ", name + "(", ")")));
      }
      return name;
    }
  }
}

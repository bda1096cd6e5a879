package io.willow.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.codec.RecordMigration;
import io.willow.rpc.codec.Tags;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One line for each record, variant and enum constant that a decoder expects at a feature level.
 */
public final class EncodedSchema {
  private final int level;
  private final Map<Class<?>, RecordMigration<?, ?>> migrations;
  private final Set<Class<?>> visited = new HashSet<>();
  private final Set<String> lines = new TreeSet<>();

  public EncodedSchema(
      int level, Map<Class<?>, RecordMigration<?, ?>> migrations, List<Class<?>> rootTypes) {
    this.level = level;
    this.migrations = migrations;
    rootTypes.forEach(this::visitType);
  }

  public Set<String> getLines() {
    return lines;
  }

  /** bin/update-schemas rewrites only the file of the highest level; the others are released. */
  public void assertRecordedIn(Path file) throws IOException {
    if (level == FeatureLevels.SUPPORTED.max() && Boolean.getBoolean("willow.update-schemas")) {
      Files.write(file, lines);
    }
    assertThat(lines)
        .as("declarations in %s. If level %d is unreleased, run bin/update-schemas", file, level)
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(file));
  }

  /** Returns the name of {@code type}. */
  private String visitType(Type type) {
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
        if (Tags.getLevel((Enum<?>) constant) <= level) {
          lines.add(name + " = " + Tags.getTag((Enum<?>) constant));
        }
      }
    } else if (rawType.isSealed()) {
      for (Class<?> variant : rawType.getPermittedSubclasses()) {
        if (Tags.getLevel(variant) <= level) {
          lines.add(name + " = " + visitType(variant));
        }
      }
    } else if (rawType.isRecord()) {
      Class<?> encodedType =
          migrations.containsKey(rawType) ? migrations.get(rawType).encodedType() : rawType;
      lines.add(
          Arrays.stream(encodedType.getRecordComponents())
              .filter(component -> Tags.getLevel(component) <= level)
              .map(component -> visitType(component.getGenericType()) + " " + component.getName())
              .collect(Collectors.joining(", ", name + "(", ")")));
    }
    return name;
  }
}

package io.willow.plan.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import java.net.URLEncoder;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The lengths of the CHAR types inside a struct, array or map, which a {@link DataType} lacks. A
 * path has the names of struct fields, so it stays valid when a struct gains one.
 *
 * @param lengths in characters, by the path from this value, which is empty for the value itself
 */
public record NestedChars(Map<String, Integer> lengths) {
  /** The key of the column's property with the result of {@link #formatLengths}. */
  public static final String PROPERTY = "nested-chars";

  private static final Pattern ENTRY = Pattern.compile("([^=,]+)=(\\d{1,6})(,|$)");

  /**
   * Collects the lengths beneath {@code node}, which is another program's form of {@code type}.
   *
   * @param childGetter returns the node of the child of a nested type at an index
   * @param lengthGetter returns the length of a CHAR, and 0 for another string
   */
  public static <T> NestedChars collectLengths(
      DataType type, T node, BiFunction<T, Integer, T> childGetter, ToIntFunction<T> lengthGetter) {
    Map<String, Integer> lengths = new TreeMap<>();
    if (type.equals(DataType.VARCHAR) && lengthGetter.applyAsInt(node) > 0) {
      lengths.put("", lengthGetter.applyAsInt(node));
    }
    for (int index = 0; index < type.children().size(); index++) {
      String prefix = formatSegment(type, index);
      collectLengths(
              type.childType(index), childGetter.apply(node, index), childGetter, lengthGetter)
          .lengths
          .forEach((path, length) -> lengths.put(prefix + path, length));
    }
    return new NestedChars(lengths);
  }

  public static NestedChars parseLengths(String text) {
    Map<String, Integer> lengths = new TreeMap<>();
    ENTRY
        .matcher(text)
        .results()
        .forEach(entry -> lengths.put(entry.group(1), Integer.valueOf(entry.group(2))));
    return new NestedChars(lengths);
  }

  /** Omits the length of the value itself, which is a column's type. */
  public String formatLengths() {
    return lengths.entrySet().stream()
        .filter(entry -> !entry.getKey().isEmpty())
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .collect(Collectors.joining(","));
  }

  /** Returns the lengths in the child at {@code index} of this value's {@code type}. */
  public NestedChars selectChild(DataType type, int index) {
    String prefix = formatSegment(type, index);
    return new NestedChars(
        lengths.entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(prefix))
            .collect(
                Collectors.toMap(
                    entry -> entry.getKey().substring(prefix.length()), Map.Entry::getValue)));
  }

  private static String formatSegment(DataType type, int index) {
    return (type.kind() == TypeKind.STRUCT
            ? URLEncoder.encode(type.children().get(index).name().toLowerCase(Locale.ROOT), UTF_8)
            : Integer.toString(index))
        + "/";
  }
}

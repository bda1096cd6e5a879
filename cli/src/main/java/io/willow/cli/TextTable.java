package io.willow.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Aligns rows in columns. Control characters are escaped, so data cannot drive the terminal. */
final class TextTable {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  /** A longer cell is printed whole, but does not widen the other rows. */
  private static final int MAX_COLUMN_WIDTH = 120;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  TextTable(Object... headers) {
    widths = new int[headers.length];
    addRow(headers);
  }

  void addRow(Object... values) {
    List<String> cells =
        Arrays.stream(values).map(value -> escapeControlCharacters(value.toString())).toList();
    for (int index = 0; index < cells.size(); index++) {
      widths[index] = Math.clamp(cells.get(index).length(), widths[index], MAX_COLUMN_WIDTH);
    }
    rows.add(cells);
  }

  String render() {
    List<List<String>> lines = new ArrayList<>(rows);
    lines.add(1, Arrays.stream(widths).mapToObj("-"::repeat).toList());
    return lines.stream().map(this::renderRow).collect(Collectors.joining("\n", "", "\n"));
  }

  private String renderRow(List<String> cells) {
    StringBuilder line = new StringBuilder();
    for (int index = 0; index < cells.size(); index++) {
      line.append(cells.get(index))
          .repeat(' ', Math.max(0, widths[index] - cells.get(index).length()) + 2);
    }
    return line.toString().stripTrailing();
  }

  private static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\x" + HexFormat.of().toHexDigits((byte) match.group().charAt(0)));
  }
}

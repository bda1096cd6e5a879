package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.columnar.DataType;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the first records of a CSV file show about whether the first one is a header. */
sealed interface HeaderEvidence {
  /** A column of numbers, dates or booleans starts with a word, or row numbers have no name. */
  record Proven() implements HeaderEvidence {}

  /** All columns are text, and the first record reads like names. */
  record Plausible() implements HeaderEvidence {}

  /** {@code field} reads like a value. */
  record Doubtful(String field) implements HeaderEvidence {}

  /** Addresses, paths, times, hexadecimal ids and sentences. */
  Pattern VALUE_LIKE = Pattern.compile(".*(\\w@\\w|://|\\d[-:./]\\d|\\p{XDigit}{8}-).*|/.*|.{65,}");

  static HeaderEvidence of(List<CsvRecord> records) {
    List<String> fields = records.getFirst().getFields();
    boolean isProven = false;
    String doubtfulField = null;
    for (int index = 0; index < fields.size(); index++) {
      String field = fields.get(index);
      int position = index;
      List<String> values =
          records.stream()
              .skip(1)
              .filter(
                  record -> record.getFieldCount() > position && !record.getFields().equals(fields))
              .map(record -> record.getField(position))
              .filter(value -> !value.isEmpty() && !TextValues.isNullMarker(value))
              .toList();
      if (isTyped(field)) {
        return new Doubtful(field);
      }
      if (field.isEmpty() || TextValues.isNullMarker(field)) {
        // pandas leaves the name of its index column empty, and some writers end lines so.
        boolean isIndex = index == 0 && field.isEmpty() && isRowNumbering(values);
        isProven |= isIndex && values.size() > 1;
        doubtfulField = values.isEmpty() || isIndex ? doubtfulField : field;
      } else if (2 * values.stream().filter(HeaderEvidence::isTyped).count() > values.size()) {
        isProven = true;
      } else if (values.contains(field) || resemblesValues(field, values)) {
        doubtfulField = field;
      }
    }
    if (isProven) {
      return new Proven();
    }
    return doubtfulField == null ? new Plausible() : new Doubtful(doubtfulField);
  }

  /** pandas numbers its rows from 0 and R from 1, so a row with an empty number is no data. */
  private static boolean isRowNumbering(List<String> values) {
    int firstNumber = !values.isEmpty() && values.getFirst().equals("1") ? 1 : 0;
    return IntStream.range(0, values.size())
        .allMatch(index -> values.get(index).equals(Integer.toString(firstNumber + index)));
  }

  private static boolean isTyped(String text) {
    return Stream.of(DataType.DOUBLE, DataType.TIMESTAMP, DataType.BOOLEAN)
        .anyMatch(
            type ->
                TextValues.tryParse(type, text, Notation.AMERICAN) != null
                    || TextValues.tryParse(type, text, Notation.EUROPEAN) != null);
  }

  /** Recognizes {@code u17} above {@code u4}, and a long id above another of its length. */
  private static boolean resemblesValues(String field, List<String> values) {
    boolean isCode = field.chars().anyMatch(Character::isDigit);
    String shape = field.replaceAll("\\d+", "0");
    return VALUE_LIKE.matcher(field).matches()
        || (isCode
            && values.stream()
                .anyMatch(
                    value ->
                        value.replaceAll("\\d+", "0").equals(shape)
                            || (value.length() == field.length() && field.length() >= 8)));
  }
}

package io.willow.format.orc.metadata;

import io.willow.format.orc.stream.OrcStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.orc.OrcProto;

/** Reads a column's row index, which has one entry for each row group of a stripe. */
public final class RowIndex {
  private RowIndex() {}

  /** Converts the statistics of the first {@code maxCount} row groups. */
  public static <T> List<T> readStatistics(
      OrcStream index, int maxCount, BiFunction<Integer, OrcProto.ColumnStatistics, T> converter) {
    List<T> result = new ArrayList<>();
    MessageReader.visitMessage(
        index,
        "row index",
        (number, entry) -> {
          if (number == OrcProto.RowIndex.ENTRY_FIELD_NUMBER && result.size() < maxCount) {
            OrcProto.ColumnStatistics[] statistics = {
              OrcProto.ColumnStatistics.getDefaultInstance()
            };
            entry.visitNestedFields(
                (entryNumber, field) -> {
                  if (entryNumber == OrcProto.RowIndexEntry.STATISTICS_FIELD_NUMBER) {
                    statistics[0] = FileFooter.readStatistics(field);
                  }
                });
            result.add(converter.apply(result.size(), statistics[0]));
          }
        });
    return result;
  }

  /** Returns no positions if the index has no entry for {@code rowGroup}. */
  public static List<Long> readPositions(OrcStream index, long rowGroup) {
    List<Long> positions = new ArrayList<>();
    long[] entryCount = {0};
    MessageReader.visitMessage(
        index,
        "row index",
        (number, entry) -> {
          if (number == OrcProto.RowIndex.ENTRY_FIELD_NUMBER && entryCount[0]++ == rowGroup) {
            positions.addAll(entry.readMessage(OrcProto.RowIndexEntry.parser()).getPositionsList());
          }
        });
    return positions;
  }
}

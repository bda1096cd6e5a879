package io.willow.format.parquet;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.format.TypeMerger;
import io.willow.format.parquet.ColumnNode.Leaf;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.NullType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;

/** Annotations that pyarrow writes and DuckDB does not. */
class SchemaReaderTest {
  @Test
  void aListOfTheNullTypeMergesWithAnyList() {
    DataType type =
        readColumn(Type.INT32, FieldRepetitionType.REPEATED, LogicalType.UNKNOWN(new NullType()))
            .getMergeableType();
    DataType dates = DataType.array(DataType.DATE);

    assertThat(TypeMerger.mergeTypes(type, dates)).isEqualTo(dates);
    assertThat(TypeMerger.mergeTypes(dates, type)).isEqualTo(dates);
    assertThat(TypeMerger.resolveUnknown(type)).isEqualTo(DataType.array(DataType.VARCHAR));
  }

  @Test
  void timesOfEveryUnitAreMicroseconds() {
    assertThat(
            List.of(
                readTimeBound(Type.INT32, TimeUnit.MILLIS(new MilliSeconds()), 5),
                readTimeBound(Type.INT64, TimeUnit.MICROS(new MicroSeconds()), 5_000),
                readTimeBound(Type.INT64, TimeUnit.NANOS(new NanoSeconds()), 5_000_000)))
        .containsOnly(5_000L);
  }

  private static Object readTimeBound(Type type, TimeUnit unit, long value) {
    Leaf leaf =
        (Leaf)
            readColumn(
                type, FieldRepetitionType.OPTIONAL, LogicalType.TIME(new TimeType(false, unit)));
    byte[] bound =
        Arrays.copyOf(
            ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(value).array(),
            leaf.storedWidth());
    ColumnMetaData metadata =
        new ColumnMetaData()
            .setStatistics(new Statistics().setMin_value(bound).setMax_value(bound));
    return requireNonNull(StatisticsReader.readStatistics(leaf, metadata).min());
  }

  private static ColumnNode readColumn(
      Type type, FieldRepetitionType repetition, LogicalType annotation) {
    SchemaElement column =
        new SchemaElement("c")
            .setType(type)
            .setRepetition_type(repetition)
            .setLogicalType(annotation);
    return SchemaReader.readColumns(List.of(new SchemaElement("schema").setNum_children(1), column))
        .getFirst();
  }
}

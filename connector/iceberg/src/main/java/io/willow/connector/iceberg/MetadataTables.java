package io.willow.connector.iceberg;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.spi.TableSnapshot.MetadataRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.DateTimeUtil;
import org.jspecify.annotations.Nullable;

/** Reads Iceberg's metadata tables, such as {@code history} and {@code files}. */
final class MetadataTables {
  /** The rows become constants of a plan. */
  private static final int MAX_ROW_COUNT = 20_000;

  /** These have an entry for each column of each file. */
  private static final String OMITTED_COLUMNS =
      "column_sizes|.*value_(counts|sizes)|.*_bounds|readable_metrics|partition_summaries";

  private MetadataTables() {}

  static MetadataRows readRows(Table base, String name) {
    Table table =
        MetadataTableUtils.createMetadataTableInstance(base, MetadataTableType.from(name));
    Schema schema =
        table
            .schema()
            .select(
                table.schema().columns().stream()
                    .map(Types.NestedField::name)
                    .filter(column -> !column.matches(OMITTED_COLUMNS))
                    .toList());
    try (Stream<List<@Nullable Object>> rows =
        IcebergErrors.openStream(base.name(), table.newScan().project(schema).planFiles())
            .flatMap(task -> IcebergErrors.openStream(base.name(), task.asDataTask().rows()))
            .map(row -> convertStruct(schema.asStruct(), row))) {
      List<List<@Nullable Object>> first = rows.limit(MAX_ROW_COUNT + 1).toList();
      if (first.size() > MAX_ROW_COUNT) {
        throw new WillowException(
            ErrorCode.LIMIT_EXCEEDED,
            "%s.%s has more than %,d rows".formatted(base.name(), name, MAX_ROW_COUNT));
      }
      MetadataRows result = new MetadataRows(IcebergTypes.toSchema(schema.columns()), first);
      return name.equals("snapshots") ? addTotals(result) : result;
    }
  }

  /** Adds the columns that the snapshots of a managed table have too. */
  private static MetadataRows addTotals(MetadataRows snapshots) {
    List<Field> fields = new ArrayList<>(snapshots.schema().fields());
    for (String key :
        List.of(SnapshotSummary.TOTAL_RECORDS_PROP, SnapshotSummary.TOTAL_DATA_FILES_PROP)) {
      fields.add(new Field(key.replace('-', '_'), DataType.BIGINT));
      for (List<@Nullable Object> row : snapshots.rows()) {
        row.add(
            row.get(snapshots.schema().indexOf("summary")) instanceof Map<?, ?> summary
                    && summary.get(key) instanceof String total
                ? Long.valueOf(total)
                : null);
      }
    }
    return new MetadataRows(new io.willow.columnar.Schema(fields), snapshots.rows());
  }

  private static List<@Nullable Object> convertStruct(Types.StructType type, StructLike struct) {
    List<@Nullable Object> values = new ArrayList<>();
    for (Types.NestedField field : type.fields()) {
      values.add(convertValue(field.type(), struct.get(values.size(), Object.class)));
    }
    return values;
  }

  private static @Nullable Object convertValue(Type type, @Nullable Object value) {
    return switch (value) {
      case null -> null;
      case StructLike struct -> convertStruct(type.asStructType(), struct);
      case List<?> list ->
          list.stream().map(item -> convertValue(type.asListType().elementType(), item)).toList();
      case Map<?, ?> map -> {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        map.forEach(
            (key, item) ->
                entries.put(
                    convertValue(type.asMapType().keyType(), key),
                    convertValue(type.asMapType().valueType(), item)));
        yield entries;
      }
      case CharSequence text -> text.toString();
      case ByteBuffer bytes -> ByteBuffers.toByteArray(bytes);
      case Integer days when type.typeId() == Type.TypeID.DATE -> DateTimeUtil.dateFromDays(days);
      case Long micros when type.typeId() == Type.TypeID.TIMESTAMP ->
          DateTimeUtil.timestampFromMicros(micros);
      default -> value;
    };
  }
}

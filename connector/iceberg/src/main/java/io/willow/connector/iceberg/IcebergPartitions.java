package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.format.HivePartitions;
import io.willow.spi.PartitionField;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Term;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Converts partition specs and partition values. */
final class IcebergPartitions {
  private static final Pattern TRANSFORM =
      Pattern.compile("(identity|year|month|day|hour|bucket|truncate)(?:\\[(\\d+)])?");

  private IcebergPartitions() {}

  /** Omits the fields that format version 1 keeps after they are dropped. */
  static List<PartitionField> listFields(PartitionSpec spec) {
    return spec.fields().stream()
        .flatMap(field -> Stream.ofNullable(convertField(spec, field)))
        .toList();
  }

  private static @Nullable PartitionField convertField(
      PartitionSpec spec, org.apache.iceberg.PartitionField field) {
    Matcher matcher = TRANSFORM.matcher(field.transform().toString());
    return matcher.matches()
        ? new PartitionField(
            spec.schema().findColumnName(field.sourceId()),
            PartitionField.Transform.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
            matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2)))
        : null;
  }

  static void checkWritable(PartitionSpec spec) {
    if (spec.fields().stream().filter(field -> !field.transform().isVoid()).count()
        != listFields(spec).size()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "Cannot write with the partition spec " + spec);
    }
  }

  static PartitionSpec createSpec(Schema schema, List<PartitionField> fields) {
    PartitionSpec.Builder spec = PartitionSpec.builderFor(schema).caseSensitive(false);
    for (PartitionField field : fields) {
      switch (field.transform()) {
        case IDENTITY -> spec.identity(field.column());
        case YEAR -> spec.year(field.column());
        case MONTH -> spec.month(field.column());
        case DAY -> spec.day(field.column());
        case HOUR -> spec.hour(field.column());
        case BUCKET -> spec.bucket(field.column(), field.width());
        case TRUNCATE -> spec.truncate(field.column(), field.width());
      }
    }
    return spec.build();
  }

  static Term toTerm(PartitionField field) {
    return switch (field.transform()) {
      case IDENTITY -> Expressions.ref(field.column());
      case YEAR -> Expressions.year(field.column());
      case MONTH -> Expressions.month(field.column());
      case DAY -> Expressions.day(field.column());
      case HOUR -> Expressions.hour(field.column());
      case BUCKET -> Expressions.bucket(field.column(), field.width());
      case TRUNCATE -> Expressions.truncate(field.column(), field.width());
    };
  }

  /**
   * {@code values} has the texts of a written file, in the order of {@code writtenFields}. A
   * replaced table of format version 1 keeps its earlier order in {@code spec}.
   */
  static StructLike parseValues(
      PartitionSpec spec, List<PartitionField> writtenFields, Map<String, String> values) {
    PartitionData partition = new PartitionData(spec.partitionType());
    Iterator<String> texts = values.values().iterator();
    Map<String, String> textsByField = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    writtenFields.forEach(field -> textsByField.put(field.toString(), texts.next()));
    for (int index = 0; index < spec.fields().size(); index++) {
      var field = spec.fields().get(index);
      if (convertField(spec, field) instanceof PartitionField written) {
        Type type = spec.partitionType().fields().get(index).type();
        boolean isDayCount = type.typeId() == Type.TypeID.DATE && !field.transform().isIdentity();
        partition.set(
            index,
            IcebergTypes.parseValue(
                field.name(),
                isDayCount ? Types.IntegerType.get() : type,
                requireNonNull(textsByField.get(written.toString()))));
      }
    }
    return partition;
  }

  /** Returns the values of the top-level columns of {@code schema} that {@code partition} fixes. */
  static Map<String, String> formatValues(Schema schema, PartitionSpec spec, StructLike partition) {
    Map<String, String> values = new TreeMap<>();
    for (int index = 0; index < spec.fields().size(); index++) {
      var field = spec.fields().get(index);
      if (field.transform().isIdentity()
          && schema.asStruct().field(field.sourceId()) instanceof Types.NestedField column
          && IcebergTypes.formatValue(column.type(), partition.get(index, Object.class))
              instanceof String text) {
        values.put(HivePartitions.toKey(column.name()), text);
      }
    }
    return values;
  }
}

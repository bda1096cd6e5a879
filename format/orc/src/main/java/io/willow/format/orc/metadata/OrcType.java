package io.willow.format.orc.metadata;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.format.MalformedDataException;
import io.willow.format.SparkTypeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.orc.OrcProto;
import org.jspecify.annotations.Nullable;

/**
 * A node of a file's type tree.
 *
 * @param id its position in pre-order, which streams and statistics refer to
 * @param stringType Spark's name of a CHAR or VARCHAR type, or null
 */
public record OrcType(
    int id,
    OrcProto.Type.Kind kind,
    DataType type,
    List<OrcType> children,
    @Nullable String stringType) {
  static final int MAX_TYPE_COUNT = 20_000;
  private static final int MAX_DEPTH = 100;

  /** Hive 0.11 stated no precision, and Spark reads its decimals as this. */
  private static final DataType UNBOUNDED_DECIMAL = DataType.decimal(38, 10);

  /** Returns this node and those beneath it, in order of their ids. */
  public Stream<OrcType> streamNodes() {
    return Stream.concat(Stream.of(this), children.stream().flatMap(OrcType::streamNodes));
  }

  public List<String> getFieldNames() {
    return type.children().stream().map(Field::name).toList();
  }

  private int getLastId() {
    return children.isEmpty() ? id : children.getLast().getLastId();
  }

  static OrcType parseTree(List<OrcProto.Type> messages) {
    // Hive has written empty files without any type.
    return messages.isEmpty()
        ? new OrcType(0, OrcProto.Type.Kind.STRUCT, DataType.struct(List.of()), List.of(), null)
        : parseNode(messages, 0, 0);
  }

  private static OrcType parseNode(List<OrcProto.Type> messages, int id, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedDataException("its types have more than " + MAX_DEPTH + " levels");
    }
    OrcProto.Type message = messages.get(id);
    List<OrcType> children = new ArrayList<>();
    for (int childId : message.getSubtypesList()) {
      int expectedId = (children.isEmpty() ? id : children.getLast().getLastId()) + 1;
      if (childId != expectedId || childId >= messages.size()) {
        throw new MalformedDataException(
            "type %d has the invalid subtype %d".formatted(id, childId));
      }
      children.add(parseNode(messages, childId, depth + 1));
    }
    int expectedCount =
        switch (message.getKind()) {
          case STRUCT -> message.getFieldNamesCount();
          case UNION -> children.size();
          case MAP -> 2;
          case LIST -> 1;
          default -> 0;
        };
    if (children.size() != expectedCount) {
      throw new MalformedDataException(
          "type %d has %d subtypes instead of %d".formatted(id, children.size(), expectedCount));
    }
    String sparkName =
        message.getAttributesList().stream()
            .filter(attribute -> attribute.getKey().equals(SparkTypeNames.ATTRIBUTE))
            .map(OrcProto.StringPair::getValue)
            .findFirst()
            .orElse("");
    return new OrcType(
        id,
        message.getKind(),
        sparkName.contains(" collate ")
            ? DataType.unreadable("STRING with a collation")
            : SparkTypeNames.applyName(sparkName, convertType(message, children)),
        List.copyOf(children),
        findStringType(message));
  }

  private static @Nullable String findStringType(OrcProto.Type message) {
    return switch (message.getKind()) {
      case CHAR -> "char(" + message.getMaximumLength() + ")";
      case VARCHAR -> "varchar(" + message.getMaximumLength() + ")";
      default -> null;
    };
  }

  private static DataType convertType(OrcProto.Type message, List<OrcType> children) {
    // protobuf keeps a kind that it does not know as an unknown field, and reports BOOLEAN.
    if (message.getUnknownFields().hasField(OrcProto.Type.KIND_FIELD_NUMBER)) {
      return DataType.unreadable("an unknown ORC type");
    }
    return switch (message.getKind()) {
      case BOOLEAN -> DataType.BOOLEAN;
      case BYTE -> DataType.TINYINT;
      case SHORT -> DataType.SMALLINT;
      case INT -> DataType.INTEGER;
      case LONG -> DataType.BIGINT;
      case FLOAT -> DataType.FLOAT;
      case DOUBLE -> DataType.DOUBLE;
      case STRING, VARCHAR, CHAR -> DataType.VARCHAR;
      case BINARY -> DataType.BINARY;
      case DATE -> DataType.DATE;
      case TIMESTAMP, TIMESTAMP_INSTANT -> DataType.TIMESTAMP;
      case DECIMAL -> convertDecimal(message.getPrecision(), message.getScale());
      case LIST -> DataType.array(children.getFirst().type);
      case MAP -> DataType.map(children.getFirst().type, children.getLast().type);
      case STRUCT ->
          DataType.struct(
              IntStream.range(0, children.size())
                  .mapToObj(
                      index -> new Field(message.getFieldNames(index), children.get(index).type))
                  .toList());
      case UNION, GEOMETRY, GEOGRAPHY -> DataType.unreadable("ORC " + message.getKind());
    };
  }

  private static DataType convertDecimal(int precision, int scale) {
    if (precision == 0) {
      return UNBOUNDED_DECIMAL;
    }
    return scale < 0 || scale > precision || precision > DataType.MAX_DECIMAL_PRECISION
        ? DataType.unreadable("DECIMAL(%d,%d)".formatted(precision, scale))
        : DataType.decimal(precision, scale);
  }
}

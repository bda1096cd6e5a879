package io.willow.format.orc.write;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.format.SparkTypeNames;
import java.util.ArrayList;
import java.util.List;
import org.apache.orc.OrcProto;

/** Converts a table's columns to the types that Spark gives them in ORC. */
final class FileTypes {
  private FileTypes() {}

  /** Returns the types in the order of their ids. */
  static List<OrcProto.Type> convertSchema(Schema columns) {
    List<OrcProto.Type.Builder> types = new ArrayList<>();
    addType(DataType.struct(columns.fields()), types);
    return types.stream().map(OrcProto.Type.Builder::build).toList();
  }

  private static void addType(DataType type, List<OrcProto.Type.Builder> types) {
    OrcProto.Type.Builder message = OrcProto.Type.newBuilder().setKind(getKind(type));
    types.add(message);
    if (type.isDecimal()) {
      message.setPrecision(type.precision()).setScale(type.scale());
    } else if (type.isInterval() || type.equals(DataType.TIMESTAMP_NTZ)) {
      message.addAttributes(
          OrcProto.StringPair.newBuilder()
              .setKey(SparkTypeNames.ATTRIBUTE)
              .setValue(SparkTypeNames.formatName(type)));
    }
    for (Field child : type.children()) {
      message.addSubtypes(types.size());
      if (type.kind() == TypeKind.STRUCT) {
        message.addFieldNames(child.name());
      }
      addType(child.type(), types);
    }
  }

  private static OrcProto.Type.Kind getKind(DataType type) {
    if (type.equals(DataType.VOID) || type.kind() == TypeKind.UNREADABLE) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "Format orc does not support the type " + type);
    }
    return switch (type.kind()) {
      case BOOLEAN -> OrcProto.Type.Kind.BOOLEAN;
      case TINYINT -> OrcProto.Type.Kind.BYTE;
      case SMALLINT -> OrcProto.Type.Kind.SHORT;
      case INTEGER, INTERVAL_YEAR_MONTH -> OrcProto.Type.Kind.INT;
      case BIGINT, INTERVAL_DAY_TIME, TIMESTAMP_NTZ -> OrcProto.Type.Kind.LONG;
      case FLOAT -> OrcProto.Type.Kind.FLOAT;
      case DOUBLE -> OrcProto.Type.Kind.DOUBLE;
      case DECIMAL -> OrcProto.Type.Kind.DECIMAL;
      case VARCHAR -> OrcProto.Type.Kind.STRING;
      case BINARY, UNREADABLE -> OrcProto.Type.Kind.BINARY;
      case DATE -> OrcProto.Type.Kind.DATE;
      case TIMESTAMP -> OrcProto.Type.Kind.TIMESTAMP;
      case ARRAY -> OrcProto.Type.Kind.LIST;
      case MAP -> OrcProto.Type.Kind.MAP;
      case STRUCT -> OrcProto.Type.Kind.STRUCT;
    };
  }
}

package io.willow.format.avro;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.format.MalformedDataException;
import io.willow.format.SparkTypeNames;
import io.willow.format.TypeMerger;
import io.willow.memory.HeapLease;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Parses schemas, and gives them the SQL types that Spark does. */
final class AvroSchemas {
  /** Parsing takes about {@link #HEAP_BYTES_PER_CHARACTER} times as much heap. */
  static final int MAX_SCHEMA_BYTES = 2 << 20;

  static final String UNION_MEMBER_PREFIX = "member";

  private static final int HEAP_BYTES_PER_CHARACTER = 16;
  private static final int MAX_TYPE_COUNT = 20_000;
  private static final int MAX_DEPTH = 100;

  /** The files of a table mostly have a few schemas. */
  private static final Cache<String, Schema> PARSED_SCHEMAS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32 / HEAP_BYTES_PER_CHARACTER)
          .weigher((String text, Schema _) -> text.length())
          .build();

  /** The records that enclose the current type. */
  private final Set<Schema> ancestors = Collections.newSetFromMap(new IdentityHashMap<>());

  private int typeCount;

  private AvroSchemas() {}

  /** Accepts any names and defaults, as the library's reader of files does. */
  static Schema parseRecord(String text) {
    if (PARSED_SCHEMAS.getIfPresent(text) instanceof Schema known) {
      return known;
    }
    long heapBytes = (long) HEAP_BYTES_PER_CHARACTER * text.length();
    if (heapBytes > HeapLease.CAPACITY_BYTES) {
      throw new MalformedDataException(
          "the schema has %d characters, but this node's heap allows %d; give it more memory"
              .formatted(text.length(), HeapLease.CAPACITY_BYTES / HEAP_BYTES_PER_CHARACTER));
    }
    Schema schema;
    try (HeapLease lease = new HeapLease()) {
      lease.ensureBytes(heapBytes);
      schema =
          new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false).parse(text);
    } catch (RuntimeException | StackOverflowError e) {
      // The library reports some mistakes as NullPointerException, and resolves names recursively.
      throw new MalformedDataException("the schema is invalid: " + e.getMessage(), e);
    }
    if (schema.getType() != Schema.Type.RECORD) {
      throw new MalformedDataException(
          "the schema is of type " + schema.getType().getName() + ", not a record");
    }
    PARSED_SCHEMAS.put(text, schema);
    return schema;
  }

  /**
   * Like {@link #parseRecord}, accepts any name and default. The library's switches are per thread.
   */
  static Schema.Field copyField(Schema.Field field) {
    NameValidator nameValidator = Schema.getNameValidator();
    boolean validatesDefaults = Schema.getValidateDefaults();
    Schema.setNameValidator(NameValidator.NO_VALIDATION);
    Schema.setValidateDefaults(false);
    try {
      return new Schema.Field(field, field.schema());
    } finally {
      Schema.setNameValidator(nameValidator);
      Schema.setValidateDefaults(validatesDefaults);
    }
  }

  /**
   * Adds the name of each record that is a member of a union, by the path of its struct field.
   * {@link #convertSchema} must have accepted the schema, which bounds this traversal.
   */
  static void collectMemberNames(
      Schema schema, String path, Set<Schema> enclosing, Map<String, String> names) {
    switch (schema.getType()) {
      case ARRAY -> collectMemberNames(schema.getElementType(), path, enclosing, names);
      case MAP -> collectMemberNames(schema.getValueType(), path, enclosing, names);
      case RECORD -> {
        if (enclosing.add(schema)) {
          for (Schema.Field field : schema.getFields()) {
            collectMemberNames(
                field.schema(),
                path + field.name().toLowerCase(Locale.ROOT) + ".",
                enclosing,
                names);
          }
          enclosing.remove(schema);
        }
      }
      case UNION -> {
        List<Schema> members = listMembers(schema);
        for (int index = 0; index < members.size(); index++) {
          Schema member = members.get(index);
          String memberPath = members.size() > 1 ? path + UNION_MEMBER_PREFIX + index : path;
          if (members.size() > 1 && member.getType() == Schema.Type.RECORD) {
            names.put(memberPath, member.getName());
          }
          collectMemberNames(
              member, members.size() > 1 ? memberPath + "." : path, enclosing, names);
        }
      }
      default -> {}
    }
  }

  /** The type {@code null} is {@link TypeMerger#UNKNOWN}, and a recursive field is unreadable. */
  static DataType convertSchema(Schema schema) {
    return new AvroSchemas().convertType(schema, 0);
  }

  /** Returns the branches of a union that are not {@code null}, or else the schema itself. */
  static List<Schema> listMembers(Schema schema) {
    return (schema.isUnion() ? schema.getTypes() : List.of(schema))
        .stream().filter(member -> member.getType() != Schema.Type.NULL).toList();
  }

  /** Returns whether {@code schema} is a union that becomes a struct with a field per member. */
  static boolean isComplexUnion(Schema schema) {
    return listMembers(schema).size() > 1 && findWiderMember(schema) == null;
  }

  /** Returns the wider member of a union of {@code int} and {@code long}, or of both floats. */
  static @Nullable Schema findWiderMember(Schema schema) {
    List<Schema> members =
        listMembers(schema).stream().sorted(Comparator.comparing(Schema::getType)).toList();
    List<Schema.Type> types = members.stream().map(Schema::getType).toList();
    return types.equals(List.of(Schema.Type.INT, Schema.Type.LONG))
            || types.equals(List.of(Schema.Type.FLOAT, Schema.Type.DOUBLE))
        ? members.getLast()
        : null;
  }

  /** Returns the empty string if there is none, or if it does not apply to the type. */
  static String getLogicalName(Schema schema) {
    return schema.getLogicalType() == null ? "" : schema.getLogicalType().getName();
  }

  private DataType convertType(Schema schema, int depth) {
    // A named type can be used repeatedly, so a short schema can have exponentially many types.
    if (++typeCount > MAX_TYPE_COUNT || depth > MAX_DEPTH) {
      throw new MalformedDataException(
          "the schema exceeds the limit of %d types or %d levels"
              .formatted(MAX_TYPE_COUNT, MAX_DEPTH));
    }
    return switch (schema.getType()) {
      case NULL -> TypeMerger.UNKNOWN;
      case BOOLEAN -> DataType.BOOLEAN;
      case INT ->
          getLogicalName(schema).equals("date")
              ? DataType.DATE
              : applySparkName(schema, DataType.INTEGER);
      case LONG -> convertLong(schema);
      case FLOAT -> DataType.FLOAT;
      case DOUBLE -> DataType.DOUBLE;
      case STRING, ENUM -> DataType.VARCHAR;
      case BYTES, FIXED ->
          schema.getLogicalType() instanceof LogicalTypes.Decimal decimal
              ? convertDecimal(decimal)
              : DataType.BINARY;
      case ARRAY -> DataType.array(convertType(schema.getElementType(), depth + 1));
      case MAP -> DataType.map(DataType.VARCHAR, convertType(schema.getValueType(), depth + 1));
      case RECORD -> convertRecord(schema, depth);
      case UNION -> convertUnion(schema, depth);
    };
  }

  private static DataType convertLong(Schema schema) {
    return switch (getLogicalName(schema)) {
      case "timestamp-millis", "timestamp-micros" -> DataType.TIMESTAMP;
      case "local-timestamp-millis", "local-timestamp-micros" -> DataType.TIMESTAMP_NTZ;
      default ->
          "custom-decimal".equals(schema.getProp("logicalType"))
              ? DataType.unreadable("Avro custom-decimal")
              : applySparkName(schema, DataType.BIGINT);
    };
  }

  private static DataType applySparkName(Schema schema, DataType storedType) {
    return SparkTypeNames.applyName(schema.getProp(SparkTypeNames.ATTRIBUTE), storedType);
  }

  private static DataType convertDecimal(LogicalTypes.Decimal decimal) {
    return decimal.getPrecision() > DataType.MAX_DECIMAL_PRECISION
        ? DataType.unreadable(
            "DECIMAL(%d,%d)".formatted(decimal.getPrecision(), decimal.getScale()))
        : DataType.decimal(decimal.getPrecision(), decimal.getScale());
  }

  private DataType convertRecord(Schema record, int depth) {
    if (!ancestors.add(record)) {
      return DataType.unreadable("the recursive Avro record " + record.getName());
    }
    List<Field> fields = new ArrayList<>();
    for (Schema.Field field : record.getFields()) {
      fields.add(new Field(field.name(), convertType(field.schema(), depth + 1)));
    }
    ancestors.remove(record);
    return DataType.struct(fields);
  }

  private DataType convertUnion(Schema union, int depth) {
    List<Schema> members = listMembers(union);
    if (members.size() <= 1) {
      return members.isEmpty() ? TypeMerger.UNKNOWN : convertType(members.getFirst(), depth);
    }
    if (findWiderMember(union) instanceof Schema wider) {
      return wider.getType() == Schema.Type.LONG ? DataType.BIGINT : DataType.DOUBLE;
    }
    List<Field> fields = new ArrayList<>();
    for (Schema member : members) {
      fields.add(new Field(UNION_MEMBER_PREFIX + fields.size(), convertType(member, depth + 1)));
    }
    return DataType.struct(fields);
  }
}

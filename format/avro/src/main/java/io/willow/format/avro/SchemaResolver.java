package io.willow.format.avro;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.format.FieldIndex;
import io.willow.format.TypeMerger;
import io.willow.memory.NativeMemory;
import io.willow.plan.file.DataFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a file's schema against a table's types. In each method, {@code stored} is the file's
 * schema, and {@code expected} the counterpart in the table's own schema, if it has one: that gives
 * defaults, aliases and the members of unions.
 */
record SchemaResolver(DataFile file, ScalarDecoders scalars, Skippers skippers) {
  /**
   * One field of a record, in the order of the file, followed by those that the file lacks.
   *
   * @param column the index among the requested fields; -1 for one that is skipped
   */
  record Step(int column, ValueDecoder decoder, Skippers.@Nullable Skipper skipper) {}

  private static final ValueDecoder NULL = new ValueDecoder.Null();
  private static final Set<Schema.Type> NAMED_TYPES =
      Set.of(Schema.Type.RECORD, Schema.Type.ENUM, Schema.Type.FIXED);

  /** Returns steps that consume a record, and decode each of {@code fields} once. */
  Step[] createSteps(Schema stored, @Nullable Schema expected, List<Field> fields) {
    FieldIndex storedFields = indexFields(stored);
    FieldIndex expectedFields = expected == null ? null : indexFields(expected);
    // A file without a field's name has it under its alias, which another field may have reused.
    Set<String> renamed = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    if (expected != null) {
      expected.getFields().stream()
          .filter(field -> !field.aliases().isEmpty() && storedFields.findField(field.name()) < 0)
          .forEach(field -> renamed.addAll(field.aliases()));
    }
    List<Step> steps = new ArrayList<>();
    for (Schema.Field field : stored.getFields()) {
      steps.add(new Step(-1, NULL, skippers.createSkipper(field.schema())));
    }
    for (int column = 0; column < fields.size(); column++) {
      Field field = fields.get(column);
      int expectedIndex = expectedFields == null ? -1 : expectedFields.findField(field.name());
      Schema.Field expectedField =
          expectedIndex < 0 ? null : requireNonNull(expected).getFields().get(expectedIndex);
      int index =
          Stream.concat(
                  Stream.of(field.name()).filter(name -> !renamed.contains(name)),
                  expectedField == null ? Stream.empty() : expectedField.aliases().stream())
              .mapToInt(storedFields::findField)
              .filter(found -> found >= 0)
              .findFirst()
              .orElse(-1);
      if (index < 0) {
        steps.add(
            new Step(
                column, expectedField == null ? NULL : createDefault(expectedField, field), null));
      } else if (steps.get(index).column >= 0) {
        throw new WillowException(
            ErrorCode.SCHEMA_MISMATCH,
            "The columns %s and %s both match one field of %s"
                .formatted(
                    fields.get(steps.get(index).column).name(), field.name(), file.location()));
      } else {
        Schema schema = stored.getFields().get(index).schema();
        steps.set(
            index,
            new Step(
                column,
                createDecoder(schema, expectedField == null ? null : expectedField.schema(), field),
                null));
      }
    }
    return steps.toArray(Step[]::new);
  }

  private FieldIndex indexFields(Schema record) {
    return new FieldIndex(record.getFields().stream().map(Schema.Field::name).toList(), file);
  }

  private ValueDecoder createDefault(Schema.Field expected, Field column) {
    if (!TableSchemas.hasDefault(expected)) {
      return NULL;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      // The shared instance would cache every field's default.
      GenericData data = new GenericData();
      new GenericDatumWriter<>(expected.schema(), data)
          .write(
              data.getDefaultValue(expected),
              EncoderFactory.get().directBinaryEncoder(bytes, null));
    } catch (IOException | AvroRuntimeException e) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "%s lacks the field %s, whose default is invalid: %s"
              .formatted(file.location(), expected.name(), e.getMessage()),
          e);
    }
    return new ValueDecoder.Default(
        createDecoder(expected.schema(), expected.schema(), column),
        scalars.constants().addBytes(bytes.toByteArray()));
  }

  private ValueDecoder createDecoder(Schema stored, @Nullable Schema expected, Field column) {
    Schema union = expected != null ? expected : stored;
    boolean hasMembers =
        AvroSchemas.isComplexUnion(union) && column.type().kind() == TypeKind.STRUCT;
    if (!hasMembers && expected != null && AvroSchemas.isComplexUnion(expected)) {
      throw FieldIndex.newTypeError(column, AvroSchemas.convertSchema(union), file);
    }
    boolean hasSeveralBranches = AvroSchemas.isComplexUnion(stored);
    Function<Schema, ValueDecoder> branchFactory =
        branch -> {
          if (branch.getType() == Schema.Type.NULL) {
            return NULL;
          }
          Schema member = findMember(hasMembers ? union : expected, branch, !hasSeveralBranches);
          if (hasSeveralBranches
              && member == null
              && (expected != null
                  || !TypeMerger.canReadAs(AvroSchemas.convertSchema(branch), column.type()))) {
            // As in Avro, a member that the table lacks fails only a row that has it.
            return (ValueDecoder.Nested)
                (_, _) -> {
                  throw FieldIndex.newTypeError(column, AvroSchemas.convertSchema(branch), file);
                };
          }
          return hasMembers
              ? createMemberDecoder(branch, member, union, column)
              : createBranchDecoder(branch, member, column);
        };
    return stored.isUnion()
        ? new ValueDecoder.Union(
            stored.getTypes().stream().map(branchFactory).toArray(ValueDecoder[]::new))
        : branchFactory.apply(stored);
  }

  /**
   * Returns the member of {@code expected} with the name or alias of {@code branch}, or else the
   * first to which Avro promotes it. Names do not matter if both sides have only one member.
   */
  private static @Nullable Schema findMember(
      @Nullable Schema expected, Schema branch, boolean isOnlyBranch) {
    List<Schema> members = expected == null ? List.of() : AvroSchemas.listMembers(expected);
    return Stream.<Predicate<Schema>>of(
            member -> member.getFullName().equals(branch.getFullName()),
            member ->
                member.getType() == branch.getType()
                    && NAMED_TYPES.contains(member.getType())
                    && member.getAliases().contains(branch.getFullName()),
            member ->
                member.getType() == branch.getType()
                    && ((isOnlyBranch && members.size() == 1)
                        || member.getName().equals(branch.getName())),
            member -> listPromotions(branch.getType()).contains(member.getType()))
        .flatMap(matches -> members.stream().filter(matches))
        .findFirst()
        .orElse(null);
  }

  private static List<Schema.Type> listPromotions(Schema.Type type) {
    return switch (type) {
      case INT -> List.of(Schema.Type.LONG, Schema.Type.FLOAT, Schema.Type.DOUBLE);
      case LONG -> List.of(Schema.Type.FLOAT, Schema.Type.DOUBLE);
      case FLOAT -> List.of(Schema.Type.DOUBLE);
      case STRING -> List.of(Schema.Type.BYTES);
      case BYTES -> List.of(Schema.Type.STRING);
      default -> List.of();
    };
  }

  /** Returns whether the table has a union's struct where the file has a plain record. */
  private static boolean lacksMembers(Schema record, DataType type) {
    String name = AvroSchemas.UNION_MEMBER_PREFIX + 0;
    return new io.willow.columnar.Schema(type.children()).indexOf(name) >= 0
        && record.getFields().stream().noneMatch(field -> field.name().equalsIgnoreCase(name));
  }

  /** The struct of a union has the value in the field of its member, and NULL in the others. */
  private ValueDecoder.Nested createMemberDecoder(
      Schema branch, @Nullable Schema member, Schema union, Field column) {
    List<Field> fields = column.type().children();
    int index =
        new FieldIndex(fields.stream().map(Field::name).toList(), file)
            .findField(
                AvroSchemas.UNION_MEMBER_PREFIX
                    + (member == null ? -1 : AvroSchemas.listMembers(union).indexOf(member)));
    if (index < 0) {
      throw FieldIndex.newTypeError(
          column, AvroSchemas.convertSchema(member == null ? branch : union), file);
    }
    ValueDecoder decoder = createBranchDecoder(branch, member, fields.get(index));
    return (input, writer) -> {
      for (int field = 0; field < fields.size(); field++) {
        (field == index ? decoder : NULL).writeElement(input, writer);
      }
    };
  }

  /** {@code stored} is neither a union nor {@code null}, and {@code expected} has its type. */
  private ValueDecoder createBranchDecoder(Schema stored, @Nullable Schema expected, Field column) {
    DataType type = column.type();
    ValueDecoder decoder =
        switch (stored.getType()) {
          case RECORD ->
              type.kind() == TypeKind.STRUCT && (expected != null || !lacksMembers(stored, type))
                  ? createStructDecoder(
                      createSteps(stored, expected, type.children()), type.children().size())
                  : null;
          case ARRAY ->
              type.kind() == TypeKind.ARRAY
                  ? createItemDecoder(
                      createDecoder(
                          stored.getElementType(),
                          expected == null ? null : expected.getElementType(),
                          new Field(column.name(), type.elementType())))
                  : null;
          case MAP ->
              type.kind() == TypeKind.MAP && type.keyType().equals(DataType.VARCHAR)
                  ? createItemDecoder(
                      scalars.createStringDecoder(),
                      createDecoder(
                          stored.getValueType(),
                          expected == null ? null : expected.getValueType(),
                          new Field(column.name(), type.valueType())))
                  : null;
          default -> scalars.createDecoder(stored, expected, column);
        };
    if (decoder == null) {
      throw FieldIndex.newTypeError(column, AvroSchemas.convertSchema(stored), file);
    }
    return decoder;
  }

  private static ValueDecoder.Nested createItemDecoder(ValueDecoder... parts) {
    return (input, writer) -> {
      for (int count; (count = input.readItemCount()) > 0; ) {
        for (; count > 0; count--) {
          for (ValueDecoder part : parts) {
            part.writeElement(input, writer);
          }
        }
      }
    };
  }

  /** The fields are appended in the order of the file, and then moved if the table's differs. */
  private static ValueDecoder.Nested createStructDecoder(Step[] steps, int fieldCount) {
    int[] order =
        Arrays.stream(steps).mapToInt(Step::column).filter(column -> column >= 0).toArray();
    boolean isOrdered = IntStream.range(0, fieldCount).allMatch(index -> order[index] == index);
    int[] starts = new int[fieldCount];
    int[] ends = new int[fieldCount];
    return (input, writer) -> {
      int start = writer.length();
      for (Step step : steps) {
        if (step.skipper != null) {
          step.skipper.skipValue(input);
        } else {
          starts[step.column] = writer.length();
          step.decoder.writeElement(input, writer);
          ends[step.column] = writer.length();
        }
      }
      if (!isOrdered) {
        int length = writer.length() - start;
        long copy = writer.reserve(length);
        for (int field = 0, done = 0;
            field < fieldCount;
            done += ends[field] - starts[field], field++) {
          NativeMemory.copy(
              writer.address() + starts[field], copy + done, (long) ends[field] - starts[field]);
        }
        NativeMemory.copy(copy, writer.address() + start, length);
        writer.truncate(start + length);
      }
    };
  }
}

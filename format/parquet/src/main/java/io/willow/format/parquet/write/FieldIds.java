package io.willow.format.parquet.write;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.plan.file.FieldMapping;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * Applies {@link FieldMapping}s, one for each column or none at all, to the schema of a new file.
 */
final class FieldIds {
  private FieldIds() {}

  static List<Field> renameFields(List<Field> fields, List<FieldMapping> mappings) {
    List<Field> renamed = new ArrayList<>(fields);
    for (int index = 0; index < mappings.size(); index++) {
      FieldMapping mapping = mappings.get(index);
      DataType type = fields.get(index).type();
      List<Field> children =
          type.isNested() ? renameFields(type.children(), mapping.children()) : type.children();
      renamed.set(
          index,
          new Field(
              mapping.names().getFirst(),
              new DataType(type.kind(), type.precision(), type.scale(), children)));
    }
    return renamed;
  }

  /** Iceberg's specification requires the narrowest type, where other files keep Willow's own. */
  private static void narrowDecimal(SchemaElement element) {
    if (element.isSetPrecision() && element.getPrecision() <= 9) {
      element.setType(Type.INT32);
    } else if (element.isSetPrecision() && element.isSetType_length()) {
      element.setType_length(
          BigInteger.TEN.pow(element.getPrecision()).bitLength() / Byte.SIZE + 1);
    }
  }

  /** {@code elements} is the flattened schema, in preorder from its root. */
  static void assignIds(List<SchemaElement> elements, List<FieldMapping> mappings) {
    assignIds(elements.listIterator(1), mappings);
  }

  private static void assignIds(Iterator<SchemaElement> elements, List<FieldMapping> mappings) {
    for (FieldMapping mapping : mappings) {
      SchemaElement element = elements.next();
      if (mapping.id() != FieldMapping.NO_ID) {
        element.setField_id(mapping.id());
        narrowDecimal(element);
      }
      if (element.getNum_children() > 0 && element.isSetLogicalType()) {
        // The repeated group inside a list or a map has no id.
        elements.next();
      }
      assignIds(elements, mapping.children());
    }
  }
}

package io.willow.format.parquet;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.format.ColumnStatistics;
import io.willow.format.FieldIndex;
import io.willow.format.HivePartitions;
import io.willow.format.TypeMerger;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.file.MetadataColumns;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where each scanned column of a table comes from in one file. Names match regardless of case. */
public record ColumnMapping(List<Source> sources) {
  /** A column of the file or, if {@code node} is null, a constant: a partition value or NULL. */
  public record Source(@Nullable ColumnNode node, @Nullable Object constant) {}

  public static ColumnMapping of(
      Schema columns,
      List<ColumnNode> fileColumns,
      DataFile file,
      Map<String, String> partitionValues) {
    Map<String, ColumnNode> nodes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Set<String> ambiguousNames = new HashSet<>();
    BitSet nameLengths = findNameLengths(columns);
    for (ColumnNode node : fileColumns) {
      // Sorting the names of all columns would cost more than planning the splits of the file.
      if (nameLengths.get(node.name().length())
          && nodes.putIfAbsent(node.name(), node) instanceof ColumnNode first) {
        ambiguousNames.add(first.name());
      }
    }
    List<Source> sources = new ArrayList<>();
    for (Field column : columns.fields()) {
      String partitionValue = partitionValues.get(HivePartitions.toKey(column.name()));
      ColumnNode node = findNode(nodes, column.name());
      if (partitionValue == null && node != null && ambiguousNames.contains(node.name())) {
        throw new WillowException(
            ErrorCode.SCHEMA_MISMATCH,
            "%s has several columns whose name is %s, ignoring case"
                .formatted(file.location(), column.name()));
      }
      if (partitionValue != null) {
        sources.add(new Source(null, HivePartitions.parseValue(column, partitionValue)));
      } else if (node == null && column.equals(MetadataColumns.FILE_NAME)) {
        sources.add(new Source(null, file.location()));
      } else if (node == null || node.isAlwaysNull()) {
        sources.add(new Source(null, null));
      } else if (TypeMerger.canReadAs(node.type(), column.type())) {
        sources.add(new Source(node, null));
      } else {
        throw FieldIndex.newTypeError(column, node.type(), file);
      }
    }
    return new ColumnMapping(sources);
  }

  /** Returns the lengths of the names that {@link #findNode} may look up for {@code columns}. */
  private static BitSet findNameLengths(Schema columns) {
    BitSet lengths = new BitSet();
    for (Field column : columns.fields()) {
      String name = column.name();
      for (int end = name.length();
          end >= 0;
          end = name.lastIndexOf(FieldMapping.PATH_SEPARATOR, end - 1)) {
        lengths.set(end);
      }
    }
    return lengths;
  }

  /** {@code name} is that of a column, or the path of a struct field. */
  private static @Nullable ColumnNode findNode(Map<String, ColumnNode> columns, String name) {
    int end = name.lastIndexOf(FieldMapping.PATH_SEPARATOR);
    if (end < 0
        || columns.containsKey(name)
        || !(findNode(columns, name.substring(0, end)) instanceof ColumnNode.Group parent)
        || parent.type().kind() != TypeKind.STRUCT) {
      return columns.get(name);
    }
    int index = new Schema(parent.type().children()).indexOf(name.substring(end + 1));
    return index < 0 ? null : parent.children().get(index);
  }

  /** Returns the file's columns that are read. */
  public List<ColumnNode> getNodes() {
    List<ColumnNode> nodes = new ArrayList<>();
    for (Source source : sources) {
      if (source.node != null) {
        nodes.add(source.node);
      }
    }
    return nodes;
  }

  public List<ColumnStatistics> getStatistics(RowGroupMetadata rowGroup) {
    return sources.stream()
        .map(
            source ->
                source.node == null
                    ? ColumnStatistics.ofConstant(source.constant)
                    : rowGroup.getStatistics(source.node))
        .toList();
  }
}

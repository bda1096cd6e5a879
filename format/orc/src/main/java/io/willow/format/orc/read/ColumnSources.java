package io.willow.format.orc.read;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.format.ColumnStatistics;
import io.willow.format.FieldIndex;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.TypeMerger;
import io.willow.format.orc.metadata.FileFooter;
import io.willow.format.orc.metadata.OrcType;
import io.willow.format.orc.metadata.Timestamps;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.MetadataColumns;
import io.willow.plan.file.TableOptions;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.orc.OrcProto;
import org.jspecify.annotations.Nullable;

/** Where each scanned column of a table comes from in one file. */
public final class ColumnSources {
  /** The option that matches columns by position, whatever their names in the file. */
  public static final String POSITIONAL_OPTION = TableOptions.ORC_POSITIONAL;

  /** Marks an inferred table that has both {@code _col0} and columns with real names. */
  public static final String MIXED_NAMES_OPTION = "orc.mixed-names";

  /**
   * A column of the file, or a constant: a partition value or NULL.
   *
   * @param path from the root through structs to the column; empty for a constant
   */
  record Source(List<OrcType> path, @Nullable Object constant) {
    @Nullable OrcType findNode() {
      return path.isEmpty() ? null : path.getLast();
    }

    Stream<OrcType> streamNodes() {
      return path.isEmpty()
          ? Stream.empty()
          : Stream.concat(path.stream().limit(path.size() - 1), path.getLast().streamNodes());
    }
  }

  private final Schema columns;
  private final DataFile file;
  private final List<Source> sources = new ArrayList<>();
  private final Map<Integer, FieldIndex> fieldIndexes = new HashMap<>();
  private final StatisticsConverter statistics;
  private final ZoneId zone;

  /** The top-level columns that the file has, as the scan names them. */
  private final Set<String> storedNames = new HashSet<>();

  ColumnSources(
      FileFooter footer,
      Schema columns,
      DataFile file,
      FileFormat.Described format,
      Map<String, String> partitionValues) {
    this.columns = columns;
    this.file = file;
    FileOptions options = FileOptions.of(format.options());
    zone = Timestamps.getZone(options);
    statistics = new StatisticsConverter(footer, TimeZone.getTimeZone(zone));
    OrcType root = footer.getRoot();
    boolean isForced = options.getFlag(POSITIONAL_OPTION, false);
    boolean lacksNames = lacksNames(root.getFieldNames());
    if (options.getFlag(MIXED_NAMES_OPTION, false) && !lacksNames && findField(root, "_col0") < 0) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "The table of %s has the columns _col0 and so on, but newer files name them. Define the table again"
              .formatted(file.location()));
    }
    for (int column = 0; column < columns.size(); column++) {
      Field field = columns.field(column);
      if (partitionValues.get(HivePartitions.toKey(field.name())) instanceof String value) {
        sources.add(new Source(List.of(), HivePartitions.parseValue(field, value)));
        continue;
      }
      String[] names = field.name().split(FieldMapping.PATH_SEPARATOR, -1);
      int index = isForced ? -1 : findField(root, names[0]);
      if (index < 0 && (isForced || lacksNames)) {
        index = format.fieldIndexes().get(column);
      }
      if (index >= 0 && index < root.children().size()) {
        storedNames.add(names[0]);
      }
      List<OrcType> path = findPath(root, index, names, field);
      sources.add(
          new Source(
              path,
              path.isEmpty() && field.equals(MetadataColumns.FILE_NAME) ? file.location() : null));
    }
  }

  /** Hive before 2.0 stored no column names. */
  public static boolean lacksNames(List<String> names) {
    return names.stream().allMatch(name -> name.startsWith("_col"));
  }

  private List<OrcType> findPath(OrcType root, int firstIndex, String[] names, Field column) {
    List<OrcType> path = new ArrayList<>(List.of(root));
    for (int level = 0; level < names.length; level++) {
      OrcType parent = path.getLast();
      if (parent.kind() != OrcProto.Type.Kind.STRUCT) {
        throw FieldIndex.newTypeError(column, parent.type(), file);
      }
      int index = level == 0 ? firstIndex : findField(parent, names[level]);
      if (index < 0 || index >= parent.children().size()) {
        return List.of();
      }
      path.add(parent.children().get(index));
    }
    DataType fileType = path.getLast().type();
    if (!TypeMerger.canReadAs(fileType, column.type())) {
      throw FieldIndex.newTypeError(column, fileType, file);
    }
    return path;
  }

  /** Returns the index of a child of {@code struct}, or -1. */
  int findField(OrcType struct, String name) {
    return fieldIndexes
        .computeIfAbsent(struct.id(), _ -> new FieldIndex(struct.getFieldNames(), file))
        .findField(name);
  }

  boolean hasColumn(String name) {
    return storedNames.contains(name);
  }

  List<Source> getSources() {
    return sources;
  }

  ZoneId getZone() {
    return zone;
  }

  /** Returns the ids of the columns whose streams a scan may read. */
  BitSet getColumnIds() {
    BitSet ids = new BitSet();
    sources.stream().flatMap(Source::streamNodes).forEach(node -> ids.set(node.id()));
    return ids;
  }

  /** Returns the ids of the columns for which {@link #getStatistics} has a use. */
  BitSet getBoundedIds() {
    BitSet ids = new BitSet();
    for (Source source : sources) {
      if (source.findNode() instanceof OrcType node && !node.type().isNested()) {
        ids.set(node.id());
      }
    }
    return ids;
  }

  List<ColumnStatistics> getStatistics(
      Function<OrcType, OrcProto.ColumnStatistics> messages, long rowCount) {
    return IntStream.range(0, sources.size())
        .mapToObj(column -> getStatistics(column, messages, rowCount))
        .toList();
  }

  ColumnStatistics getStatistics(
      int column, Function<OrcType, OrcProto.ColumnStatistics> messages, long rowCount) {
    Source source = sources.get(column);
    if (source.findNode() instanceof OrcType node) {
      return statistics.convert(messages.apply(node), node, columns.field(column).type(), rowCount);
    }
    return columns.field(column).equals(MetadataColumns.ROW_ID)
        ? ColumnStatistics.UNKNOWN
        : ColumnStatistics.ofConstant(source.constant);
  }
}

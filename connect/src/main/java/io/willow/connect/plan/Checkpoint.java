package io.willow.connect.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.Schema;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ExpressionNode;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;

/**
 * The rows of a DataFrame in a hidden table, whose columns are numbered because the DataFrame's
 * names may repeat. The id that the client keeps has all of this record, so no session needs it.
 */
public record Checkpoint(String table, List<String> columnNames) {
  /** Starts the name of a column of untyped NULLs, which a table stores with a type. */
  private static final String NULL_PREFIX = "null";

  /** Returns the DataFrame, given the {@code table} of this checkpoint. */
  Frame restoreFrame(Frame table, FrameBinder binder) {
    List<ExpressionNode> items = new ArrayList<>();
    for (Frame.Column column : table.listOutputs()) {
      if (items.size() == columnNames.size()) {
        throw PlanErrors.createInvalid("The checkpoint's id names too few columns");
      }
      items.add(
          Syntax.createAlias(
              column.getName().startsWith(NULL_PREFIX) ? Syntax.NULL : column.toNode(),
              columnNames.get(items.size())));
    }
    Frame named = binder.project(table, items);
    return new Frame(named.binding, named.columns, List.of(), List.of());
  }

  public static Checkpoint parseId(String id) {
    List<String> parts =
        Lists.map(List.of(id.split(",", -1)), part -> URLDecoder.decode(part, UTF_8));
    // Below feature level 9, the table has the name of a session's cache.
    if (!CacheOwner.CHECKPOINT.ownsTable(parts.getFirst())
        && !CacheOwner.SESSION.ownsTable(parts.getFirst())) {
      throw PlanErrors.createInvalid("The id " + id + " is not that of a checkpoint");
    }
    return new Checkpoint(parts.getFirst(), parts.subList(1, parts.size()));
  }

  public String formatId() {
    return String.join(
        ",",
        Lists.map(
            Lists.concat(List.of(table), columnNames), part -> URLEncoder.encode(part, UTF_8)));
  }

  List<String> getTableParts() {
    return TableScope.createAbsoluteParts(table);
  }

  /** Returns the command that stores the rows of {@code input}. */
  public Plan createWrite(Relation input, Schema schema) {
    Plan.Builder plan = Plan.newBuilder();
    var write = plan.getCommandBuilder().getWriteOperationBuilder();
    write
        .getTableBuilder()
        .setTableName(String.join(".", Lists.map(getTableParts(), TableScope::quoteName)));
    write
        .getInputBuilder()
        .getToDfBuilder()
        .setInput(input)
        .addAllColumnNames(
            IntStream.range(0, schema.size())
                .mapToObj(
                    index ->
                        (schema.field(index).type().equals(DataType.VOID) ? NULL_PREFIX : "c")
                            + index)
                .toList());
    return plan.build();
  }

  /** Returns whether a view in {@code session} reads this checkpoint. */
  public boolean isUsedBy(SessionLog session) {
    return session.entries().stream()
        .flatMap(entry -> Messages.listMessages(entry).stream())
        .anyMatch(
            message ->
                message instanceof Relation relation
                    && relation
                        .getCachedRemoteRelation()
                        .getRelationId()
                        .startsWith(URLEncoder.encode(table, UTF_8)));
  }
}

package io.willow.connect.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.sql.logical.Lists;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.TableScope;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;

/**
 * The rows of a DataFrame in a hidden table, whose columns are numbered because the DataFrame's
 * names may repeat. The id that the client keeps has all of this record, so no session needs it.
 */
public record Checkpoint(String table, List<String> columnNames) {
  public static Checkpoint create(String key, List<String> columnNames) {
    return new Checkpoint(CacheOwner.CHECKPOINT.deriveTableName(key), columnNames);
  }

  public static Checkpoint parseId(String id) {
    List<String> parts =
        Lists.map(List.of(id.split(",", -1)), part -> URLDecoder.decode(part, UTF_8));
    if (!CacheOwner.CHECKPOINT.ownsTable(parts.getFirst())) {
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
  public Plan createWrite(Relation input) {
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
            IntStream.range(0, columnNames.size()).mapToObj(index -> "c" + index).toList());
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

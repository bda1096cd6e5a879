package io.willow.connect.plan;

import com.google.protobuf.Message;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.WriteOperation;
import org.apache.spark.connect.proto.WriteOperationV2;

/**
 * Refuses the options of readers and writers that change rows elsewhere and that Willow does not
 * implement. {@code FileOptions} validates the options of the file formats, and {@link Sources}
 * those of a table's reader. docs/spark-connect.md lists the ones without an effect on rows.
 */
public final class DataSourceOptions {
  /** Matches {@code name=value}. */
  private static final Pattern REFUSED_READER_OPTION =
      Pattern.compile("(?is)columnPruning=false|(paths|mapreduce\\.input\\.pathFilter\\.class)=.*");

  /** Those of Iceberg, Delta Lake, and encrypted Parquet and ORC files. */
  private static final Pattern REFUSED_WRITER_OPTION =
      Pattern.compile(
          "(?is)(branch|tag|wap[.-].*|isolation-level|validate-from-snapshot-id|output-spec-id"
              + "|rewritten-file-scan-task-set-id|replaceWhere|txnAppId|txnVersion"
              + "|parquet\\.encryption\\..*|orc\\.(encrypt|mask))=.*");

  private DataSourceOptions() {}

  /** Call for a new request only, so that stored jobs and views keep their meaning. */
  public static void checkOptions(Message request) {
    for (Message message : Messages.listMessages(request)) {
      switch (message) {
        case Read.DataSource reader -> refuseMatches(reader.getOptionsMap(), REFUSED_READER_OPTION);
        case WriteOperation writer -> refuseMatches(writer.getOptionsMap(), REFUSED_WRITER_OPTION);
        case WriteOperationV2 writer ->
            refuseMatches(writer.getOptionsMap(), REFUSED_WRITER_OPTION);
        default -> {}
      }
    }
  }

  private static void refuseMatches(Map<String, String> options, Pattern refused) {
    options.forEach(
        (name, value) -> {
          if (refused.matcher(name + "=" + value).matches()) {
            throw PlanErrors.createUnsupported("The option " + name);
          }
        });
  }
}

package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.api.ColumnInfo;
import io.willow.api.ExportRequest;
import io.willow.api.Json;
import io.willow.api.QueryRequest;
import io.willow.api.QueryResult;
import io.willow.api.StageStatus;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.PreparedJob;
import io.willow.coordinator.driver.QueryOutput;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableVersion;
import io.willow.format.io.ExternalStorage;
import io.willow.format.parquet.write.ParquetWriter;
import io.willow.rpc.control.WrittenBlock;
import io.willow.rpc.data.DataClient;
import io.willow.sql.SqlPlanner;
import io.willow.sql.StatementSummary;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Runs single statements and exports, and streams their results from the workers. */
final class QueryRunner {
  private static final int EXPORT_CHUNK_BYTES = 4 << 20;

  private final ControlAccess access;
  private final JobSubmitter submitter;
  private final DataClient dataClient;
  private final ExternalStorage storage;

  QueryRunner(
      ControlAccess access,
      JobSubmitter submitter,
      DataClient dataClient,
      ExternalStorage storage) {
    this.access = access;
    this.submitter = submitter;
    this.dataClient = dataClient;
    this.storage = storage;
  }

  QueryResult executeQuery(QueryRequest request) {
    StatementSummary summary;
    try {
      summary = SqlPlanner.summarizeStatement(request.sql(), request.parameters());
    } catch (WillowException e) {
      throw JobSubmitter.toException(e);
    }
    JobSpec job =
        new JobSpec(
            Objects.requireNonNullElse(summary.target(), "query"),
            new JobSpec.Sql(request.sql()),
            summary.target(),
            summary.inputs(),
            0);
    if (summary.target() != null) {
      submitter.executeJob(request.id(), job, request.parameters());
      return new QueryResult(List.of(), InputStream.nullInputStream());
    }
    QuerySession session =
        new QuerySession(access, submitter.submitQuery(job, request.parameters()));
    boolean isStreaming = false;
    try {
      PreparedJob.Result result = session.awaitOutput().result();
      if (result instanceof PreparedJob.Rows rows) {
        isStreaming = true;
        return new QueryResult(
            describeColumns(rows.schema()),
            new ProducerStream(
                target -> {
                  try (session) {
                    session.copyRows(dataClient, target);
                    session.markDelivered();
                  }
                }));
      }
      session.markDelivered();
      return createTextResult(
          result instanceof PreparedJob.PlanText plan
              ? plan.text()
              : session.getStages().stream()
                  .map(StageStatus::formatText)
                  .collect(Collectors.joining("\n")));
    } finally {
      if (!isStreaming) {
        session.close();
      }
    }
  }

  private static QueryResult createTextResult(String text) {
    String rows =
        text.lines()
            .map(line -> Json.GSON.toJson(List.of(line)) + "\n")
            .collect(Collectors.joining());
    return new QueryResult(
        List.of(new ColumnInfo("plan", DataType.VARCHAR.toString())),
        new ByteArrayInputStream(rows.getBytes(StandardCharsets.UTF_8)));
  }

  static List<ColumnInfo> describeColumns(Schema schema) {
    return schema.fields().stream()
        .map(field -> new ColumnInfo(field.name(), field.type().toString()))
        .toList();
  }

  void exportTable(ExportRequest request) {
    String name = request.name().toLowerCase(Locale.ROOT);
    try {
      checkEmpty(request.directory());
      JobSpec job = new JobSpec("export " + name, new JobSpec.Export(name), null, List.of(name), 0);
      try (QuerySession session = new QuerySession(access, submitter.submitQuery(job, Map.of()))) {
        List<ExportFile> files = listExportFiles(session.awaitOutput());
        String pattern =
            "/part-%0" + Math.max(5, Integer.toString(files.size()).length()) + "d.parquet";
        for (int index = 0; index < files.size(); index++) {
          try (InputStream content = new ProducerStream(files.get(index).producer())) {
            storage.writeFile(
                request.directory().replaceAll("/+$", "") + pattern.formatted(index),
                content,
                files.get(index).sizeBytes());
          }
        }
        session.markDelivered();
      }
    } catch (WillowException e) {
      throw JobSubmitter.toException(e);
    } catch (IOException e) {
      throw new ApiException(
          ApiException.Kind.INTERNAL,
          "The export of %s to %s is incomplete: %s"
              .formatted(name, request.directory(), e.getMessage()),
          e);
    }
  }

  private record ExportFile(long sizeBytes, ProducerStream.Producer producer) {}

  private List<ExportFile> listExportFiles(QueryOutput output) {
    PreparedJob.ExportFiles export = (PreparedJob.ExportFiles) output.result();
    List<ExportFile> files = new ArrayList<>();
    for (TableVersion.Block block : export.blocks()) {
      files.add(new ExportFile(block.sizeBytes(), target -> copyBlock(block, target)));
    }
    for (QueryOutput.Part part : output.parts()) {
      for (WrittenBlock block : part.blocks()) {
        files.add(
            new ExportFile(
                block.sizeBytes(),
                target ->
                    dataClient.readBlock(
                        part.worker(), block.blockId(), 0, block.sizeBytes(), target)));
      }
    }
    if (files.isEmpty()) {
      byte[] emptyFile = ParquetWriter.encodeEmptyFile(export.schema());
      files.add(new ExportFile(emptyFile.length, target -> target.write(emptyFile)));
    }
    return files;
  }

  /** Each chunk can come from another replica, so the copy survives a worker's failure. */
  private void copyBlock(TableVersion.Block block, OutputStream target) throws IOException {
    BlockFile file = new BlockFile(access, dataClient, block.id());
    byte[] chunk = new byte[(int) Math.min(EXPORT_CHUNK_BYTES, block.sizeBytes())];
    for (long offset = 0; offset < block.sizeBytes(); offset += chunk.length) {
      int length = (int) Math.min(chunk.length, block.sizeBytes() - offset);
      file.read(offset, ByteBuffer.wrap(chunk, 0, length));
      target.write(chunk, 0, length);
    }
  }

  private void checkEmpty(String directory) throws IOException {
    storage.checkAllowed(directory);
    try {
      if (!storage.listFiles(directory).isEmpty()) {
        throw new ApiException(
            ApiException.Kind.CONFLICT, "The export directory " + directory + " is not empty");
      }
    } catch (WillowException e) {
      if (e.code() != ErrorCode.FILE_NOT_FOUND) {
        throw e;
      }
    }
  }
}

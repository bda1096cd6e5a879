package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.api.ExportRequest;
import io.willow.columnar.WillowException;
import io.willow.connector.hive.ExportDirectory;
import io.willow.coordinator.driver.DriverManager;
import io.willow.coordinator.driver.JobPreparer;
import io.willow.coordinator.driver.PreparedJob;
import io.willow.coordinator.driver.QueryOutput;
import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableVersion;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.parquet.write.ParquetWriter;
import io.willow.rpc.control.WrittenBlock;
import io.willow.rpc.data.DataClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryNotEmptyException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Copies a snapshot of a table from the workers to an {@link ExportDirectory}. A failed export can
 * be repeated on any coordinator.
 */
final class TableExporter {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final int CONCURRENT_FILES = 4;

  /** How long a chunk may have no reachable replica, as while workers restart. */
  private static final int MAX_READ_ATTEMPTS = 60;

  private static final long READ_RETRY_MILLIS = 500;

  private final ControlAccess access;
  private final ClusterState state;
  private final Proposer proposer;
  private final BlockLocator locator;
  private final DriverManager drivers;
  private final JobSubmitter submitter;
  private final DataClient dataClient;
  private final ExternalStorage storage;

  TableExporter(
      ControlAccess access,
      ClusterState state,
      Proposer proposer,
      BlockLocator locator,
      DriverManager drivers,
      JobSubmitter submitter,
      DataClient dataClient,
      ExternalStorage storage) {
    this.state = state;
    this.proposer = proposer;
    this.locator = locator;
    this.drivers = drivers;
    this.access = access;
    this.submitter = submitter;
    this.dataClient = dataClient;
    this.storage = storage;
  }

  void exportTable(ExportRequest request) {
    String name = request.name().toLowerCase(Locale.ROOT);
    try (ExportDirectory directory =
        new ExportDirectory(storage, request.directory(), request.id() + "/" + name)) {
      if (directory.isComplete()) {
        return;
      }
      JobSpec job = new JobSpec("export " + name, new JobSpec.Export(name), null, List.of(name), 0);
      try (QuerySession session =
          new QuerySession(
              access, state, proposer, drivers, submitter.submitQuery(job, Map.of()))) {
        stageWithRetries(session, directory);
        directory.publishFiles();
        session.markDelivered();
      }
    } catch (WillowException e) {
      throw JobSubmitter.toException(e);
    } catch (DirectoryNotEmptyException e) {
      throw new ApiException(
          ApiException.Kind.CONFLICT, "The export directory " + e.getFile() + " is not empty", e);
    } catch (IOException | UncheckedIOException e) {
      throw new ApiException(
          ApiException.Kind.INTERNAL,
          "The export of %s to %s failed: %s".formatted(name, request.directory(), e.getMessage()),
          e);
    }
  }

  private void stageWithRetries(QuerySession session, ExportDirectory directory)
      throws IOException {
    QueryOutput output = session.awaitOutput();
    for (int attempt = 1; ; attempt++) {
      try {
        stageFiles(directory, listExportFiles(session, output));
        return;
      } catch (UncheckedIOException e) {
        // If the job was cancelled, this throws the cause of the failure: the snapshot is gone.
        QueryOutput current = session.awaitOutput();
        if (current.equals(output) || attempt == QuerySession.MAX_READ_ATTEMPTS) {
          throw e;
        }
        directory.discardStagedFiles();
        output = current;
      }
    }
  }

  private static void stageFiles(ExportDirectory directory, List<ExportFile> files) {
    IntStream.range(0, files.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_FILES,
                index -> {
                  ExportFile file = files.get(index);
                  try (InputStream content = new ProducerStream(file.producer())) {
                    directory.stageFile(index, files.size(), content, file.sizeBytes());
                    return index;
                  } catch (IOException e) {
                    throw new UncheckedIOException(e.getMessage(), e);
                  }
                }))
        .forEach(_ -> {});
  }

  private record ExportFile(long sizeBytes, ProducerStream.Producer producer) {}

  private List<ExportFile> listExportFiles(QuerySession session, QueryOutput output) {
    PreparedJob.ExportFiles export = (PreparedJob.ExportFiles) output.result();
    List<ExportFile> files = new ArrayList<>();
    for (TableVersion.Block block : export.blocks()) {
      files.add(new ExportFile(block.sizeBytes(), target -> copyBlock(block, target)));
    }
    for (QueryOutput.Part part : output.parts()) {
      for (WrittenBlock block : part.blocks()) {
        files.add(
            new ExportFile(
                block.sizeBytes(), target -> copyTemporaryBlock(session, part, block, target)));
      }
    }
    if (files.isEmpty()) {
      byte[] emptyFile = ParquetWriter.encodeEmptyFile(export.schema());
      files.add(new ExportFile(emptyFile.length, target -> target.write(emptyFile)));
    }
    return files;
  }

  private void copyTemporaryBlock(
      QuerySession session, QueryOutput.Part part, WrittenBlock block, OutputStream target)
      throws IOException {
    try {
      dataClient.readBlock(part.worker(), block.blockId(), 0, block.sizeBytes(), target);
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted()) {
        session.discardPart(part);
      }
      throw e;
    }
  }

  /** Each chunk can come from another replica, so the copy survives a worker's failure. */
  private void copyBlock(TableVersion.Block block, OutputStream target) throws IOException {
    BlockFile file = new BlockFile(access, locator, dataClient, block.id());
    BlockFile.CountingStream counted = new BlockFile.CountingStream(target);
    for (long offset = 0; offset < block.sizeBytes(); offset += CHUNK_BYTES) {
      copyWithRetries(file, Math.min(offset + CHUNK_BYTES, block.sizeBytes()), counted);
    }
  }

  private static void copyWithRetries(
      BlockFile file, long endOffset, BlockFile.CountingStream target) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        file.copyRange(0, endOffset, target);
        return;
      } catch (JobPreparer.InputUnavailableException e) {
        if (attempt == MAX_READ_ATTEMPTS) {
          throw e;
        }
      }
      try {
        Thread.sleep(READ_RETRY_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("The export was aborted");
      }
    }
  }
}

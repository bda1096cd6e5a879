package io.willow.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.connector.directory.DirectoryConnector;
import io.willow.coordinator.peer.PeerReply;
import io.willow.coordinator.peer.PeerRequest;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.table.FileCatalog;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableOptions;
import io.willow.plan.file.WrittenFile;
import io.willow.plan.node.Stage;
import io.willow.rpc.codec.FeatureLevelException;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.data.BackupReply;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.data.OutputHeader;
import io.willow.rpc.data.RemoteFailure;
import io.willow.spi.JobContext;
import io.willow.spi.RecordSwap;
import io.willow.spi.ScanRequest;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fails when a message or a plan changes at a feature level. See docs/protocol.md. */
class WireFormatTest {
  /** The messages, and the types that they nest as bytes. */
  private static final List<Class<?>> ROOT_TYPES =
      List.of(
          WorkerCommand.class,
          WorkerEvent.class,
          DataRequest.class,
          BackupReply.class,
          RemoteFailure.class,
          OutputHeader.class,
          PeerRequest.class,
          PeerReply.class,
          MapLocations.class,
          ScanSplit.class,
          WrittenFile.class,
          OutputHeader.RunIndex.class,
          Stage.class);

  @Test
  void everySupportedLevelHasItsRecordedDeclarations() throws IOException {
    for (int level = FeatureLevels.SUPPORTED.min();
        level <= FeatureLevels.SUPPORTED.max();
        level++) {
      new EncodedSchema(level, Map.of(), ROOT_TYPES)
          .assertRecordedIn(Path.of("src/test/resources/wire-format/level-" + level + ".txt"));
    }
  }

  @Test
  void textSplitWithoutAZoneIsEncodedAtLevel8(@TempDir Path directory) throws IOException {
    assertThat(RecordCodec.of(ScanSplit.class).encode(planTextSplit(directory, Map.of()), 8))
        .isNotEmpty();
  }

  /** A worker of level 8 ignores the option, and parses timestamps in the session's zone. */
  @Test
  @ExpectedToFail(
      value = "The zone is an entry of the options, which have no feature level",
      withExceptions = AssertionError.class)
  void textSplitWithAZoneIsRefusedAtLevel8(@TempDir Path directory) throws IOException {
    ScanSplit split = planTextSplit(directory, Map.of(TableOptions.HIVE_TEXT_ZONE, "Asia/Tokyo"));

    assertThatThrownBy(() -> RecordCodec.of(ScanSplit.class).encode(split, 8), "%s", split.format())
        .isInstanceOf(FeatureLevelException.class);
  }

  private static ScanSplit planTextSplit(Path directory, Map<String, String> properties)
      throws IOException {
    Files.writeString(directory.resolve("part-0"), "2026-03-01 12:00:00\n");
    ExternalStorage storage = ExternalStorage.ofDirectory(directory);
    DirectoryConnector connector = new DirectoryConnector(storage, new FileCatalog(storage));
    JobContext job = new JobContext("job", Instant.EPOCH);
    Schema schema = Schema.of(new Field("time", DataType.TIMESTAMP));
    TableSpec spec =
        new TableSpec(schema, List.of(), "textfile", directory.toString(), properties, false);
    TableRecord record = ((RecordSwap) connector.beginCreate("t", spec, false, job)).replacement();
    return connector
        .loadTable("t", record, job)
        .openSplits(new ScanRequest(schema, List.of(), _ -> true, ScanRequest.ALL_FILES, 1 << 20))
        .findFirst()
        .orElseThrow();
  }
}

package io.willow.coordinator;

import io.willow.coordinator.peer.PeerReply;
import io.willow.coordinator.peer.PeerRequest;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.WrittenFile;
import io.willow.plan.node.Stage;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.data.BackupReply;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.data.OutputHeader;
import io.willow.rpc.data.RemoteFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
}

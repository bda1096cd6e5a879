package io.willow.coordinator.planning;

import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.runtime.Fingerprints;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import io.willow.rpc.codec.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the stages of one job by all that their rows depend on: the operators, the versions of
 * the scanned files, and the same of their producers.
 */
final class SharingKeys {
  private static final RecordCodec<Stage> STAGE_CODEC = RecordCodec.of(Stage.class);

  /** Waiting for another job and copying its output cost about as much as scanning this. */
  private static final long MIN_SCAN_BYTES = 32 << 20;

  /** Most jobs are too small to share a stage, so a digest is computed on demand. */
  private static final class Content {
    final Stage stage;
    final List<PreparedStage.Scan> scans;
    final List<Content> producers;

    /** Of the stage, or of its largest direct or indirect producer. */
    final long scanBytes;

    private byte @Nullable [] digest;

    Content(Stage stage, List<PreparedStage.Scan> scans, List<Content> producers) {
      this.stage = stage;
      this.scans = scans;
      this.producers = producers;
      scanBytes =
          Math.max(
              scans.stream().mapToLong(scan -> scan.splits().getDecodedBytes()).sum(),
              producers.stream().mapToLong(producer -> producer.scanBytes).max().orElse(0));
    }

    byte[] getDigest() {
      if (digest == null) {
        List<byte[]> parts = new ArrayList<>();
        parts.add(STAGE_CODEC.encode(new Stage(0, removeStageIds(stage.root()), stage.output())));
        for (PreparedStage.Scan scan : scans) {
          parts.add(
              ByteBuffer.allocate(Long.BYTES).putLong(scan.splits().getFingerprint()).array());
        }
        for (Content producer : producers) {
          parts.add(producer.getDigest());
        }
        digest = Fingerprints.computeDigest(parts.stream());
      }
      return digest;
    }
  }

  private final PlannerSettings settings;

  /** By stage ID. Lacks the stages that cannot be shared. */
  private final Map<Integer, Content> contents = new HashMap<>();

  SharingKeys(PlannerSettings settings) {
    this.settings = settings;
  }

  /** Call for producers first. Returns null unless the stage is worth sharing. */
  @Nullable String createKey(Stage stage, List<PreparedStage.Scan> scans) {
    if (!settings.sharesStages() || !isShareable(stage)) {
      return null;
    }
    List<Content> producers = new ArrayList<>();
    for (PlanNode.Exchange exchange : stage.listExchanges()) {
      if (!(contents.get(exchange.stageId()) instanceof Content producer)) {
        return null;
      }
      producers.add(producer);
    }
    Content content = new Content(stage, scans, producers);
    contents.put(stage.id(), content);
    return content.scanBytes >= MIN_SCAN_BYTES / settings.sizeFactor()
        ? HexFormat.of().formatHex(content.getDigest())
        : null;
  }

  /**
   * A job may combine the copy with its own evaluation of a producer, so their rows must not depend
   * on the division into tasks, as a sample's or a limit's may. User code may have side effects.
   */
  private static boolean isShareable(Stage stage) {
    return (stage.output() instanceof StageOutput.Hash
            || stage.output() instanceof StageOutput.Single)
        && stage.findNodes(PlanNode.class).stream()
            .noneMatch(
                node ->
                    node instanceof PlanNode.UserCall
                        || node instanceof PlanNode.KeySample
                        || node instanceof PlanNode.Limit
                        || (node instanceof PlanNode.Scan scan && scan.sampled()));
  }

  private static PlanNode removeStageIds(PlanNode node) {
    return node instanceof PlanNode.Exchange exchange
        ? new PlanNode.Exchange(exchange.id(), 0, exchange.types(), exchange.broadcast())
        : node.mapInputs(SharingKeys::removeStageIds);
  }
}

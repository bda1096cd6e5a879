package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.preparation.SplitList;
import io.willow.coordinator.runtime.Fingerprints;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ExternalUse;
import io.willow.plan.file.RangeTable;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableTarget;
import io.willow.plan.node.FallbackTrigger;
import io.willow.plan.node.JobPlan;
import io.willow.plan.node.PhasePlan;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.PlanPrinter;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import io.willow.plan.sizing.HeapEstimate;
import io.willow.plan.sizing.MemoryMinimums;
import io.willow.plan.sizing.WideRowMinimum;
import io.willow.rpc.codec.EncodingLimitException;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.transport.MessageChannel;
import io.willow.scheduler.AdaptiveSlicing;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Resolves the scans of a plan to splits, and reduces its stages to what a driver needs. */
final class StagePreparation {
  private static final RecordCodec<Stage> STAGE_CODEC = RecordCodec.of(Stage.class);

  /** Leaves room for the other fields of the message that defines a stage on a worker. */
  private static final int MAX_STAGE_BYTES = MessageChannel.MAX_MESSAGE_BYTES - 1024;

  private static final int SAMPLE_STRIDE = 8;
  private static final int MIN_SAMPLE_SPLITS = 16;
  private static final int MAX_SAMPLE_SPLITS = 512;

  private StagePreparation() {}

  static PreparedJob prepareJob(
      JobPlan plan, SnapshotContext context, Transaction transaction, PreparedJob.Result result) {
    Map<Integer, PreparedStage> stagesById = new TreeMap<>();
    SharingKeys keys = new SharingKeys(context.getPlannerSettings());
    Function<Stage, PreparedStage> prepareOnce =
        stage ->
            stagesById.computeIfAbsent(
                stage.id(),
                _ -> prepareStage(setTarget(stage, transaction.getTarget()), context, keys));
    List<PreparedStage> stages = plan.stages().stream().map(prepareOnce).toList();
    List<PreparedJob.Fallback> fallbacks =
        plan.fallbacks().entrySet().stream()
            .map(
                entry ->
                    new PreparedJob.Fallback(
                        entry.getKey(),
                        (entry.getKey() == FallbackTrigger.LARGE_BROADCAST
                                ? context.getBroadcastPolicy().getMaxHarmlessBytes()
                                : AdaptiveSlicing.MIN_FALLBACK_BYTES)
                            / context.getPlannerSettings().sizeFactor(),
                        entry.getValue().stream().map(prepareOnce).toList()))
            .toList();
    long fingerprint =
        Fingerprints.computeFingerprint(
            stagesById.values().stream()
                .flatMap(
                    stage ->
                        Stream.concat(
                            Stream.of(stage.encodedStage()),
                            stage.scans().stream().map(StagePreparation::encodeScan))));
    ExternalUse use =
        stages.isEmpty() ? ExternalUse.NONE : context.getExternalUse(transaction.getTarget());
    return transaction instanceof ManagedTransaction managed
        ? new PreparedJob(fingerprint, stages, fallbacks, managed.change(), null, use, result)
        : new PreparedJob(
            fingerprint,
            stages,
            fallbacks,
            new CatalogChange.None(),
            new TransactionCommitter(
                (ExternalTransaction) transaction, context.createDirectoryFinder()),
            use,
            result);
  }

  private static Stage setTarget(Stage stage, TableTarget target) {
    return stage.output() instanceof StageOutput.Table table
        ? new Stage(
            stage.id(),
            stage.root(),
            new StageOutput.Table(
                table.schema(), table.partitionColumns(), target, table.hasOneWriter()))
        : stage;
  }

  private static byte[] encodeScan(PreparedStage.Scan scan) {
    return ByteBuffer.allocate(Long.BYTES).putLong(scan.splits().getFingerprint()).array();
  }

  private static PreparedStage prepareStage(
      Stage stage, SnapshotContext context, SharingKeys keys) {
    byte[] encodedStage = encodeStage(stage);
    List<PreparedStage.Scan> scans = new ArrayList<>();
    for (PlanNode.Scan scan : stage.findNodes(PlanNode.Scan.class)) {
      SplitList splits =
          RangeTable.parseName(scan.table())
              .map(table -> SplitList.collect(table.streamSplits().iterator()))
              .orElseGet(() -> context.planSplits(scan));
      scans.add(new PreparedStage.Scan(scan.id(), scan.sampled() ? sampleSplits(splits) : splits));
    }
    PreparedStage.Output output =
        switch (stage.output()) {
          case StageOutput.Hash _, StageOutput.Range _ -> PreparedStage.Output.PARTITIONED;
          case StageOutput.Single _, StageOutput.Result _ -> PreparedStage.Output.SINGLE;
          case StageOutput.Table _ -> PreparedStage.Output.TABLE;
        };
    Map<Integer, List<ScanSplit>> splitsByNode =
        scans.stream()
            .collect(
                Collectors.toMap(PreparedStage.Scan::nodeId, scan -> scan.splits().getSummary()));
    return new PreparedStage(
        stage.id(),
        encodedStage,
        PlanPrinter.formatStage(stage),
        output,
        scans,
        stage.listExchanges().stream()
            .map(
                exchange ->
                    new PreparedStage.Exchange(
                        exchange.id(),
                        exchange.stageId(),
                        exchange.broadcast(),
                        AdaptiveSlicing.findDivisibility(stage.root(), exchange)))
            .toList(),
        PhasePlan.listPhaseInputs(stage),
        createMinimumFunction(stage, scan -> requireNonNull(splitsByNode.get(scan.id()))),
        !stage.findNodes(PlanNode.UserCall.class).isEmpty(),
        stage.isNondeterministic(),
        stage.needsWholeKeys(),
        keys.createKey(stage, scans));
  }

  private static byte[] encodeStage(Stage stage) {
    try {
      return STAGE_CODEC.encodeWithinLimits(stage, MAX_STAGE_BYTES);
    } catch (EncodingLimitException e) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The plan of stage %d %s, which is the limit. Divide the statement with intermediate tables"
              .formatted(stage.id(), e.getMessage()),
          e);
    }
  }

  /** The event loop calls the result, so what is equal for all page sizes is computed here. */
  private static IntToLongFunction createMinimumFunction(
      Stage stage, Function<PlanNode.Scan, List<ScanSplit>> splits) {
    long lowerBoundBytes =
        Math.max(
            HeapEstimate.getEquivalentMinimumBytes(stage),
            WideRowMinimum.getTaskBytes(stage, splits));
    Map<Integer, Long> minimumsByPageSize = new HashMap<>();
    return pageBytes ->
        minimumsByPageSize.computeIfAbsent(
            pageBytes,
            _ ->
                Math.max(
                    lowerBoundBytes,
                    new MemoryMinimums(pageBytes, MemoryMinimums.DEFAULT_MAX_ROW_BYTES)
                        .getTaskBytes(stage, splits)));
  }

  private static SplitList sampleSplits(SplitList splits) {
    int count =
        Math.min(
            splits.size(),
            Math.clamp(splits.size() / SAMPLE_STRIDE, MIN_SAMPLE_SPLITS, MAX_SAMPLE_SPLITS));
    return SplitList.collect(
        IntStream.range(0, count)
            .mapToObj(index -> splits.readSplit((int) ((index + 0.5) * splits.size() / count)))
            .iterator());
  }
}

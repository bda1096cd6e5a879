package io.willow.worker.shuffle.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.willow.columnar.DataType;
import io.willow.memory.Page;
import io.willow.rpc.control.ForwardTarget;
import io.willow.rpc.control.WorkerCommand;
import io.willow.worker.DataNode;
import io.willow.worker.shuffle.InputLostException;
import io.willow.worker.shuffle.ShuffleTestBase;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputForwarderTest extends ShuffleTestBase {
  private final Random random = new Random(1);

  private OutputForwarder startForwarder(int nodeIndex) {
    DataNode node = nodes.get(nodeIndex);
    OutputForwarder forwarder = new OutputForwarder(node.shuffle, node.connections);
    forwarder.startStage(new WorkerCommand.ForwardOutputs(1, 1, 0, List.of(getTarget())));
    return forwarder;
  }

  private ForwardTarget getTarget() {
    return new ForwardTarget(nodes.getFirst().address, 3, 9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerUsesTheCopiesThatArrivedAndPullsTheRest(boolean stress) throws IOException {
    startNodes(stress);
    DataNode reader = nodes.getFirst();
    long idlePageCount = reader.memory.getStatistics().pages().liveCount();
    for (int rowCount : new int[] {stress ? 3000 : 30_000, 0, 500, 2000}) {
      writeRows(1, 12, generateRows(random, rowCount), random);
    }
    Map<List<Object>, Long> expectedInside = countRows(readPartitions(4, 9));
    Map<List<Object>, Long> expectedAcross = countRows(readPartitions(2, 5));
    OutputForwarder sender = startForwarder(1);
    assertThat(sender.sendPiece(getMapId(0), getTarget())).as("before the stage is open").isFalse();

    OutputForwarder receiver = startForwarder(0);
    for (int map : new int[] {0, 0, 1, 3}) {
      assertThat(sender.sendPiece(getMapId(map), getTarget())).isTrue();
    }

    assertThat(countRows(readPartitions(2, 5))).isEqualTo(expectedAcross);
    nodes.get(1).shuffle.removeOutput(getMapId(0));
    assertThat(countRows(readPartitions(4, 9))).isEqualTo(expectedInside);
    receiver.releaseStage(1, 0);
    reader.shuffle.getDictionaryCache().freeAllCopies();
    assertThat(reader.memory.getStatistics().pages().liveCount()).isEqualTo(idlePageCount);
  }

  @Test
  void corruptCopyCostsOneAttemptOfTheReaderAndNoMap() throws Exception {
    startNodes(false);
    writeRows(1, 12, generateRows(random, 5000), random);
    Map<List<Object>, Long> expected = countRows(readPartitions(3, 5));
    startForwarder(0);
    assertThat(startForwarder(1).sendPiece(getMapId(0), getTarget())).isTrue();
    evictAllPages(nodes.getFirst());
    corruptSpillFile(nodes.getFirst());

    Throwable failure = catchThrowable(() -> readPartitions(3, 5)).getCause();

    assertThat(((InputLostException) failure).getFailure().attempts()).isEmpty();
    assertThat(countRows(readPartitions(3, 5))).isEqualTo(expected);
  }

  @Test
  void copiesAreAcceptedUntilAThirdOfTheRangeIsRead() throws IOException {
    startNodes(false);
    for (int map = 0; map < 3; map++) {
      writeRows(1, 12, generateRows(random, 2000), random);
    }
    startForwarder(0);
    OutputForwarder sender = startForwarder(1);
    assertThat(sender.sendPiece(getMapId(0), getTarget())).isTrue();
    readPartitions(3, 5);
    assertThat(sender.sendPiece(getMapId(1), getTarget())).isTrue();
    readPartitions(5, 6);
    assertThat(sender.sendPiece(getMapId(2), getTarget())).isFalse();
  }

  @Test
  void largePieceIsForwardedUnlessItsRangeIsLargeInEveryMap() throws IOException {
    startNodes(false);
    types = List.of(DataType.BIGINT, DataType.DOUBLE);
    List<List<Object>> rows =
        IntStream.range(0, 20_000)
            .mapToObj(row -> List.<Object>of(row % 5 == 0 ? 7L : row, random.nextDouble()))
            .toList();
    for (int map = 0; map < 4; map++) {
      writeRows(1, 32, rows, random);
    }
    int hotPartition =
        IntStream.range(0, 32)
            .filter(partition -> readPartitions(partition, partition + 1).size() > rows.size() / 2)
            .findFirst()
            .orElseThrow();
    ForwardTarget target =
        new ForwardTarget(nodes.getFirst().address, hotPartition, hotPartition + 1);
    startForwarder(0);
    OutputForwarder sender = startForwarder(1);

    assertThat(sender.sendPiece(getMapId(0), target)).isTrue();
    sender.sendPiece(getMapId(1), target);
    assertThat(sender.sendPiece(getMapId(2), target)).isFalse();
  }

  @Test
  void workerWithoutSpareMemoryDeclinesCopies() throws IOException {
    startNodes(false);
    writeRows(1, 12, generateRows(random, 100), random);
    startForwarder(0);
    List<Page> pages = overfillPool(nodes.getFirst());

    assertThat(startForwarder(1).sendPiece(getMapId(0), getTarget())).isFalse();
    pages.forEach(Page::free);
  }
}

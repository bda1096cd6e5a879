package io.willow.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.testing.TestBatches;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.Connection;
import io.willow.worker.shuffle.chunk.DictionaryTransfer;
import io.willow.worker.shuffle.chunk.StageDictionary;
import io.willow.worker.shuffle.chunk.StageKey;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DictionaryTransferTest extends ShuffleTestBase {
  private static final int PARTITION_COUNT = 400;

  /** The rows have 7 MB of strings, of which the distinct ones take 30 KB in a dictionary. */
  @ParameterizedTest
  @CsvSource({"1, 25000, 40000", "4, 25000, 40000", "400, 1000, 10000"})
  void dictionaryShrinksWithTheNumberOfHostsThatFetchIt(
      int readerHostCount, int minBytes, int maxBytes) throws Exception {
    startNodes(false);
    ShuffleStore store = nodes.get(1).shuffle;
    var _ =
        store.defineStage(
            new WorkerCommand.DefineStage(
                1, 1, 0, new byte[0], PARTITION_COUNT, false, true, new byte[0], readerHostCount));
    List<List<Object>> rows = writeRepeatedStrings(280);

    StageDictionary dictionary = store.getDictionaries().retainOrCreate(new StageKey(1, 0));
    assertThat(dictionary.getUsedBytes()).isBetween(minBytes, maxBytes);
    dictionary.release();
    assertThat(countRows(readPartitions(0, PARTITION_COUNT))).isEqualTo(countRows(rows));
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false", "2, true"})
  void compressesOnlyOutputThatMayLeaveItsHost(int readerHostCount, boolean expectsCompression)
      throws Exception {
    startNodes(false);
    ShuffleStore store = nodes.get(1).shuffle;
    var _ =
        store.defineStage(
            new WorkerCommand.DefineStage(
                1, 1, 0, new byte[0], PARTITION_COUNT, false, false, new byte[0], readerHostCount));

    assertThat(store.shouldCompress(new StageKey(1, 0))).isEqualTo(expectsCompression);
  }

  /** The first batch has every entry, but the dictionary has room for all only after 2 MB. */
  @Test
  void refusedEntriesOfADictionaryVectorGetCodesLater() throws Exception {
    startNodes(false);
    ShuffleStore store = nodes.get(1).shuffle;
    var _ =
        store.defineStage(
            new WorkerCommand.DefineStage(
                1, 1, 0, new byte[0], PARTITION_COUNT, false, false, new byte[0], 11));
    types = List.of(DataType.VARCHAR);
    List<List<Object>> entries =
        IntStream.range(0, 280)
            .mapToObj(i -> List.<Object>of(i + "-user-agent".repeat(9)))
            .toList();
    writeMap(
        1,
        PARTITION_COUNT,
        (task, sink) -> {
          Vector values = TestBatches.fromRows(types, entries, task.scratch()).column(0);
          Vector vector =
              Vector.dictionary(
                  values, entries.size(), Vector.newDictionaryId(), Selection.IDENTITY);
          for (int batch = 0; batch < 250; batch++) {
            sink.push(new Batch(new Vector[] {vector}, entries.size()));
          }
        });

    StageDictionary dictionary = store.getDictionaries().retainOrCreate(new StageKey(1, 0));
    assertThat(dictionary.getUsedBytes()).isGreaterThan(280 * 100);
    dictionary.release();
    assertThat(readPartitions(0, PARTITION_COUNT)).hasSize(250 * 280);
  }

  /**
   * A request for the dictionary would open a second connection, as the first has unread chunks.
   */
  @Test
  void smallDictionaryArrivesWithTheChunks() throws Exception {
    startNodes(false);
    List<List<Object>> rows = writeRepeatedStrings(280);
    assertThat(countRows(readPartitions(0, PARTITION_COUNT))).isEqualTo(countRows(rows));
    assertThat(nodes.get(1).acceptedConnections).hasSize(1);
  }

  @Test
  void largeDictionaryIsFetchedByItself() throws Exception {
    startNodes(false);
    List<List<Object>> rows = writeRepeatedStrings(700);
    assertThat(ByteBuffer.wrap(fetchWithDictionary(0)).getInt())
        .isEqualTo(DictionaryTransfer.NO_ID);
    assertThat(countRows(readPartitions(0, PARTITION_COUNT))).isEqualTo(countRows(rows));
  }

  @Test
  void responseWithAPreambleResumesAtAnyOffset() throws Exception {
    startNodes(false);
    writeRepeatedStrings(280);
    byte[] whole = fetchWithDictionary(0);
    int preambleBytes = 12 + ByteBuffer.wrap(whole).order(ByteOrder.LITTLE_ENDIAN).getInt(4);
    for (int offset :
        new int[] {2, 4, 11, 12, 999, preambleBytes, preambleBytes + 1, whole.length}) {
      assertThat(fetchWithDictionary(offset))
          .isEqualTo(Arrays.copyOfRange(whole, offset, whole.length));
    }
  }

  private byte[] fetchWithDictionary(long skipBytes) throws IOException {
    DataRequest.FetchShuffle fetch =
        new DataRequest.FetchShuffle(1, 0, 0, 20, new int[1], new long[1], true, skipBytes);
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    try (ConnectionPool.Lease lease = nodes.getFirst().connections.newLease(nodes.get(1).address)) {
      Connection connection = lease.sendRequest(new DataRequest.FetchShuffleWithDictionary(fetch));
      for (int length; (length = ChunkStream.readChunkLength(connection)) > 0; ) {
        byte[] chunk = new byte[length];
        connection.readFully(ByteBuffer.wrap(chunk));
        response.write(chunk);
      }
    }
    return response.toByteArray();
  }

  private List<List<Object>> writeRepeatedStrings(int stringCount) {
    types = List.of(DataType.INTEGER, DataType.VARCHAR);
    Random random = new Random(1);
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < 70_000; index++) {
      rows.add(List.of(index, random.nextInt(stringCount) + "-user-agent".repeat(9)));
    }
    writeRows(1, PARTITION_COUNT, rows, random);
    return rows;
  }
}

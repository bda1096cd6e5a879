package io.willow.rpc.data;

import io.willow.rpc.codec.RecordCodec;

/**
 * Starts the response to a {@link DataRequest.CopyOutput}.
 *
 * @param description what the worker tells an adopting driver about the attempt
 * @param freedPartitions the words of a {@link java.util.BitSet}
 * @param dictionaryId 0 if the chunks use no dictionary
 * @param dictionaryBytes at least what they use of it
 */
public record OutputHeader(
    byte[] description,
    int partitionCount,
    long[] freedPartitions,
    long decodedBytes,
    int runCount,
    int dictionaryId,
    int dictionaryBytes) {
  public static final RecordCodec<OutputHeader> CODEC = RecordCodec.of(OutputHeader.class);

  /** Where each partition from {@code firstPartition} on ends in the data of one run. */
  public record RunIndex(int firstPartition, int[] endOffsets) {
    public static final RecordCodec<RunIndex> CODEC = RecordCodec.of(RunIndex.class);
  }
}

package io.willow.exec.accumulator;

import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The estimate of HyperLogLog++ (Heule, Nunkesser and Hall, 2013), with Spark's thresholds. */
public final class HyperLogLogEstimator {
  private static final int NEIGHBOR_COUNT = 6;
  private static final Map<Integer, HyperLogLogEstimator> INSTANCES = new ConcurrentHashMap<>();

  private final int registerCount;
  private final double linearCountingThreshold;
  private final double[] rawEstimates;
  private final double[] biases;

  /** {@code corrections} are the numbers of a line of hyperloglog-biases.txt, or none. */
  private HyperLogLogEstimator(int indexBits, double[] corrections) {
    registerCount = 1 << indexBits;
    linearCountingThreshold = corrections.length == 0 ? 0 : corrections[1];
    rawEstimates =
        IntStream.range(1, corrections.length / 2)
            .mapToDouble(pair -> corrections[2 * pair])
            .toArray();
    biases =
        IntStream.range(1, corrections.length / 2)
            .mapToDouble(pair -> corrections[2 * pair + 1])
            .toArray();
  }

  public static HyperLogLogEstimator getInstance(int indexBits) {
    return INSTANCES.computeIfAbsent(
        indexBits, _ -> new HyperLogLogEstimator(indexBits, readCorrections(indexBits)));
  }

  private static double[] readCorrections(int indexBits) {
    InputStream input =
        requireNonNull(HyperLogLogEstimator.class.getResourceAsStream("hyperloglog-biases.txt"));
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8))) {
      return reader
          .lines()
          .filter(line -> line.startsWith(indexBits + " "))
          .flatMap(Pattern.compile("[ :]")::splitAsStream)
          .mapToDouble(Double::parseDouble)
          .toArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the position of the first set bit after the {@code indexBits} that choose a register.
   */
  public static int computeRank(long hash, int indexBits) {
    return Long.numberOfLeadingZeros((hash << indexBits) | (1L << (indexBits - 1))) + 1;
  }

  /** Returns 2 to the power of {@code -rank}. */
  public static double computeWeight(int rank) {
    return Double.longBitsToDouble((Double.MAX_EXPONENT - (long) rank) << 52);
  }

  /** {@code weightSum} is the sum of {@link #computeWeight} over all registers. */
  public long estimateCardinality(int emptyRegisterCount, double weightSum) {
    double alpha =
        switch (registerCount) {
          case 16 -> 0.673;
          case 32 -> 0.697;
          case 64 -> 0.709;
          default -> 0.7213 / (1 + 1.079 / registerCount);
        };
    double raw = alpha * registerCount * registerCount / weightSum;
    if (emptyRegisterCount > 0) {
      double linearCount =
          registerCount * StrictMath.log((double) registerCount / emptyRegisterCount);
      if (linearCount <= linearCountingThreshold || raw <= 2.5 * registerCount) {
        return Math.round(linearCount);
      }
    }
    return Math.round(raw < 5.0 * registerCount ? raw - estimateBias(raw) : raw);
  }

  /** Averages the biases of the nearest entries. */
  private double estimateBias(double raw) {
    int position = Arrays.binarySearch(rawEstimates, raw);
    int start = Math.max((position < 0 ? ~position : position) - NEIGHBOR_COUNT + 1, 0);
    int end = Math.min(start + NEIGHBOR_COUNT, rawEstimates.length);
    for (;
        end < rawEstimates.length
            && Math.abs(rawEstimates[end] - raw) < Math.abs(rawEstimates[start] - raw);
        end++) {
      start++;
    }
    return Arrays.stream(biases, start, end).average().orElse(0);
  }
}

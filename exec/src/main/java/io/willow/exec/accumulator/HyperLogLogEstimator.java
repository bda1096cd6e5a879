package io.willow.exec.accumulator;

import io.willow.memory.NativeMemory;
import java.util.Arrays;

/**
 * The estimate of HyperLogLog++ (Heule, Nunkesser and Hall, 2013) for 512 registers, with the
 * thresholds that Spark uses. The two tables are the paper's empirical bias corrections, for the
 * raw estimates that they apply to.
 */
final class HyperLogLogEstimator {
  static final int INDEX_BITS = 9;
  static final int REGISTER_COUNT = 1 << INDEX_BITS;

  private static final int NEIGHBOR_COUNT = 6;
  private static final int LINEAR_COUNTING_THRESHOLD = 400;
  private static final double[] RAW_ESTIMATES = {
    1193.2834, 1203.8954, 1216.3286, 1226.2146, 1239.6684, 1251.9946, 1262.123, 1275.4338,
    1285.7378, 1296.076, 1308.9692, 1320.4964, 1333.0998, 1343.9864, 1357.7754, 1368.3208,
    1380.4838, 1392.7388, 1406.0758, 1416.9098, 1428.9728, 1440.9228, 1453.9292, 1462.617, 1476.05,
    1490.2996, 1500.6128, 1513.7392, 1524.5174, 1536.6322, 1548.2584, 1562.3766, 1572.423,
    1587.1232, 1596.5164, 1610.5938, 1622.5972, 1633.1222, 1647.7674, 1658.5044, 1671.57, 1683.7044,
    1695.4142, 1708.7102, 1720.6094, 1732.6522, 1747.841, 1756.4072, 1769.9786, 1782.3276,
    1797.5216, 1808.3186, 1819.0694, 1834.354, 1844.575, 1856.2808, 1871.1288, 1880.7852, 1893.9622,
    1906.3418, 1920.6548, 1932.9302, 1945.8584, 1955.473, 1968.8248, 1980.6446, 1995.9598, 2008.349,
    2019.8556, 2033.0334, 2044.0206, 2059.3956, 2069.9174, 2082.6084, 2093.7036, 2106.6108,
    2118.9124, 2132.301, 2144.7628, 2159.8422, 2171.0212, 2183.101, 2193.5112, 2208.052, 2221.3194,
    2233.3282, 2247.295, 2257.7222, 2273.342, 2286.5638, 2299.6786, 2310.8114, 2322.3312, 2335.516,
    2349.874, 2363.5968, 2373.865, 2387.1918, 2401.8328, 2414.8496, 2424.544, 2436.7592, 2447.1682,
    2464.1958, 2474.3438, 2489.0006, 2497.4526, 2513.6586, 2527.19, 2540.7028, 2553.768
  };
  private static final double[] BIASES = {
    41.2834, 38.8954, 38.3286, 36.2146, 36.6684, 35.9946, 33.123, 33.4338, 31.7378, 29.076, 28.9692,
    27.4964, 27.0998, 25.9864, 26.7754, 24.3208, 23.4838, 22.7388, 24.0758, 21.9098, 20.9728,
    19.9228, 19.9292, 16.617, 17.05, 18.2996, 15.6128, 15.7392, 14.5174, 13.6322, 12.2584, 13.3766,
    11.423, 13.1232, 9.5164, 10.5938, 9.5972, 8.1222, 9.7674, 7.5044, 7.57, 6.7044, 6.4142, 6.7102,
    5.6094, 4.6522, 6.841, 3.4072, 3.9786, 3.3276, 5.5216, 3.3186, 2.0694, 4.354, 1.575, 0.2808,
    2.1288, -0.2148, -0.0378, -0.6582, 0.6548, -0.0698, 0.8584, -2.527, -2.1752, -3.3554, -1.0402,
    -0.651, -2.1444, -1.9666, -3.9794, -0.6044, -3.0826, -3.3916, -5.2964, -5.3892, -5.0876, -4.699,
    -5.2372, -3.1578, -4.9788, -4.899, -7.4888, -5.948, -5.6806, -6.6718, -4.705, -7.2778, -4.658,
    -4.4362, -4.3214, -5.1886, -6.6688, -6.484, -5.126, -4.4032, -6.135, -5.8082, -4.1672, -4.1504,
    -7.456, -7.2408, -9.8318, -5.8042, -8.6562, -6.9994, -10.5474, -7.3414, -6.81, -6.2972, -6.232
  };

  private HyperLogLogEstimator() {}

  /** {@code registers} is the address of one byte per register. */
  static long estimateCardinality(long registers) {
    int zeroCount = 0;
    double sum = 0;
    for (int index = 0; index < REGISTER_COUNT; index++) {
      int rank = NativeMemory.getByte(registers + index);
      zeroCount += rank == 0 ? 1 : 0;
      sum += Double.longBitsToDouble((Double.MAX_EXPONENT - (long) rank) << 52); // 2^-rank
    }
    double raw = 0.7213 / (1 + 1.079 / REGISTER_COUNT) * REGISTER_COUNT * REGISTER_COUNT / sum;
    if (zeroCount > 0) {
      double linearCount = REGISTER_COUNT * StrictMath.log((double) REGISTER_COUNT / zeroCount);
      if (linearCount <= LINEAR_COUNTING_THRESHOLD || raw <= 2.5 * REGISTER_COUNT) {
        return Math.round(linearCount);
      }
    }
    return Math.round(raw < 5.0 * REGISTER_COUNT ? raw - estimateBias(raw) : raw);
  }

  /** Averages the biases of the nearest entries. */
  private static double estimateBias(double raw) {
    int position = Arrays.binarySearch(RAW_ESTIMATES, raw);
    int start = Math.max((position < 0 ? ~position : position) - NEIGHBOR_COUNT + 1, 0);
    int end = Math.min(start + NEIGHBOR_COUNT, RAW_ESTIMATES.length);
    for (;
        end < RAW_ESTIMATES.length
            && Math.abs(RAW_ESTIMATES[end] - raw) < Math.abs(RAW_ESTIMATES[start] - raw);
        end++) {
      start++;
    }
    return Arrays.stream(BIASES, start, end).average().orElseThrow();
  }
}

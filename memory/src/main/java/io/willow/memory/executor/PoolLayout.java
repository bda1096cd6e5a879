package io.willow.memory.executor;

import io.willow.memory.MemoryConfig;
import io.willow.memory.arbiter.ArbiterSettings;
import io.willow.memory.spill.SpillBuffers;

/**
 * How the pool is divided.
 *
 * @param scratchRegionCount two per core and one spare, or fewer if that takes a quarter of the
 *     pool
 * @param spillBuffers each disk's I/O buffers
 * @param fixedBytes scratch regions and I/O buffers
 * @param writeBackBytes granted only to a lone task whose minimum needs it, so that write-back and
 *     prefetch overlap with computation even when every grant is pinned
 * @param grantableBytes the rest
 */
public record PoolLayout(
    int scratchRegionCount,
    SpillBuffers spillBuffers,
    long fixedBytes,
    long writeBackBytes,
    long grantableBytes) {
  private static final long MAX_WRITE_BACK_BYTES = 256 << 20;

  public static PoolLayout of(MemoryConfig config) {
    long poolBytes = config.poolBytes();
    int regionCount =
        Math.clamp(
            config.getGuaranteedPoolBytes() / 4 / config.scratchBytes(),
            config.cores() + 1,
            2 * config.cores() + 1);
    SpillBuffers buffers = SpillBuffers.forPool(poolBytes / config.spill().directories().size());
    long fixedBytes =
        regionCount * config.scratchBytes()
            + config.spill().directories().size() * buffers.getBytesPerDisk();
    long writeBackBytes = Math.min(poolBytes / 16, MAX_WRITE_BACK_BYTES);
    long grantableBytes = poolBytes - fixedBytes - writeBackBytes;
    if (fixedBytes + writeBackBytes >= config.getGuaranteedPoolBytes()) {
      throw new IllegalArgumentException(
          "poolBytes=%d does not cover %d bytes of scratch and spill buffers for cores=%d; enlarge the pool or use fewer cores"
              .formatted(
                  config.getGuaranteedPoolBytes(), fixedBytes + writeBackBytes, config.cores()));
    }
    return new PoolLayout(regionCount, buffers, fixedBytes, writeBackBytes, grantableBytes);
  }

  public ArbiterSettings createArbiterSettings(MemoryConfig config) {
    return new ArbiterSettings(
        grantableBytes + writeBackBytes,
        config.policy(),
        config.cores(),
        config.taskSlots(),
        scratchRegionCount,
        config.quantum().toNanos(),
        ArbiterSettings.Damping.DEFAULT,
        config.usefulShareBytes());
  }
}

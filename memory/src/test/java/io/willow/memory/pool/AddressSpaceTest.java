package io.willow.memory.pool;

import static io.willow.memory.pool.AddressSpace.HUGE_PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.NativeMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AddressSpaceTest {
  private static final long SPACE_BYTES = 16 * HUGE_PAGE_BYTES;
  private static final long ALLOCATION_BYTES = 64 << 10;

  @Test
  void onlyCommittedRangesBecomeResident() throws IOException {
    try (AddressSpace space = new AddressSpace(SPACE_BYTES)) {
      touchRange(space, ALLOCATION_BYTES, ALLOCATION_BYTES);
      touchRange(
          space, 2 * HUGE_PAGE_BYTES - ALLOCATION_BYTES, HUGE_PAGE_BYTES + 2 * ALLOCATION_BYTES);
      assertThat(readResidentBytes(space)).isEqualTo(HUGE_PAGE_BYTES + 3 * ALLOCATION_BYTES);

      space.decommit(2 * HUGE_PAGE_BYTES, HUGE_PAGE_BYTES);
      touchRange(space, 2 * HUGE_PAGE_BYTES, ALLOCATION_BYTES);
      assertThat(readResidentBytes(space)).isEqualTo(4 * ALLOCATION_BYTES);
    }
  }

  private static void touchRange(AddressSpace space, long offset, long bytes) {
    space.commit(offset, bytes);
    NativeMemory.fill(space.getBaseAddress() + offset, bytes, (byte) 1);
  }

  private static long readResidentBytes(AddressSpace space) throws IOException {
    long residentBytes = 0;
    boolean isInSpace = false;
    for (String line : Files.readAllLines(Path.of("/proc/self/smaps"))) {
      String[] fields = line.split("[- ]+");
      if (!fields[0].endsWith(":")) {
        long offset = Long.parseUnsignedLong(fields[0], 16) - space.getBaseAddress();
        isInSpace = offset >= 0 && offset < SPACE_BYTES;
      } else if (isInSpace && fields[0].equals("Rss:")) {
        residentBytes += Long.parseLong(fields[1]) << 10;
      }
    }
    return residentBytes;
  }
}

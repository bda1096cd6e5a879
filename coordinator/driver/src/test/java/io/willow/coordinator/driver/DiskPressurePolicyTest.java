package io.willow.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.StubMessages;
import io.willow.rpc.control.DiskId;
import io.willow.rpc.control.DiskReport;
import io.willow.rpc.control.WorkerEvent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskPressurePolicyTest {
  @Test
  void fileSystemThatWorkersShareCountsOnce() {
    assertThat(
            DiskPressurePolicy.sumFreeBytes(
                Map.of(
                    "first",
                        List.of(
                            createHeartbeat(1, 100),
                            createHeartbeat(1, 100),
                            createHeartbeat(2, 20)),
                    "second", List.of(createHeartbeat(1, 3)))))
        .isEqualTo(123);
  }

  private static WorkerEvent.Heartbeat createHeartbeat(long device, long freeBytes) {
    WorkerEvent.Heartbeat stub = StubMessages.createHeartbeat(0, 1_000, false);
    DiskReport disk =
        new DiskReport("data", new DiskId(device, "/"), 0, true, freeBytes, 0, null, 0);
    return new WorkerEvent.Heartbeat(
        stub.memory(), freeBytes, List.of(disk), 0, false, List.of(), stub.forecast(), false, 0);
  }
}

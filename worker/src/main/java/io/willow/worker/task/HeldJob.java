package io.willow.worker.task;

import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.WorkerEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A job's state on this worker. Guarded by the {@link TaskService}. */
final class HeldJob {
  final NavigableMap<Integer, HeldStage> stages = new TreeMap<>();
  final Map<Integer, MapLocations> mapLocations = new HashMap<>();

  private long epoch;
  private EventSink driver;

  /** Events wait here during adoptions, so that they follow the snapshot that they change. */
  private final List<WorkerEvent> deferredEvents = new ArrayList<>();

  private int adoptionCount;

  HeldJob(long epoch, EventSink driver) {
    this.epoch = epoch;
    this.driver = driver;
  }

  long getEpoch() {
    return epoch;
  }

  void setDriver(long newEpoch, EventSink newDriver) {
    epoch = newEpoch;
    driver = newDriver;
  }

  boolean hasConnectedDriver() {
    return driver.isOpen();
  }

  void sendToDriver(WorkerEvent event) {
    if (adoptionCount > 0) {
      deferredEvents.add(event);
    } else {
      driver.send(event);
    }
  }

  void beginAdoption() {
    adoptionCount++;
  }

  void endAdoption() {
    if (--adoptionCount == 0) {
      deferredEvents.forEach(driver::send);
      deferredEvents.clear();
    }
  }
}

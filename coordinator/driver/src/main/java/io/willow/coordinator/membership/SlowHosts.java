package io.willow.coordinator.membership;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hosts that are alive but keep transfers waiting, and decides for how long they are
 * avoided. A stalled transfer does not show which end is slow, so this takes the host that several
 * have in common. See journal/slow-links.md.
 */
final class SlowHosts {
  /** A host that moves more is busy, and its replacement would be as slow. Covers 100 Mbit/s. */
  private static final long MAX_BYTES_PER_SECOND = 16L << 20;

  /** Exceeds the longest interval between a busy worker's reports. */
  static final long REPORT_TTL_MILLIS = 1_500;

  private static final long MIN_STALL_MILLIS = 2_500;
  private static final int MIN_PEER_COUNT = 2;

  /** If this inverse fraction of the other hosts stalls too, the whole network is slow. */
  private static final int WIDESPREAD_DIVISOR = 4;

  private static final int HOSTS_PER_AVOIDED_HOST = 10;
  private static final long MIN_AVOIDANCE_MILLIS = 30_000;
  private static final long MAX_AVOIDANCE_MILLIS = 32 * MIN_AVOIDANCE_MILLIS;

  private record Link(String workerId, String workerHost, String peerHost) {}

  private record Report(long bytesPerSecond, long atMillis) {}

  /** A period in which a host has had a stalled transfer throughout. */
  private static final class Stall {
    final Set<String> peerHosts = new HashSet<>();
    long firstMillis = Long.MAX_VALUE;
    long lastMillis = Long.MIN_VALUE;
    long bytesPerSecond;

    boolean isLong() {
      return lastMillis - firstMillis >= MIN_STALL_MILLIS;
    }
  }

  private final Map<Link, Report> reports = new HashMap<>();
  private final Map<String, Stall> stallsByHost = new TreeMap<>();
  private final Map<String, Long> endMillisByHost = new TreeMap<>();
  private long avoidanceMillis = MIN_AVOIDANCE_MILLIS;
  private long lastEndMillis = Long.MIN_VALUE;

  void recordStalls(
      String workerId, String workerHost, Map<String, Long> bytesPerSecondByHost, long nowMillis) {
    bytesPerSecondByHost.forEach(
        (peerHost, rate) ->
            reports.put(new Link(workerId, workerHost, peerHost), new Report(rate, nowMillis)));
  }

  boolean isAvoided(String host) {
    return endMillisByHost.containsKey(host);
  }

  /**
   * Returns a host that has been slow for some time, or null. Call regularly.
   *
   * @param hasOtherCause whether a host's transfers stall because it is paused or overloaded
   */
  @Nullable String findSlowHost(int hostCount, Predicate<String> hasOtherCause, long nowMillis) {
    updateStalls(host -> isAvoided(host) || hasOtherCause.test(host), nowMillis);
    String slowest =
        stallsByHost.entrySet().stream()
            .filter(entry -> entry.getValue().isLong())
            .filter(entry -> entry.getValue().peerHosts.size() >= MIN_PEER_COUNT)
            .max(Comparator.comparingInt(entry -> entry.getValue().peerHosts.size()))
            .map(Map.Entry::getKey)
            .orElse(null);
    if (slowest == null || endMillisByHost.size() > hostCount / HOSTS_PER_AVOIDED_HOST) {
      return null;
    }
    long otherCount =
        stallsByHost.values().stream()
            .filter(stall -> stall != stallsByHost.get(slowest))
            .filter(
                stall ->
                    stall.peerHosts.size() - (stall.peerHosts.contains(slowest) ? 1 : 0)
                        >= MIN_PEER_COUNT)
            .count();
    return otherCount * WIDESPREAD_DIVISOR < hostCount ? slowest : null;
  }

  private void updateStalls(Predicate<String> isIgnored, long nowMillis) {
    reports
        .entrySet()
        .removeIf(
            entry ->
                nowMillis - entry.getValue().atMillis > REPORT_TTL_MILLIS
                    || entry.getKey().workerHost.equals(entry.getKey().peerHost)
                    || isIgnored.test(entry.getKey().workerHost)
                    || isIgnored.test(entry.getKey().peerHost));
    Set<String> stalledHosts = new HashSet<>();
    stallsByHost.values().forEach(stall -> stall.bytesPerSecond = 0);
    reports.forEach(
        (link, report) -> {
          extendStall(link.workerHost, link.peerHost, report);
          extendStall(link.peerHost, link.workerHost, report);
          stalledHosts.addAll(List.of(link.workerHost, link.peerHost));
        });
    stallsByHost.keySet().retainAll(stalledHosts);
    stallsByHost.values().removeIf(stall -> stall.bytesPerSecond > MAX_BYTES_PER_SECOND);
  }

  private void extendStall(String host, String peerHost, Report report) {
    Stall stall = stallsByHost.computeIfAbsent(host, _ -> new Stall());
    stall.peerHosts.add(peerHost);
    stall.firstMillis = Math.min(stall.firstMillis, report.atMillis);
    stall.lastMillis = Math.max(stall.lastMillis, report.atMillis);
    stall.bytesPerSecond += report.bytesPerSecond;
  }

  /**
   * Returns for how long {@code host} is avoided. Only traffic shows whether it has recovered, so
   * the time doubles while hosts keep being slow. That also lets a job finish whose output is slow
   * to read on any host.
   */
  long avoidHost(String host, long nowMillis) {
    avoidanceMillis =
        nowMillis - MAX_AVOIDANCE_MILLIS > lastEndMillis
            ? MIN_AVOIDANCE_MILLIS
            : Math.min(2 * avoidanceMillis, MAX_AVOIDANCE_MILLIS);
    lastEndMillis = nowMillis + avoidanceMillis;
    endMillisByHost.put(host, lastEndMillis);
    stallsByHost.values().forEach(stall -> stall.peerHosts.remove(host));
    return avoidanceMillis;
  }

  /** Stops avoiding the hosts whose time has ended or that {@code isNeeded}, and returns them. */
  List<String> releaseHosts(Predicate<String> isNeeded, long nowMillis) {
    List<String> hosts =
        endMillisByHost.entrySet().stream()
            .filter(entry -> entry.getValue() <= nowMillis || isNeeded.test(entry.getKey()))
            .map(Map.Entry::getKey)
            .toList();
    hosts.forEach(endMillisByHost::remove);
    return hosts;
  }
}

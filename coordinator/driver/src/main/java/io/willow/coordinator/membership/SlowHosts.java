package io.willow.coordinator.membership;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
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

    boolean isSustained() {
      return peerHosts.size() >= MIN_PEER_COUNT && lastMillis - firstMillis >= MIN_STALL_MILLIS;
    }
  }

  private record Avoidance(long durationMillis, long endMillis) {}

  private final Map<Link, Report> reports = new HashMap<>();

  /** By the host that the others wait for. */
  private final Map<String, Stall> inboundStalls = new TreeMap<>();

  /** By the host that waits for the others. */
  private final Map<String, Stall> outboundStalls = new TreeMap<>();

  private final Map<String, Avoidance> lastAvoidances = new HashMap<>();
  private final Set<String> avoidedHosts = new TreeSet<>();

  void recordStalls(
      String workerId, String workerHost, Map<String, Long> bytesPerSecondByHost, long nowMillis) {
    bytesPerSecondByHost.forEach(
        (peerHost, rate) ->
            reports.put(new Link(workerId, workerHost, peerHost), new Report(rate, nowMillis)));
  }

  boolean isAvoided(String host) {
    return avoidedHosts.contains(host);
  }

  /**
   * Returns a host that has been slow for some time, or null. Call regularly.
   *
   * @param hasOtherCause whether a host's transfers stall because it is paused or overloaded
   */
  @Nullable String findSlowHost(int hostCount, Predicate<String> hasOtherCause, long nowMillis) {
    updateStalls(host -> isAvoided(host) || hasOtherCause.test(host), nowMillis);
    String slowest =
        inboundStalls.entrySet().stream()
            .filter(entry -> isSlow(entry.getValue(), outboundStalls.get(entry.getKey())))
            .max(Comparator.comparingInt(entry -> entry.getValue().peerHosts.size()))
            .map(Map.Entry::getKey)
            .orElse(null);
    if (slowest == null || avoidedHosts.size() > hostCount / HOSTS_PER_AVOIDED_HOST) {
      return null;
    }
    long otherCount =
        inboundStalls.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(slowest))
            .map(entry -> entry.getValue().peerHosts)
            .filter(peers -> peers.size() - (peers.contains(slowest) ? 1 : 0) >= MIN_PEER_COUNT)
            .count();
    return otherCount * WIDESPREAD_DIVISOR < hostCount ? slowest : null;
  }

  /** A host that lacks CPU time or disk bandwidth keeps others waiting, but does not wait. */
  private static boolean isSlow(Stall inbound, @Nullable Stall outbound) {
    return inbound.isSustained() && outbound != null && outbound.isSustained();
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
    extendStalls(inboundStalls, Link::peerHost, Link::workerHost);
    extendStalls(outboundStalls, Link::workerHost, Link::peerHost);
  }

  private void extendStalls(
      Map<String, Stall> stalls,
      Function<Link, String> hostGetter,
      Function<Link, String> peerGetter) {
    stalls.keySet().retainAll(reports.keySet().stream().map(hostGetter).collect(toSet()));
    stalls.values().forEach(stall -> stall.bytesPerSecond = 0);
    reports.forEach(
        (link, report) -> {
          Stall stall = stalls.computeIfAbsent(hostGetter.apply(link), _ -> new Stall());
          stall.peerHosts.add(peerGetter.apply(link));
          stall.firstMillis = Math.min(stall.firstMillis, report.atMillis);
          stall.lastMillis = Math.max(stall.lastMillis, report.atMillis);
          stall.bytesPerSecond += report.bytesPerSecond;
        });
    stalls.values().removeIf(stall -> stall.bytesPerSecond > MAX_BYTES_PER_SECOND);
  }

  /**
   * Returns for how long {@code host} is avoided. Only traffic shows whether it has recovered, so
   * the time doubles with each relapse.
   */
  long avoidHost(String host, long nowMillis) {
    long durationMillis =
        lastAvoidances.get(host) instanceof Avoidance last
                && nowMillis - last.endMillis < MAX_AVOIDANCE_MILLIS
            ? Math.min(2 * last.durationMillis, MAX_AVOIDANCE_MILLIS)
            : MIN_AVOIDANCE_MILLIS;
    lastAvoidances.put(host, new Avoidance(durationMillis, nowMillis + durationMillis));
    avoidedHosts.add(host);
    inboundStalls.values().forEach(stall -> stall.peerHosts.remove(host));
    outboundStalls.values().forEach(stall -> stall.peerHosts.remove(host));
    return durationMillis;
  }

  /** Stops avoiding the hosts whose time has ended or that {@code isNeeded}, and returns them. */
  List<String> releaseHosts(Predicate<String> isNeeded, long nowMillis) {
    List<String> hosts =
        avoidedHosts.stream()
            .filter(
                host ->
                    requireNonNull(lastAvoidances.get(host)).endMillis <= nowMillis
                        || isNeeded.test(host))
            .toList();
    hosts.forEach(avoidedHosts::remove);
    return hosts;
  }
}

package io.willow.coordinator.membership;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.HashMap;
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

  // One link, which may be losing packets, must blame neither of its ends.
  private static final int MIN_WAITING_PEER_COUNT = 3;
  private static final int MIN_AWAITED_PEER_COUNT = 2;

  /** If this inverse fraction of the other hosts stalls too, the whole network is slow. */
  private static final int WIDESPREAD_DIVISOR = 4;

  private static final int HOSTS_PER_AVOIDED_HOST = 10;
  private static final long MIN_AVOIDANCE_MILLIS = 30_000;
  private static final long MAX_AVOIDANCE_MILLIS = 32 * MIN_AVOIDANCE_MILLIS;

  private record Link(String workerId, String workerHost, String peerHost) {}

  private record Report(long bytesPerSecond, long atMillis) {}

  /** A period in which a host has had stalled transfers with several peers throughout. */
  private static final class Stall {
    final long firstMillis;
    long lastMillis;
    int peerCount;

    Stall(long firstMillis) {
      this.firstMillis = firstMillis;
    }

    boolean isSustained() {
      return lastMillis - firstMillis >= MIN_STALL_MILLIS;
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
            .max(Comparator.comparingInt(entry -> entry.getValue().peerCount))
            .map(Map.Entry::getKey)
            .orElse(null);
    if (slowest == null || avoidedHosts.size() > hostCount / HOSTS_PER_AVOIDED_HOST) {
      return null;
    }
    return (inboundStalls.size() - 1) * WIDESPREAD_DIVISOR < hostCount ? slowest : null;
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
    extendStalls(inboundStalls, Link::peerHost, Link::workerHost, MIN_WAITING_PEER_COUNT);
    extendStalls(outboundStalls, Link::workerHost, Link::peerHost, MIN_AWAITED_PEER_COUNT);
  }

  private void extendStalls(
      Map<String, Stall> stalls,
      Function<Link, String> hostGetter,
      Function<Link, String> peerGetter,
      int minPeerCount) {
    Map<String, List<Link>> linksByHost = reports.keySet().stream().collect(groupingBy(hostGetter));
    stalls.keySet().retainAll(linksByHost.keySet());
    linksByHost.forEach(
        (host, links) -> {
          List<Report> current =
              links.stream().map(link -> requireNonNull(reports.get(link))).toList();
          int peerCount = (int) links.stream().map(peerGetter).distinct().count();
          if (peerCount < minPeerCount
              || current.stream().mapToLong(Report::bytesPerSecond).sum() > MAX_BYTES_PER_SECOND) {
            stalls.remove(host);
            return;
          }
          long lastMillis = current.stream().mapToLong(Report::atMillis).max().orElseThrow();
          Stall stall = stalls.computeIfAbsent(host, _ -> new Stall(lastMillis));
          stall.lastMillis = lastMillis;
          stall.peerCount = peerCount;
        });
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

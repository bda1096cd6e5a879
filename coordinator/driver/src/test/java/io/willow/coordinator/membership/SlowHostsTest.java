package io.willow.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SlowHostsTest {
  private static final int HOST_COUNT = 6;
  private static final long SLOW_RATE = 100 << 10;
  private static final String[] SLOW_X = {"ax", "bx", "cx", "xa", "xb"};

  private final SlowHosts hosts = new SlowHosts();
  private Predicate<String> hasOtherCause = _ -> false;
  private long nowMillis;

  @Test
  void findsTheHostWhoseTransfersStallInBothDirections() {
    assertThat(reportFor(4_000, SLOW_RATE, SLOW_X)).isEqualTo("x");
  }

  @Test
  void ignoresAHostThatKeepsOthersWaitingButHardlyWaitsItself() {
    assertThat(reportFor(1_000, SLOW_RATE, SLOW_X)).isNull();
    assertThat(reportFor(60_000, SLOW_RATE, "ax", "bx", "cx")).isNull();
  }

  @Test
  void oneStalledLinkBlamesNeitherEndDespiteBriefStallsOfOthers() {
    for (int round = 0; round < 10; round++) {
      assertThat(reportFor(500, SLOW_RATE, SLOW_X)).isNull();
      assertThat(reportFor(3_000, SLOW_RATE, "ax", "xa")).isNull();
    }
  }

  @Test
  void ignoresShortStalls() {
    for (int round = 0; round < 10; round++) {
      assertThat(reportFor(2_000, SLOW_RATE, SLOW_X)).isNull();
      assertThat(reportFor(2_000, SLOW_RATE)).isNull();
    }
  }

  @Test
  void ignoresAHostThatIsOnlyBusy() {
    assertThat(reportFor(60_000, 6 << 20, "ax", "bx", "cx", "xa", "xb")).isNull();
  }

  @Test
  void ignoresAHostThatIsPausedOrOverloaded() {
    hasOtherCause = "x"::equals;

    assertThat(reportFor(60_000, SLOW_RATE, SLOW_X)).isNull();
  }

  @Test
  void ignoresANetworkThatIsSlowEverywhere() {
    String[] allLinks = "ab ac ax ba bc bx ca cb cx xa xb xc".split(" ");

    assertThat(reportFor(60_000, SLOW_RATE, allLinks)).isNull();
  }

  @Test
  void avoidsAtMostOneOfAFewHosts() {
    hosts.avoidHost("y", nowMillis);

    assertThat(reportFor(10_000, SLOW_RATE, SLOW_X)).isNull();
  }

  @Test
  void avoidanceDoublesUntilThereIsALongQuietTime() {
    assertThat(hosts.avoidHost("x", 0)).isEqualTo(30_000);
    assertThat(hosts.releaseHosts(_ -> false, 29_000)).isEmpty();
    assertThat(hosts.releaseHosts(_ -> false, 30_000)).isEqualTo(List.of("x"));
    assertThat(hosts.avoidHost("x", 40_000)).isEqualTo(60_000);
    assertThat(hosts.releaseHosts(Set.of("x")::contains, 41_000)).isEqualTo(List.of("x"));
    assertThat(hosts.avoidHost("y", 50_000)).isEqualTo(30_000);
    assertThat(hosts.avoidHost("x", 3_600_000)).isEqualTo(30_000);
  }

  /** Each link has the reporting host's letter, then the peer's. Returns the first slow host. */
  private String reportFor(long durationMillis, long bytesPerSecond, String... links) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 500) {
      for (String link : links) {
        String host = link.substring(0, 1);
        hosts.recordStalls(host, host, Map.of(link.substring(1), bytesPerSecond), nowMillis);
      }
      if (hosts.findSlowHost(HOST_COUNT, hasOtherCause, nowMillis) instanceof String slowHost) {
        return slowHost;
      }
    }
    return null;
  }
}

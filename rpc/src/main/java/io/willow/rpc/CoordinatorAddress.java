package io.willow.rpc;

import java.util.regex.Pattern;

/** A coordinator's identity and ports. */
public record CoordinatorAddress(String id, String host, int rpcPort, int raftPort, int httpPort) {
  private static final Pattern SYNTAX =
      Pattern.compile("([^@]+)@(.+):(\\d{1,5}):(\\d{1,5}):(\\d{1,5})");

  /** Parses {@code id@host:rpcPort:raftPort:httpPort}. */
  public static CoordinatorAddress parse(String text) {
    var matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "Coordinator address '" + text + "' is not id@host:rpcPort:raftPort:httpPort");
    }
    return new CoordinatorAddress(
        matcher.group(1),
        matcher.group(2),
        Integer.parseInt(matcher.group(3)),
        Integer.parseInt(matcher.group(4)),
        Integer.parseInt(matcher.group(5)));
  }

  @Override
  public String toString() {
    return id + "@" + host + ":" + rpcPort + ":" + raftPort + ":" + httpPort;
  }
}

package io.willow.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/** A 64-bit hash of text. Its values are stored, so the function must never change. */
public final class TextHash {
  private TextHash() {}

  public static long computeHash(String text) {
    UUID digest = UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}

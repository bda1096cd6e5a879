package io.willow.coordinator.runtime;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.stream.Stream;

/** 64-bit content hashes that are equal in every process. */
public final class Fingerprints {
  /** Looking up the provider takes longer than hashing a small plan. Never updated. */
  private static final MessageDigest PROTOTYPE = createPrototype();

  private Fingerprints() {}

  public static long computeFingerprint(Stream<byte[]> parts) {
    return ByteBuffer.wrap(computeDigest(parts)).getLong();
  }

  /** Returns the whole SHA-256 hash, of which a fingerprint is the start. */
  public static byte[] computeDigest(Stream<byte[]> parts) {
    try {
      MessageDigest digest = (MessageDigest) PROTOTYPE.clone();
      parts.forEachOrdered(digest::update);
      return digest.digest();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("The JDK's SHA-256 can be cloned", e);
    }
  }

  private static MessageDigest createPrototype() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java platform provides SHA-256", e);
    }
  }
}

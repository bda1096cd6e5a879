package io.willow.exec.function.encoding;

import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.RowFunction;
import java.security.GeneralSecurityException;
import java.security.ProviderException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * AES in Spark's layout: the initialization vector, if the mode has one, precedes the cipher text.
 */
public final class AesFunctions {
  private static final int GCM_TAG_BITS = 128;

  private enum Mode {
    ECB("PKCS", "AES/ECB/PKCS5Padding", 0),
    CBC("PKCS", "AES/CBC/PKCS5Padding", 16),
    GCM("NONE", "AES/GCM/NoPadding", 12);

    final String padding;
    final String transformation;
    final int vectorBytes;

    Mode(String padding, String transformation, int vectorBytes) {
      this.padding = padding;
      this.transformation = transformation;
      this.vectorBytes = vectorBytes;
    }
  }

  private AesFunctions() {}

  public static @Nullable RowFunction create(BoundCall bound) {
    return switch (bound.function()) {
      case AES_ENCRYPT -> call -> applyCipher(call, Cipher.ENCRYPT_MODE);
      case AES_DECRYPT ->
          ((RowFunction) call -> applyCipher(call, Cipher.DECRYPT_MODE)).applyErrorMode(bound);
      default -> null;
    };
  }

  private static void applyCipher(Invocation call, int direction) {
    Mode mode = readMode(call);
    boolean encrypts = direction == Cipher.ENCRYPT_MODE;
    byte[] input = (byte[]) call.getObject(0);
    byte[] vector =
        encrypts
            ? call.getBytes(4)
            : Arrays.copyOf(input, Math.min(input.length, mode.vectorBytes));
    if (vector.length != mode.vectorBytes) {
      throw new IllegalArgumentException(
          "The mode %s needs an initialization vector of %d bytes, got %d"
                  .formatted(mode, mode.vectorBytes, vector.length)
              + (encrypts && vector.length == 0
                  ? "; a random one is not supported, because a rerun must give the same value"
                  : ""));
    }
    try {
      Cipher cipher = Cipher.getInstance(mode.transformation);
      cipher.init(
          direction,
          new SecretKeySpec(call.getBytes(1), "AES"),
          switch (mode) {
            case ECB -> null;
            case CBC -> new IvParameterSpec(vector);
            case GCM -> new GCMParameterSpec(GCM_TAG_BITS, vector);
          });
      byte[] authenticatedData = call.getBytes(call.getArgumentCount() - 1);
      if (authenticatedData.length > 0) {
        if (mode != Mode.GCM) {
          throw new IllegalArgumentException("Only the mode GCM takes authenticated data");
        }
        cipher.updateAAD(authenticatedData);
      }
      int start = encrypts ? 0 : vector.length;
      byte[] output = cipher.doFinal(input, start, input.length - start);
      if (encrypts) {
        call.getWriter().writeBytes(vector);
      }
      call.getWriter().writeBytes(output);
      call.setWritten();
    } catch (GeneralSecurityException | ProviderException e) {
      throw new IllegalArgumentException("AES failed (" + e.getMessage() + ")", e);
    }
  }

  private static Mode readMode(Invocation call) {
    String name = call.getString(2);
    String padding = call.getString(3);
    return Arrays.stream(Mode.values())
        .filter(
            mode ->
                mode.name().equalsIgnoreCase(name)
                    && (padding.equalsIgnoreCase("default")
                        || mode.padding.equalsIgnoreCase(padding)))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "AES has no mode " + name + " with padding " + padding));
  }
}

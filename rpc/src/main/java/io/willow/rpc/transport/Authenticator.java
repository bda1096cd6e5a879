package io.willow.rpc.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Mutual challenge-response authentication with the cluster token, which is never sent. All
 * handshake messages have a fixed size, so an unauthenticated peer cannot cause an allocation.
 */
final class Authenticator {
  /** "WLW" and the protocol version, which changes with any message's components. */
  private static final int PROTOCOL_ID = 0x574C5703;

  private static final String ALGORITHM = "HmacSHA256";
  private static final int NONCE_BYTES = 16;
  private static final int PROOF_BYTES = 32;
  private static final byte CLIENT_ROLE = 1;
  private static final byte SERVER_ROLE = 2;

  private final SecretKeySpec key;
  private final SecureRandom random = new SecureRandom();

  Authenticator(String token) {
    if (token.isEmpty()) {
      throw new IllegalArgumentException("The cluster token is empty");
    }
    key = new SecretKeySpec(token.getBytes(StandardCharsets.UTF_8), ALGORITHM);
  }

  void authenticateAsClient(Connection connection) throws IOException {
    byte[] clientNonce = sendNonce(connection);
    byte[] serverNonce = receiveNonce(connection);
    connection.writeFully(ByteBuffer.wrap(computeProof(CLIENT_ROLE, clientNonce, serverNonce)));
    verifyProof(
        connection,
        readBytes(connection, PROOF_BYTES),
        computeProof(SERVER_ROLE, clientNonce, serverNonce));
  }

  void authenticateAsServer(Connection connection) throws IOException {
    byte[] clientNonce = receiveNonce(connection);
    byte[] serverNonce = sendNonce(connection);
    byte[] proof = readBytes(connection, PROOF_BYTES);
    byte[] expected = computeProof(CLIENT_ROLE, clientNonce, serverNonce);
    // A refused client gets zeros, which tells it the cause and nothing about the token.
    connection.writeFully(
        ByteBuffer.wrap(
            MessageDigest.isEqual(proof, expected)
                ? computeProof(SERVER_ROLE, clientNonce, serverNonce)
                : new byte[PROOF_BYTES]));
    verifyProof(connection, proof, expected);
  }

  private byte[] sendNonce(Connection connection) throws IOException {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    connection.writeWithHeader(PROTOCOL_ID, ByteBuffer.wrap(nonce));
    return nonce;
  }

  private static byte[] receiveNonce(Connection connection) throws IOException {
    int protocolId = connection.readInt();
    if (protocolId != PROTOCOL_ID) {
      throw new IOException(
          "%s uses protocol %08x, expected %08x"
              .formatted(connection.getPeerName(), protocolId, PROTOCOL_ID));
    }
    return readBytes(connection, NONCE_BYTES);
  }

  private static void verifyProof(Connection connection, byte[] proof, byte[] expected)
      throws IOException {
    if (!MessageDigest.isEqual(proof, expected)) {
      throw new IOException(
          "Authentication failed: " + connection.getPeerName() + " has a different cluster token");
    }
  }

  private static byte[] readBytes(Connection connection, int length) throws IOException {
    byte[] bytes = new byte[length];
    connection.readFully(ByteBuffer.wrap(bytes));
    return bytes;
  }

  private byte[] computeProof(byte role, byte[] clientNonce, byte[] serverNonce) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      mac.update(role);
      mac.update(clientNonce);
      return mac.doFinal(serverNonce);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK does not provide " + ALGORITHM, e);
    }
  }
}

package io.willow.rpc.transport;

import static io.willow.rpc.transport.TlsBuffers.RECORD_BYTES;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS over a socket in either blocking mode, for one reading and one writing thread. Unlike an
 * {@code SSLSocket}, it transfers several records per system call and has no buffers while idle.
 */
final class TlsChannel {
  /** Holds a typical request or control frame. */
  private static final int IDLE_BUFFER_BYTES = 1 << 10;

  /** Two regions of {@code buffer}, both ready for reading. */
  private record Input(ByteBuffer buffer, ByteBuffer plaintext, ByteBuffer ciphertext) {
    Input(ByteBuffer buffer) {
      this(
          buffer,
          buffer.slice(0, RECORD_BYTES).limit(0),
          buffer.slice(RECORD_BYTES, buffer.capacity() - RECORD_BYTES));
    }
  }

  private final SocketChannel socket;
  private final SSLEngine engine;
  private final TlsBuffers buffers;
  private final AtomicLong cipherNanos = new AtomicLong();

  /** Receives the first bytes after a pause, so that a waiting reader holds no record buffer. */
  private final ByteBuffer idleBuffer = ByteBuffer.allocate(IDLE_BUFFER_BYTES);

  private @Nullable Input input;
  private @Nullable ByteBuffer unsentRecords;

  TlsChannel(SocketChannel socket, SSLEngine engine, TlsBuffers buffers) {
    this.socket = socket;
    this.engine = engine;
    this.buffers = buffers;
  }

  /** Requires a blocking socket. */
  void performHandshake() throws IOException {
    ByteBuffer empty = ByteBuffer.allocate(0);
    engine.beginHandshake();
    while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
      if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        write(empty);
      } else if (!tryDecryptRecord(empty) && receiveCiphertext() < 0) {
        throw new EOFException("The peer closed the connection during the TLS handshake");
      }
    }
  }

  /** Behaves like {@link SocketChannel#read(ByteBuffer)}. */
  int read(ByteBuffer target) throws IOException {
    int start = target.position();
    while (true) {
      do {
        copyPlaintext(target);
      } while (target.hasRemaining() && tryDecryptRecord(target));
      if (input != null && !input.plaintext.hasRemaining() && !input.ciphertext.hasRemaining()) {
        buffers.releaseBuffer(input.buffer);
        input = null;
      }
      if (target.position() > start || !target.hasRemaining()) {
        return target.position() - start;
      }
      int count = receiveCiphertext();
      if (count <= 0) {
        return count;
      }
    }
  }

  boolean hasBufferedInput() {
    return input != null;
  }

  boolean hasBufferedOutput() {
    return unsentRecords != null;
  }

  private void copyPlaintext(ByteBuffer target) {
    if (input != null) {
      ByteBuffer plaintext = input.plaintext;
      int count = Math.min(plaintext.remaining(), target.remaining());
      target.put(plaintext.slice(plaintext.position(), count));
      plaintext.position(plaintext.position() + count);
    }
  }

  /** Returns false if no complete record has arrived. No plaintext may be left over. */
  private boolean tryDecryptRecord(ByteBuffer target) throws IOException {
    if (input == null) {
      return false;
    }
    long startNanos = System.nanoTime();
    SSLEngineResult result = engine.unwrap(input.ciphertext, target);
    if (result.getStatus() == Status.BUFFER_OVERFLOW) {
      result = engine.unwrap(input.ciphertext, input.plaintext.clear());
      input.plaintext.flip();
    }
    cipherNanos.addAndGet(System.nanoTime() - startNanos);
    if (result.getStatus() == Status.BUFFER_UNDERFLOW
        && input.ciphertext.remaining() < RECORD_BYTES) {
      return false;
    }
    finishOperation(result);
    return true;
  }

  private int receiveCiphertext() throws IOException {
    if (input != null) {
      try {
        return socket.read(input.ciphertext.compact());
      } finally {
        input.ciphertext.flip();
      }
    }
    int count = socket.read(idleBuffer.clear());
    if (count > 0) {
      input = new Input(buffers.acquireBuffer());
      input.ciphertext.put(idleBuffer.flip()).flip();
    }
    return count;
  }

  /**
   * Sends all of {@code sources} if the socket is blocking. Otherwise it consumes a prefix, the
   * last records of which may stay buffered until the next call.
   */
  void write(ByteBuffer... sources) throws IOException {
    while (trySendRecords() && hasOutput(sources)) {
      ByteBuffer records = buffers.acquireBuffer();
      long startNanos = System.nanoTime();
      while (records.remaining() >= RECORD_BYTES && hasOutput(sources)) {
        finishOperation(engine.wrap(sources, records));
      }
      cipherNanos.addAndGet(System.nanoTime() - startNanos);
      unsentRecords = records.flip();
    }
  }

  /** Returns the time spent on encryption and decryption. Thread-safe. */
  long getCipherNanos() {
    return cipherNanos.get();
  }

  private boolean hasOutput(ByteBuffer[] sources) {
    for (ByteBuffer source : sources) {
      if (source.hasRemaining()) {
        return true;
      }
    }
    return engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP;
  }

  /** Returns false if a non-blocking socket did not accept all buffered records. */
  private boolean trySendRecords() throws IOException {
    if (unsentRecords != null) {
      while (unsentRecords.hasRemaining()) {
        if (socket.write(unsentRecords) == 0) {
          return false;
        }
      }
      buffers.releaseBuffer(unsentRecords);
      unsentRecords = null;
    }
    return true;
  }

  private void finishOperation(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != Status.OK) {
      throw new SSLException("Cannot process a TLS record: " + result.getStatus());
    }
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
  }
}

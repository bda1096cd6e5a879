package io.willow.rpc.transport;

import io.willow.rpc.codec.MalformedMessageException;
import io.willow.rpc.codec.RecordCodec;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * A blocking byte stream to one peer, for one reading and one writing thread. An operation that
 * makes no progress within the timeout closes the connection and throws {@link
 * SocketTimeoutException}. Without TLS, direct buffers go to the socket without a copy.
 */
public final class Connection implements AutoCloseable {
  /** The size limit of one encoded message. */
  public static final int MAX_FRAME_BYTES = 8 << 20;

  /** The JDK copies a heap buffer through a cached direct buffer of the same size. */
  private static final int MAX_HEAP_TRANSFER_BYTES = 32 << 10;

  private static final long NOT_BLOCKED = Long.MIN_VALUE;

  /**
   * The bytes so far, and the time in reads and writes, including those that are blocked now.
   *
   * @param cipherNanos the part of that time that TLS has computed
   */
  public record Usage(
      long readBytes, long readNanos, long writtenBytes, long writeNanos, long cipherNanos) {
    public Usage minus(Usage earlier) {
      return new Usage(
          readBytes - earlier.readBytes,
          readNanos - earlier.readNanos,
          writtenBytes - earlier.writtenBytes,
          writeNanos - earlier.writeNanos,
          cipherNanos - earlier.cipherNanos);
    }
  }

  private final AtomicLong readBytes = new AtomicLong();
  private final AtomicLong readNanos = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicLong writeNanos = new AtomicLong();
  private final SocketChannel socket;
  private final String peerName;
  private final Consumer<Connection> closeListener;
  private @Nullable TlsChannel tls;
  private volatile int featureLevel;
  private volatile long timeoutNanos;
  private volatile long readStartNanos = NOT_BLOCKED;
  private volatile long writeStartNanos = NOT_BLOCKED;
  private volatile boolean isTimedOut;

  Connection(
      SocketChannel socket, String peerName, Duration timeout, Consumer<Connection> closeListener)
      throws IOException {
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    this.socket = socket;
    this.peerName = peerName;
    this.closeListener = closeListener;

    this.timeoutNanos = timeout.toNanos();
  }

  /** Performs the TLS handshake and encrypts all further traffic. */
  void startTls(SSLContext context, TlsBuffers buffers, boolean isClient) throws IOException {
    Socket plain = socket.socket();
    SSLEngine engine =
        context.createSSLEngine(plain.getInetAddress().getHostAddress(), plain.getPort());
    engine.setUseClientMode(isClient);
    SSLParameters parameters = new SSLParameters(null, new String[] {"TLSv1.3"});
    // By default a client also generates a P-256 key share, which no node would choose.
    parameters.setNamedGroups(new String[] {"x25519"});
    engine.setSSLParameters(parameters);
    tls = new TlsChannel(socket, engine, buffers);
    readStartNanos = System.nanoTime();
    try {
      tls.performHandshake();
    } catch (IOException e) {
      throw translateFailure(e);
    } finally {
      readStartNanos = NOT_BLOCKED;
    }
  }

  private int readOnce(ByteBuffer target) throws IOException {
    int count = tls == null ? socket.read(target) : tls.read(target);
    readBytes.addAndGet(Math.max(0, count));
    return count;
  }

  private void writeOnce(ByteBuffer... sources) throws IOException {
    long remainingBytes = sumRemainingBytes(sources);
    writeStartNanos = System.nanoTime();
    try {
      if (tls == null) {
        socket.write(sources);
      } else {
        tls.write(sources);
      }
    } catch (IOException e) {
      throw translateFailure(e);
    } finally {
      writtenBytes.addAndGet(remainingBytes - sumRemainingBytes(sources));
      writeNanos.addAndGet(getNanosSince(writeStartNanos));
      writeStartNanos = NOT_BLOCKED;
    }
  }

  private static long sumRemainingBytes(ByteBuffer[] buffers) {
    long bytes = 0;
    for (ByteBuffer buffer : buffers) {
      bytes += buffer.remaining();
    }
    return bytes;
  }

  private static long getNanosSince(long startNanos) {
    return startNanos == NOT_BLOCKED ? 0 : System.nanoTime() - startNanos;
  }

  /** Thread-safe. An operation that ends meanwhile may be counted twice or not at all. */
  public Usage getUsage() {
    return new Usage(
        readBytes.get(),
        readNanos.get() + getNanosSince(readStartNanos),
        writtenBytes.get(),
        writeNanos.get() + getNanosSince(writeStartNanos),
        tls == null ? 0 : tls.getCipherNanos());
  }

  /** Returns the highest feature level that both ends support, at which messages are encoded. */
  public int getFeatureLevel() {
    return featureLevel;
  }

  void setFeatureLevel(int level) {
    featureLevel = level;
  }

  public String getPeerName() {
    return peerName;
  }

  public boolean isWithinHost() {
    return socket.socket().getLocalAddress().equals(socket.socket().getInetAddress());
  }

  public void setTimeout(Duration timeout) {
    timeoutNanos = timeout.toNanos();
  }

  /** Reads at least one byte into {@code target}, which must have space. */
  private void readAvailable(ByteBuffer target) throws IOException {
    int limit = limitTransfer(target);
    readStartNanos = System.nanoTime();
    try {
      if (readOnce(target) < 0) {
        throw new EOFException(peerName + " closed the connection");
      }
    } catch (IOException e) {
      throw translateFailure(e);
    } finally {
      readNanos.addAndGet(getNanosSince(readStartNanos));
      readStartNanos = NOT_BLOCKED;
      target.limit(limit);
    }
  }

  public void readFully(ByteBuffer target) throws IOException {
    while (target.hasRemaining()) {
      readAvailable(target);
    }
  }

  public void writeFully(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      int limit = limitTransfer(source);
      try {
        writeOnce(source);
      } finally {
        source.limit(limit);
      }
    }
  }

  /** Reads what has arrived, without blocking. */
  public void tryRead(ByteBuffer target) throws IOException {
    socket.configureBlocking(false);
    try {
      // The next blocking read reports the end of the stream.
      while (readOnce(target) > 0 && tls != null) {
        // TLS returns at most one record buffer at a time.
      }
    } finally {
      socket.configureBlocking(true);
    }
  }

  /** Writes what the buffers accept, without blocking. Only a blocking call flushes them. */
  public void tryWrite(ByteBuffer... sources) throws IOException {
    socket.configureBlocking(false);
    writeOnce(sources);
    socket.configureBlocking(true);
  }

  /** From now on, only {@link #pollInput} and {@link #offerOutput} may transfer bytes. */
  SelectionKey registerSelector(Selector selector, Object attachment) throws IOException {
    return socket.configureBlocking(false).register(selector, 0, attachment);
  }

  /**
   * Returns the number of bytes read into {@code target}. The timeout runs from the first call, and
   * starts again with each call that reads any.
   */
  int pollInput(ByteBuffer target) throws IOException {
    int count = readOnce(target);
    if (count < 0) {
      throw new EOFException(peerName + " closed the connection");
    }
    if (count > 0 || readStartNanos == NOT_BLOCKED) {
      readStartNanos = System.nanoTime();
    }
    return count;
  }

  /** Lasts until the next {@link #pollInput}. */
  void suspendReadTimeout() {
    readStartNanos = NOT_BLOCKED;
  }

  /** Returns whether bytes have left the socket, but not {@link #pollInput}. */
  boolean hasBufferedInput() {
    return tls != null && tls.hasBufferedInput();
  }

  /**
   * Returns whether the socket has accepted all of {@code source}. Until it has, the timeout runs
   * from the last call that made progress.
   */
  boolean offerOutput(ByteBuffer source) throws IOException {
    int position;
    do {
      position = source.position();
      int limit = limitTransfer(source);
      if (tls == null) {
        socket.write(source);
      } else {
        tls.write(source);
      }
      source.limit(limit);
      if (!source.hasRemaining() && (tls == null || !tls.hasBufferedOutput())) {
        writeStartNanos = NOT_BLOCKED;
        return true;
      }
      if (source.position() > position || writeStartNanos == NOT_BLOCKED) {
        writeStartNanos = System.nanoTime();
      }
    } while (source.position() > position);
    return false;
  }

  /** Sends what {@link #tryWrite} has left buffered. */
  public void flushBuffers() throws IOException {
    if (tls != null) {
      writeOnce();
    }
  }

  /**
   * Fixes the size of the kernel's send and receive buffers, which otherwise grow to several MB.
   */
  public void setSocketBufferBytes(int bytes) throws IOException {
    socket.setOption(StandardSocketOptions.SO_SNDBUF, bytes);
    socket.setOption(StandardSocketOptions.SO_RCVBUF, bytes);
  }

  /** While {@code isEnabled}, writes share packets. Disabling it sends the last partial packet. */
  public void setPacketCoalescing(boolean isEnabled) throws IOException {
    socket.setOption(StandardSocketOptions.TCP_NODELAY, !isEnabled);
  }

  public int readInt() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES);
    readFully(buffer);
    return buffer.getInt(0);
  }

  /** Writes {@code header} and then {@code body}, usually in one system call. */
  public void writeWithHeader(int header, ByteBuffer body) throws IOException {
    ByteBuffer headerBuffer = ByteBuffer.allocate(Integer.BYTES).putInt(0, header);
    if (body.isDirect() || body.remaining() <= MAX_HEAP_TRANSFER_BYTES) {
      writeOnce(headerBuffer, body);
    }
    writeFully(headerBuffer);
    writeFully(body);
  }

  /** Writes one frame: the length of the encoded message, then its bytes. */
  public <T> void writeMessage(RecordCodec<T> codec, T message) throws IOException {
    byte[] bytes = codec.encode(message, featureLevel);
    writeWithHeader(checkFrameLength(bytes.length), ByteBuffer.wrap(bytes));
  }

  public <T> T readMessage(RecordCodec<T> codec) throws IOException {
    return readMessageBody(codec, readInt());
  }

  /** Reads a message whose {@code length} the caller has read already. */
  public <T> T readMessageBody(RecordCodec<T> codec, int length) throws IOException {
    byte[] bytes = new byte[checkFrameLength(length)];
    readFully(ByteBuffer.wrap(bytes));
    try {
      return codec.decode(bytes, featureLevel);
    } catch (MalformedMessageException e) {
      throw new IOException("Malformed message from " + peerName + ": " + e.getMessage(), e);
    }
  }

  int checkFrameLength(int length) throws IOException {
    if (length < 0 || length > MAX_FRAME_BYTES) {
      throw new IOException(
          "Frame length %d on the connection to %s is outside 0 to %d"
              .formatted(length, peerName, MAX_FRAME_BYTES));
    }
    return length;
  }

  /** Shortens a large heap buffer for one transfer, and returns the limit to restore. */
  private static int limitTransfer(ByteBuffer buffer) {
    int limit = buffer.limit();
    if (!buffer.isDirect() && buffer.remaining() > MAX_HEAP_TRANSFER_BYTES) {
      buffer.limit(buffer.position() + MAX_HEAP_TRANSFER_BYTES);
    }
    return limit;
  }

  private IOException translateFailure(IOException failure) {
    if (isTimedOut) {
      return new SocketTimeoutException(
          "No progress with %s for %d ms"
              .formatted(peerName, TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
    }
    return failure;
  }

  void closeIfTimedOut(long nowNanos) {
    if (isExpired(readStartNanos, nowNanos) || isExpired(writeStartNanos, nowNanos)) {
      isTimedOut = true;
      close();
    }
  }

  private boolean isExpired(long startNanos, long nowNanos) {
    return startNanos != NOT_BLOCKED && nowNanos - startNanos > timeoutNanos;
  }

  /** Returns false if the peer is known to have closed this idle connection. Never blocks. */
  public boolean isReusable() {
    try {
      socket.configureBlocking(false);
      int count = socket.read(ByteBuffer.allocate(1));
      socket.configureBlocking(true);
      return count == 0;
    } catch (IOException _) {
      return false;
    }
  }

  public boolean isOpen() {
    return socket.isOpen();
  }

  /** Closes the socket, which fails blocked operations. Idempotent and thread-safe. */
  @Override
  public void close() {
    closeListener.accept(this);
    try {
      socket.close();
    } catch (IOException _) {
      // The descriptor is released regardless, and no caller depends on unsent data.
    }
  }
}

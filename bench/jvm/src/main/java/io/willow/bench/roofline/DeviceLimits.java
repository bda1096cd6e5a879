package io.willow.bench.roofline;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.willow.bench.NanosecondBenchmark;
import io.willow.memory.DirectIo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** Nanoseconds per byte of loopback TCP and of synced direct writes. */
@SuppressWarnings("NullAway.Init")
public class DeviceLimits extends NanosecondBenchmark {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int FILE_BYTES = 32 << 20;

  private final ByteBuffer source = Arena.global().allocate(BUFFER_BYTES, 4096).asByteBuffer();
  private final ByteBuffer target = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private SocketChannel sender;
  private SocketChannel receiver;
  private FileChannel file;

  @Setup
  public void openChannels() throws IOException {
    new SplittableRandom(1).longs(BUFFER_BYTES / Long.BYTES).forEach(source::putLong);
    try (ServerSocketChannel server = ServerSocketChannel.open()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      sender = SocketChannel.open(server.getLocalAddress());
      sender.configureBlocking(false);
      sender.socket().setTcpNoDelay(true);
      receiver = server.accept();
    }
    file =
        FileChannel.open(
            Files.createTempFile("willow-bench", ""), WRITE, DELETE_ON_CLOSE, DirectIo.OPEN_OPTION);
  }

  @TearDown
  public void closeChannels() throws IOException {
    sender.close();
    receiver.close();
    file.close();
  }

  /** One thread sends and receives, so the time is the CPU time of both ends. */
  @Benchmark
  @OperationsPerInvocation(BUFFER_BYTES)
  public void transferByte() throws IOException {
    source.clear();
    for (target.clear(); target.hasRemaining(); receiver.read(target)) {
      sender.write(source);
    }
  }

  @Benchmark
  @OperationsPerInvocation(FILE_BYTES)
  public void storeByte() throws IOException {
    for (long position = 0; position < FILE_BYTES; ) {
      position += file.write(source.clear(), position);
    }
    file.force(false);
  }
}

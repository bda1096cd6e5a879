package io.willow.runner;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Answers a node's requests on standard input and output, until that input ends. */
public final class RunnerMain {
  private static final int PREPARE = 1;
  private static final int DEFINE = 2;
  private static final int DESCRIBE = 3;
  private static final int CALL = 4;
  private static final int CLOSE = 5;

  private static final int SUCCESS = 0x57490000;
  private static final int FAILURE = SUCCESS + 1;
  private static final int REFUSAL = SUCCESS + 2;

  private static final int HEADER_BYTES = 8;
  private static final int PIPE_BYTES = 64 << 10;

  private final Map<Integer, DefinedFunction> functions = new HashMap<>();
  private final ResultColumn results = new ResultColumn();

  private RunnerMain() {}

  public static void main(String[] arguments) throws IOException {
    InputStream input = new FileInputStream(FileDescriptor.in);
    OutputStream output = new BufferedOutputStream(ReplyPipe.takeStandardOutput(), PIPE_BYTES);
    System.setIn(InputStream.nullInputStream());
    System.setOut(System.err);
    Thread mainThread = Thread.currentThread();
    // Runs when a function calls System.exit, and when the node ends a call that has timed out.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> printStack(mainThread)));
    RunnerMain runner = new RunnerMain();
    byte[] headerBytes = new byte[HEADER_BYTES];
    ByteBuffer header = ByteBuffer.wrap(headerBytes).order(ByteOrder.LITTLE_ENDIAN);
    while (input.readNBytes(headerBytes, 0, HEADER_BYTES) == HEADER_BYTES) {
      byte[] payload = new byte[header.getInt(4)];
      if (input.readNBytes(payload, 0, payload.length) < payload.length) {
        break;
      }
      int status = SUCCESS;
      List<OutputBuffer> parts;
      try {
        parts =
            runner.handleRequest(
                header.getInt(0), ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN));
      } catch (Throwable thrown) {
        Throwable failure =
            thrown instanceof InvocationTargetException call && call.getCause() != null
                ? call.getCause()
                : thrown;
        status = failure instanceof UnusableFunctionException ? REFUSAL : FAILURE;
        parts = List.of(describeFailure(failure));
      }
      header.putInt(0, status).putInt(4, parts.stream().mapToInt(OutputBuffer::getSize).sum());
      output.write(headerBytes);
      for (OutputBuffer part : parts) {
        part.writeTo(output);
      }
      output.flush();
    }
    // A function may have started threads.
    Runtime.getRuntime().halt(0);
  }

  private List<OutputBuffer> handleRequest(int kind, ByteBuffer request) throws Exception {
    int functionId = request.getInt();
    int rowCount = request.getInt();
    int maxBytes = (int) request.getLong();
    if (kind == CALL) {
      getFunction(functionId).evaluateRows(request, rowCount, maxBytes, results);
      return results.finish();
    }
    OutputBuffer reply = new OutputBuffer();
    switch (kind) {
      case PREPARE -> {}
      case DEFINE -> {
        functions.put(functionId, new DefinedFunction(request));
        getFunction(functionId).writeTraits(reply);
      }
      case DESCRIBE -> {
        getFunction(functionId).writeResultType(request, reply);
        functions.remove(functionId);
      }
      case CLOSE -> {
        getFunction(functionId).close();
        functions.remove(functionId);
      }
      default -> throw new IllegalArgumentException("Unknown request kind " + kind);
    }
    return List.of(reply);
  }

  private DefinedFunction getFunction(int functionId) {
    return Objects.requireNonNull(functions.get(functionId));
  }

  private static OutputBuffer describeFailure(Throwable failure) {
    StringWriter text = new StringWriter();
    if (failure instanceof UnusableFunctionException) {
      text.write(String.valueOf(failure.getMessage()));
    } else {
      failure.printStackTrace(new PrintWriter(text));
    }
    OutputBuffer reply = new OutputBuffer();
    reply.writeString(
        text.toString()
            .replaceAll(
                "(?m)^\tat (io\\.willow\\.runner|.*\\b(lang|internal)\\.reflect)\\..*\n", ""));
    return reply;
  }

  private static void printStack(Thread thread) {
    Stream.of(thread.getStackTrace())
        .takeWhile(frame -> !frame.getClassName().startsWith(RunnerMain.class.getPackageName()))
        .forEach(frame -> System.err.println("\tat " + frame));
  }
}

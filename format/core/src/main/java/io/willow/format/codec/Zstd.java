package io.willow.format.codec;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.airlift.compress.v3.internal.NativeLoader;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.NativeMemory;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Collections;

/**
 * libzstd's static-allocation API, which no Java binding exposes. Contexts live in workspaces that
 * the caller takes from the pool, so the library never calls malloc. The shared library is the one
 * that aircompressor bundles.
 */
public final class Zstd {
  private static final SymbolLookup LIBRARY = NativeLoader.loadLibrary("zstd");

  private static final MethodHandle GET_ERROR_NAME = link("ZSTD_getErrorName", 1);
  private static final MethodHandle ESTIMATE_DCTX = link("ZSTD_estimateDCtxSize", 0);
  private static final MethodHandle INIT_DCTX = link("ZSTD_initStaticDCtx", 2);
  private static final MethodHandle DECOMPRESS = link("ZSTD_decompressDCtx", 5);
  private static final MethodHandle BEGIN_FRAME = link("ZSTD_decompressBegin", 1);
  private static final MethodHandle GET_NEXT_LENGTH = link("ZSTD_nextSrcSizeToDecompress", 1);
  private static final MethodHandle CONTINUE_FRAME = link("ZSTD_decompressContinue", 5);
  private static final MethodHandle ESTIMATE_DSTREAM =
      link("ZSTD_estimateDStreamSize_fromFrame", 2);
  private static final MethodHandle DECOMPRESS_STREAM = link("ZSTD_decompressStream_simpleArgs", 7);
  private static final MethodHandle INIT_CCTX = link("ZSTD_initStaticCCtx", 2);
  private static final MethodHandle COMPRESS = link("ZSTD_compressCCtx", 5, JAVA_INT);
  private static final MethodHandle COMPRESS_BOUND = link("ZSTD_compressBound", 1);

  private static final int MAX_ERROR_NAME_BYTES = 256;

  /** The workspace size for {@link #decompress}. */
  public static final long DECOMPRESSION_WORKSPACE_BYTES =
      call(() -> (long) ESTIMATE_DCTX.invokeExact());

  @FunctionalInterface
  private interface Downcall {
    long invoke() throws Throwable;
  }

  private Zstd() {}

  /** Returns a decompression context that occupies {@code workspace}. It needs no cleanup. */
  public static long initDecompressor(long workspace, long workspaceBytes) {
    return call(() -> (long) INIT_DCTX.invokeExact(workspace, workspaceBytes));
  }

  /** Returns the decompressed length. */
  public static long decompress(
      long context, long source, long length, long target, long capacity) {
    return call(() -> (long) DECOMPRESS.invokeExact(context, target, capacity, source, length));
  }

  /** Like {@link #decompress}, and as fast, but runs {@code blockListener} every 128 KB at most. */
  public static long decompressBlocks(
      long context, ByteWindow input, long target, long capacity, Runnable blockListener) {
    long outputBytes = 0;
    while (input.getRemainingBytes() > 0) {
      call(() -> (long) BEGIN_FRAME.invokeExact(context));
      for (long length; (length = call(() -> (long) GET_NEXT_LENGTH.invokeExact(context))) > 0; ) {
        outputBytes +=
            continueFrame(
                context, input.take(length), length, target + outputBytes, capacity - outputBytes);
        blockListener.run();
      }
    }
    return outputBytes;
  }

  private static long continueFrame(
      long context, long source, long length, long target, long capacity) {
    return call(() -> (long) CONTINUE_FRAME.invokeExact(context, target, capacity, source, length));
  }

  /** Returns the workspace size for streaming the frame whose header is at {@code frame}. */
  static long estimateStreamWorkspaceBytes(long frame, long length) {
    return call(() -> (long) ESTIMATE_DSTREAM.invokeExact(frame, length));
  }

  /**
   * Continues a stream, and returns whether a frame ended.
   *
   * @param positions the address of two longs, the offsets in source and target, which advance
   */
  static boolean decompressStream(
      long context, long source, long length, long target, long capacity, long positions) {
    Downcall downcall =
        () ->
            (long)
                DECOMPRESS_STREAM.invokeExact(
                    context, target, capacity, positions + Long.BYTES, source, length, positions);
    return call(downcall) == 0;
  }

  public static long getMaxCompressedLength(long length) {
    return call(() -> (long) COMPRESS_BOUND.invokeExact(length));
  }

  /** Returns a compression context that occupies {@code workspace}. It needs no cleanup. */
  public static long initCompressor(long workspace, long workspaceBytes) {
    return call(() -> (long) INIT_CCTX.invokeExact(workspace, workspaceBytes));
  }

  /** Returns the compressed length. */
  public static long compress(
      long context, long source, long length, long target, long capacity, int level) {
    return call(
        () -> (long) COMPRESS.invokeExact(context, target, capacity, source, length, level));
  }

  /** Error codes are small negative numbers; sizes and addresses are not negative. */
  private static long call(Downcall downcall) {
    long result;
    try {
      result = downcall.invoke();
    } catch (Throwable e) {
      throw new IllegalStateException("libzstd downcall failed", e);
    }
    if (result < 0) {
      long name = call(() -> (long) GET_ERROR_NAME.invokeExact(result));
      throw new MalformedDataException(
          "zstd: " + NativeMemory.asSegment(name, MAX_ERROR_NAME_BYTES).getString(0));
    }
    return result;
  }

  /** Links a function whose result and first {@code wordCount} parameters are 64-bit words. */
  private static MethodHandle link(String name, int wordCount, MemoryLayout... otherParameters) {
    MemoryLayout[] words = Collections.nCopies(wordCount, JAVA_LONG).toArray(MemoryLayout[]::new);
    return Linker.nativeLinker()
        .downcallHandle(
            LIBRARY.findOrThrow(name),
            FunctionDescriptor.of(JAVA_LONG, words).appendArgumentLayouts(otherParameters));
  }
}

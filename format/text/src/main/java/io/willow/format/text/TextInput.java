package io.willow.format.text;

import io.airlift.compress.v3.MalformedInputException;
import io.willow.filesystem.RangeInputStream;
import io.willow.format.MalformedDataException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Locale;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** The characters of a byte range of a text file. Its errors name their cause and the remedy. */
final class TextInput extends Reader {
  /** Records are parsed on the heap, of which a small worker has little. */
  static final int MAX_RECORD_CHARS = 1 << 20;

  private final RangeInputStream bytes;
  private final long totalBytes;
  private final TextCodec codec;
  private final Charset charset;
  private final Reader reader;
  private long charCount;
  private boolean isAtEnd;

  TextInput(
      RangeInputStream bytes,
      long totalBytes,
      TextCodec codec,
      Charset defaultCharset,
      boolean replacesInvalidBytes) {
    this.bytes = bytes;
    this.totalBytes = totalBytes;
    this.codec = codec;
    try {
      BOMInputStream content =
          BOMInputStream.builder()
              .setInputStream(codec.openContent(bytes))
              .setByteOrderMarks(
                  ByteOrderMark.UTF_8,
                  ByteOrderMark.UTF_16LE,
                  ByteOrderMark.UTF_16BE,
                  ByteOrderMark.UTF_32LE,
                  ByteOrderMark.UTF_32BE)
              .get();
      charset = content.hasBOM() ? Charset.forName(content.getBOMCharsetName()) : defaultCharset;
      reader =
          replacesInvalidBytes
              ? new InputStreamReader(content, charset)
              : new InputStreamReader(content, charset.newDecoder());
    } catch (IOException
        | MalformedInputException
        | IndexOutOfBoundsException
        | IllegalArgumentException
        | IllegalStateException e) {
      throw newCodecError(codec, e);
    }
  }

  /** Returns how many characters were read, which a parser's buffer puts ahead of its record. */
  long getCharCount() {
    return charCount;
  }

  /** Extrapolates from the {@code recordCount} in those characters to the whole range. */
  long estimateTotalRecords(long recordCount) {
    return Math.round((double) recordCount * totalBytes / Math.max(1, bytes.getConsumedBytes()));
  }

  Charset getCharset() {
    return charset;
  }

  @Override
  public int read(char[] target, int offset, int length) {
    try {
      int count = isAtEnd ? -1 : reader.read(target, offset, length);
      charCount += Math.max(0, count);
      isAtEnd = count < 0;
      return count;
    } catch (CharacterCodingException e) {
      throw new MalformedDataException(
          "it is not " + charset + " text; name its encoding, as in option encoding=windows-1252",
          e);
    } catch (IOException
        | MalformedInputException
        | IndexOutOfBoundsException
        | IllegalArgumentException
        | IllegalStateException e) {
      throw newCodecError(codec, e);
    }
  }

  /** Failures of the file itself are unchecked, so a checked one comes from the codec. */
  private static MalformedDataException newCodecError(TextCodec codec, Exception cause) {
    return new MalformedDataException(
        "the %s data is corrupt or truncated: %s"
            .formatted(codec.name().toLowerCase(Locale.ROOT), cause),
        cause);
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}

package io.willow.format.text;

import io.willow.filesystem.InputFile;
import io.willow.filesystem.RangeInputStream;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import io.willow.plan.FileFormat.TextEncoding;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** The characters of a byte range of a text file. Its errors name their cause and the remedy. */
final class TextInput extends Reader {
  /** Records are parsed on the heap, of which a small worker has little. */
  static final int MAX_RECORD_CHARS = 1 << 20;

  private static final int GZIP_BUFFER_BYTES = 8 << 10;

  private final RangeInputStream bytes;
  private final long totalBytes;
  private final String charset;
  private final Reader reader;
  private long charCount;

  TextInput(InputFile file, long offset, long length, TextEncoding encoding) {
    bytes = new RangeInputStream(file, offset, length);
    totalBytes = length;
    charset = encoding.charset();
    try {
      reader =
          new InputStreamReader(
              openContent(bytes, encoding.isGzipped()), Charset.forName(charset).newDecoder());
    } catch (IOException e) {
      throw newGzipError(e);
    }
  }

  /** The result is splittable as far as the encoding is concerned. */
  static TextEncoding detectEncoding(InputFile file, long length, FileOptions options) {
    RangeInputStream magic = new RangeInputStream(file, 0, Math.min(length, 2));
    boolean isGzipped = (magic.read() | (magic.read() << 8)) == GZIPInputStream.GZIP_MAGIC;
    try (BOMInputStream content = openContent(new RangeInputStream(file, 0, length), isGzipped)) {
      String charset =
          Objects.requireNonNullElse(
              content.getBOMCharsetName(), options.get("encoding").orElse("UTF-8"));
      boolean isAsciiCompatible =
          new String(new byte[] {'\n'}, Charset.forName(charset)).equals("\n");
      return new TextEncoding(
          isGzipped, charset, !isGzipped && isAsciiCompatible && !options.has("split"));
    } catch (IOException e) {
      throw newGzipError(e);
    }
  }

  private static BOMInputStream openContent(InputStream bytes, boolean isGzipped)
      throws IOException {
    return BOMInputStream.builder()
        .setInputStream(isGzipped ? new GZIPInputStream(bytes, GZIP_BUFFER_BYTES) : bytes)
        .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
        .get();
  }

  /** Returns how many characters were read, which a parser's buffer puts ahead of its record. */
  long getCharCount() {
    return charCount;
  }

  /** Extrapolates from the {@code recordCount} in those characters to the whole range. */
  long estimateTotalRecords(long recordCount) {
    return Math.round((double) recordCount * totalBytes / Math.max(1, bytes.getConsumedBytes()));
  }

  @Override
  public int read(char[] target, int offset, int length) {
    try {
      int count = reader.read(target, offset, length);
      charCount += Math.max(0, count);
      return count;
    } catch (CharacterCodingException e) {
      throw new MalformedDataException(
          "it is not " + charset + " text; name its encoding, as in option encoding=windows-1252",
          e);
    } catch (IOException e) {
      throw newGzipError(e);
    }
  }

  /** Failures of the file itself are unchecked, so a checked one comes from the codec. */
  private static MalformedDataException newGzipError(IOException cause) {
    return new MalformedDataException("the gzip data is corrupt or truncated: " + cause, cause);
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}

package io.willow.format.text;

import io.willow.filesystem.InputFile;
import io.willow.filesystem.RangeInputStream;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** An open text file, whose compression and character set are known. */
final class TextFile {
  private final DataFile file;
  private final InputFile input;
  private final long length;
  private final FileOptions options;
  private final TextCodec codec;
  private final Charset charset;
  private final boolean hasWideCharacters;
  private final boolean keepsBytes;

  TextFile(DataFile file, InputFile input, FileOptions options) {
    this.file = file;
    this.input = new LastLineGuard(input, file.length());
    this.options = options;
    length = file.length();
    ByteBuffer magic = ByteBuffer.allocate((int) Math.min(length, TextCodec.MAX_MAGIC_BYTES));
    try {
      input.read(0, magic);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    codec = TextCodec.detect(file.location(), magic.array());
    boolean isHiveText = options.getFormat().equals("textfile");
    if (isHiveText
        && file.location().endsWith(".parquet")
        && new String(magic.array(), StandardCharsets.ISO_8859_1).startsWith("PAR1")) {
      throw new MalformedDataException("it is not text; declare the table STORED AS PARQUET");
    }
    keepsBytes =
        options.getFormat().equals("text") || (isHiveText && HiveDialect.keepsBytes(options));
    // Spark reads the format text without regard to option encoding.
    charset =
        keepsBytes
            ? StandardCharsets.UTF_8
            : Charset.forName(options.get("encoding").orElse("UTF-8"));
    hasWideCharacters =
        HexFormat.of().formatHex(magic.array()).matches("((0000)?feff|fffe).*")
            || !new String(new byte[] {'\n'}, charset).equals("\n");
  }

  /** Returns whether tasks may share a file of a table with {@code options}. */
  static boolean allowsSplitting(FileOptions options) {
    return !options.has("split") && !options.getFlag("multiline", false);
  }

  /** Like Spark, the format {@code text} keeps a line's bytes even if they are not UTF-8. */
  Object toLineValue(String line, TextInput source) {
    return keepsBytes && source.getCharset().equals(StandardCharsets.ISO_8859_1)
        ? line.getBytes(StandardCharsets.ISO_8859_1)
        : line;
  }

  DataFile getFile() {
    return file;
  }

  TextInput openText() {
    return openRange(0, length);
  }

  TextInput openRange(long start, long end) {
    return new TextInput(
        new RangeInputStream(input, start, end - start),
        end - start,
        codec,
        keepsBytes ? StandardCharsets.ISO_8859_1 : charset,
        /* replacesInvalidBytes= */ options.isSparkDialect());
  }

  /** Returns the first position from {@code offset} on at which a record starts. */
  long findLineStart(long offset) {
    if (offset == 0) {
      return 0;
    }
    if (offset >= length
        || codec != TextCodec.NONE
        || hasWideCharacters
        || !allowsSplitting(options)) {
      return length;
    }
    RangeInputStream bytes = new RangeInputStream(input, offset - 1, length - offset + 1);
    int next;
    do {
      next = bytes.read();
    } while (next >= 0 && next != '\n');
    return offset - 1 + bytes.getConsumedBytes();
  }
}

package io.willow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.ColumnInfo;
import io.willow.api.QueryResult;
import io.willow.cli.ResultPrinter.Format;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultPrinterTest {
  private static final String ROWS =
      """
      [1.10,"a,\\"😀",{"k":[1.0E10,null]}]
      [null,"",[]]
      """;

  @Test
  void printsCsvWithExactNumbers() throws IOException {
    assertThat(printRows(ROWS, Format.CSV))
        .isEqualTo(
            """
            number,text,nested
            1.10,"a,""😀","{""k"":[1.0E10,null]}"
            ,"",[]
            """);
  }

  @Test
  void printsJsonWithExactNumbers() throws IOException {
    assertThat(printRows(ROWS, Format.JSON))
        .isEqualTo(
            """
            [{"number":1.10,"text":"a,\\"😀","nested":{"k":[1.0E10,null]}},
            {"number":null,"text":"","nested":[]}]
            """);
  }

  @Test
  void printsAnEmptyResult() throws IOException {
    assertThat(printRows("", Format.JSON)).isEqualTo("[]\n");
    assertThat(printRows("", Format.JSONL)).isEmpty();
  }

  @Test
  void failsOnATruncatedRow() {
    for (Format format : Format.values()) {
      assertThatThrownBy(() -> printRows("[1,\"a\",23", format)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void replacesInvalidUtf8() throws IOException {
    assertThat(printRows("[1,\"aÿb\",2]\n".getBytes(StandardCharsets.ISO_8859_1), Format.CSV))
        .endsWith("1,a\uFFFDb,2\n");
  }

  private static String printRows(String lines, Format format) throws IOException {
    return printRows(lines.getBytes(UTF_8), format);
  }

  private static String printRows(byte[] lines, Format format) throws IOException {
    List<ColumnInfo> columns =
        List.of(
            new ColumnInfo("number", "DECIMAL(3,2)"),
            new ColumnInfo("text", "VARCHAR"),
            new ColumnInfo("nested", "MAP"));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new ResultPrinter(new QueryResult(columns, new ByteArrayInputStream(lines)), output)
        .printResult(format);
    return output.toString(UTF_8);
  }
}

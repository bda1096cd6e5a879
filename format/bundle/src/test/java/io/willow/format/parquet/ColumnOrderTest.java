package io.willow.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.format.ColumnStatistics;
import io.willow.format.DuckDb;
import io.willow.format.TestTables;
import io.willow.format.table.FileCatalog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.TypeDefinedOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnOrderTest {
  @TempDir Path directory;

  @Test
  void stringBoundsNeedAColumnOrder() throws IOException, SQLException {
    ColumnOrder order = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());
    assertThat(readMinimums(List.of(order, order))).containsExactly(3L, new byte[] {'3'});
    assertThat(readMinimums(null)).containsExactly(3L, null);
    assertThat(readMinimums(List.of(order))).containsExactly(3L, null);
  }

  /** Returns the lower bounds of an integer and a string column in a file with {@code orders}. */
  private List<Object> readMinimums(List<ColumnOrder> orders) throws IOException, SQLException {
    Path file = directory.resolve("bounds.parquet");
    DuckDb.execute(
        "COPY (SELECT range AS n, range::VARCHAR AS s FROM range(3, 6)) TO '" + file + "'");
    byte[] bytes = Files.readAllBytes(file);
    ByteBuffer trailer =
        ByteBuffer.wrap(Arrays.copyOfRange(bytes, bytes.length - 8, bytes.length))
            .order(ByteOrder.LITTLE_ENDIAN);
    int footerOffset = bytes.length - 8 - trailer.getInt(0);
    FileMetaData metadata = new FileMetaData();
    Thrift.decode(
        "footer",
        new ByteArrayInputStream(bytes, footerOffset, bytes.length),
        bytes.length,
        metadata::read);
    byte[] footer = Thrift.encode(metadata.setColumn_orders(orders)::write);
    try (OutputStream output = Files.newOutputStream(file)) {
      output.write(bytes, 0, footerOffset);
      output.write(footer);
      output.write(trailer.putInt(0, footer.length).array());
    }

    TestTables.Table table = TestTables.openTable(file);
    List<Object> minimums = new ArrayList<>();
    new FileCatalog(table.store())
        .planSplits(
            table.listing().files(),
            table.schema(),
            statistics -> minimums.addAll(statistics.stream().map(ColumnStatistics::min).toList()),
            1);
    // The file is tested before its only row group.
    return minimums.subList(minimums.size() - 2, minimums.size());
  }
}

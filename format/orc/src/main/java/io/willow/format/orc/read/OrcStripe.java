package io.willow.format.orc.read;

import io.willow.columnar.DataType;
import io.willow.filesystem.InputFile;
import io.willow.format.ScanContext;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.column.ConstantReader;
import io.willow.format.column.RowGroup;
import io.willow.format.column.RowIdReader;
import io.willow.format.column.StructPartsReader;
import io.willow.format.orc.metadata.FileFooter;
import io.willow.format.orc.metadata.OrcType;
import io.willow.format.orc.metadata.Stripe;
import io.willow.format.orc.metadata.StripeFooter;
import io.willow.plan.file.MetadataColumns;
import java.util.ArrayList;
import java.util.List;
import org.apache.orc.OrcProto;
import org.jspecify.annotations.Nullable;

/** The scanned columns of one stripe. */
record OrcStripe(
    ScanContext context,
    InputFile file,
    FileFooter fileFooter,
    ColumnSources sources,
    Stripe stripe,
    StripeFooter footer,
    long decodedBytes)
    implements RowGroup {
  @Override
  public long getRowCount() {
    return stripe.rowCount();
  }

  @Override
  public long estimateDecodedBytes() {
    return decodedBytes;
  }

  @Override
  public boolean mayHavePagesAbove(int bytes) {
    return false;
  }

  @Override
  public List<List<DataType>> splitColumnTypes() {
    List<@Nullable DataType> fileTypes = new ArrayList<>();
    for (ColumnSources.Source source : sources.getSources()) {
      fileTypes.add(source.findNode() instanceof OrcType node ? node.type() : null);
    }
    return StructPartsReader.splitTypes(context.columns(), fileTypes);
  }

  @Override
  public ColumnOpener createOpener(
      BufferAllocator allocator,
      int openColumnCount,
      int maxWholePageBytes,
      @Nullable PagedBytes dictionaryStorage) {
    ReaderFactory factory = new ReaderFactory(this, allocator, dictionaryStorage);
    return (column, type) -> {
      ColumnSources.Source source = sources.getSources().get(column);
      if (source.findNode() == null) {
        return context.columns().field(column).equals(MetadataColumns.ROW_ID)
            ? new RowIdReader(stripe.offset())
            : new ConstantReader(type, source.constant());
      }
      boolean hasIndex =
          source
              .streamNodes()
              .allMatch(node -> footer.hasStream(node, OrcProto.Stream.Kind.ROW_INDEX));
      return new SeekingReader(
          context.task(),
          factory.openPath(source.path(), type),
          hasIndex ? fileFooter.getRowIndexStride() : 0);
    };
  }
}

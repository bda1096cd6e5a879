package io.willow.format.testing;

import io.willow.columnar.Schema;
import io.willow.filesystem.local.LocalInputFile;
import io.willow.format.FileOptions;
import io.willow.format.InferredSchema;
import io.willow.format.SampledFormat;
import io.willow.format.SelfDescribingFormat;
import io.willow.format.TableFile;
import io.willow.format.table.FileCatalog;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The files beneath a path and their inferred schema, for tests and benchmarks of the codecs. */
public record TableListing(InferredSchema inferred, List<TableFile> files) {
  public static TableListing of(FileCatalog catalog, Path path, Map<String, String> options)
      throws IOException {
    List<DataFile> files = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(path)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        files.add(LocalInputFile.describe(file));
      }
    }
    InferredSchema inferred =
        catalog.inferSchema(files, true, FileOptions.parseAttachOptions(options));
    FileFormat format =
        inferred.options().getFileFormat() instanceof SelfDescribingFormat described
            ? described.createScanFormat(inferred.options(), inferred.schema(), inferred.schema())
            : FileFormat.PARQUET;
    return new TableListing(
        inferred,
        files.stream()
            .map(file -> new TableFile(file, format, Map.of(), inferred.rowCount() / files.size()))
            .toList());
  }

  public Schema schema() {
    return inferred.schema();
  }

  /** Returns the splits of a scan of all columns. */
  public List<ScanSplit> planSplits(FileCatalog catalog, long targetBytes) {
    if (!(inferred.options().getFileFormat() instanceof SampledFormat format)) {
      return catalog.planSplits(files, schema(), _ -> true, targetBytes);
    }
    SampledFormat.Splitter splitter =
        format.createSplitter(inferred.options(), schema(), schema(), 0);
    return files.stream()
        .flatMap(file -> splitter.splitFile(file.file(), Map.of()).stream())
        .toList();
  }
}

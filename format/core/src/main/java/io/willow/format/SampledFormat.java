package io.willow.format;

import io.willow.columnar.Schema;
import io.willow.filesystem.FileOpener;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.ScanSplit;
import java.util.List;
import java.util.Map;

/** A format whose columns are declared, or inferred from a sample of its records. */
public non-sealed interface SampledFormat extends Format {
  /** Infers columns on a coordinator, and caches them by the files' versions. Thread-safe. */
  interface Sampler {
    /** {@code hasAllFiles} tells whether the table has no other files. */
    InferredSchema sampleTable(List<DataFile> files, boolean hasAllFiles, FileOptions options);

    InferredSchema sampleFile(DataFile file, FileOptions options);

    /** Returns {@code options} with the dialect that {@code files} prove. */
    FileOptions addProvenOptions(List<DataFile> files, FileOptions options);
  }

  /** Divides the files of one scan into splits, without reading them. */
  @FunctionalInterface
  interface Splitter {
    List<ScanSplit> splitFile(DataFile file, Map<String, String> partitionValues);
  }

  Sampler createSampler(FileOpener opener);

  /** {@code recordFields} are the table's columns in the order of a record's fields. */
  Splitter createSplitter(
      FileOptions options, Schema recordFields, Schema scanned, double rowsPerByte);
}

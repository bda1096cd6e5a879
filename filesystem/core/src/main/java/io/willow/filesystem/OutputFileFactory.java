package io.willow.filesystem;

import java.io.IOException;
import java.util.Map;

/** Creates the files of one task attempt. Creation order is row order. */
@FunctionalInterface
public interface OutputFileFactory {
  /**
   * May block.
   *
   * @param partitionValues as in {@link io.willow.plan.file.ScanSplit}; empty if not partitioned
   */
  OutputFile create(Map<String, String> partitionValues) throws IOException;
}

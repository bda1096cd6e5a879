package io.willow.format.text;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.willow.columnar.WillowException;
import io.willow.filesystem.FileOpener;
import io.willow.format.FileOptions;
import io.willow.format.InferredSchema;
import io.willow.format.SampledFormat;
import io.willow.plan.file.DataFile;
import java.util.List;

/** Caches the results of {@link TextSampler}. */
final class CachingSampler implements SampledFormat.Sampler {
  /** The approximate heap of one file or column in a cached schema. */
  private static final int SCHEMA_ENTRY_BYTES = 512;

  /** A {@link DataFile} includes its version, so a changed file gives another key. */
  private record SampleKey(
      List<DataFile> files, boolean hasAllFiles, FileOptions options, long sampleChars) {}

  private final FileOpener opener;
  private final CsvTableDialect csvDialect;
  private final Cache<SampleKey, InferredSchema> schemas =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32 / SCHEMA_ENTRY_BYTES)
          .weigher(
              (SampleKey key, InferredSchema inferred) ->
                  key.files.size()
                      + inferred.schema().size()
                      + (int)
                          (InferredSchema.estimateHeapBytes(inferred.schema().fields())
                              / SCHEMA_ENTRY_BYTES))
          .build();

  CachingSampler(FileOpener opener) {
    this.opener = opener;
    csvDialect = new CsvTableDialect(opener);
  }

  /** Samples {@code files} in order, and again if a later one decides an earlier one's dialect. */
  @Override
  public InferredSchema sampleTable(
      List<DataFile> files, boolean hasAllFiles, FileOptions options) {
    long sampleChars = TextSampler.getDefaultSampleChars(options);
    try {
      return getSchema(new SampleKey(files, hasAllFiles, options, sampleChars));
    } catch (WillowException e) {
      if (!CsvTableDialect.isAmbiguity(e)) {
        throw e;
      }
      return getSchema(
          new SampleKey(files, hasAllFiles, addProvenOptions(files, options), sampleChars));
    }
  }

  @Override
  public InferredSchema sampleFile(DataFile file, FileOptions options) {
    return getSchema(new SampleKey(List.of(file), false, options.without("sample"), 0));
  }

  @Override
  public FileOptions addProvenOptions(List<DataFile> files, FileOptions options) {
    return csvDialect.addProvenOptions(files, options);
  }

  private InferredSchema getSchema(SampleKey key) {
    InferredSchema inferred = schemas.getIfPresent(key);
    if (inferred == null) {
      inferred =
          TextSampler.inferSchema(opener, key.files, key.hasAllFiles, key.options, key.sampleChars);
      schemas.put(key, inferred);
    }
    return inferred;
  }
}

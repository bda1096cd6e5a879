package io.willow.format;

import io.willow.columnar.Schema;
import java.util.List;

/**
 * What a sample of a table's files shows.
 *
 * @param options the given options, and those that the sample has decided
 * @param rowCount the estimated rows of the sampled files
 * @param warnings describe the columns that may be meant as another type
 */
public record InferredSchema(
    Schema schema, FileOptions options, long rowCount, List<String> warnings) {}

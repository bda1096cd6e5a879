package io.willow.spi;

import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The arguments of {@code rewrite_data_files} that select its files.
 *
 * @param scan accepts at least the rows of the argument {@code where}
 * @param hasResidualFilter whether {@code scan} lacks a part of {@code where}, such as a subquery
 * @param matchingFiles runs a query for the locations of the files with a row of {@code where}. It
 *     is called only if there is such an argument
 * @param options the entries of the argument {@code options}
 */
public record CompactionRequest(
    ScanRequest scan,
    boolean hasResidualFilter,
    Supplier<Set<String>> matchingFiles,
    Map<String, String> options) {}

package io.willow.spi;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the ordering of jobs needs to know about a name in an external catalog.
 *
 * @param managedLocation the directory that a managed table of this name has, or would get
 * @param partitionLocationFinder asks the catalog for the locations of the partitions in a scope
 *     that are not in their default directories
 * @param lacksDatabase whether the name needs a CREATE DATABASE first
 */
public record ExternalEntry(
    @Nullable ExternalView view,
    List<String> locations,
    @Nullable String managedLocation,
    Function<RowScope, List<String>> partitionLocationFinder,
    boolean lacksDatabase) {}

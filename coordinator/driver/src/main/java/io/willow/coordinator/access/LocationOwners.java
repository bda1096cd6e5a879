package io.willow.coordinator.access;

import io.willow.columnar.WillowException;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.catalog.ExternalTableLocations.Overlaps;
import io.willow.coordinator.dependency.LocationOwner;
import io.willow.coordinator.state.TableLocations;
import io.willow.spi.JobContext;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.sql.access.Securable;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the tables and databases of all catalogs whose files a location reaches. */
public record LocationOwners(CatalogManager catalogs, TableLocations tables) {
  /** {@code location} is resolved, and may be a pattern. */
  Overlaps findOverlaps(String location) {
    List<LocationOwner> own = tables.listOverlappingTables(location, this::loadOwners);
    Overlaps external = catalogs.getExternalLocations().findOverlaps(location, tables);
    return new Overlaps(
        Stream.concat(own.stream(), external.owners().stream()).toList(), external.refusals());
  }

  /** See {@link io.willow.spi.CommitLog#listExternalDirectories}. */
  public Function<String, Set<String>> createDirectoryFinder(String table) {
    return location -> {
      catalogs.getExternalLocations().expireListing();
      return catalogs.getExternalLocations().findOverlaps(location, tables).owners().stream()
          .filter(owner -> owner.securable().kind() == Securable.Kind.TABLE)
          .filter(owner -> !owner.securable().name().equals(table))
          // Iceberg tables with this very location are told apart by their metadata files.
          .filter(owner -> owner.fileSetId().isEmpty() || !owner.location().equals(location))
          .map(LocationOwner::location)
          .collect(Collectors.toSet());
    };
  }

  /** Two Iceberg tables have different files even if they have one location. */
  private List<LocationOwner> loadOwners(String table, TableRecord record) {
    return Stream.concat(listLocations(record).stream(), streamUnrecordedLocations(table, record))
        .distinct()
        .map(
            location ->
                new LocationOwner(
                    Securable.ofTable(table), location, record.isDirectory() ? "" : table))
        .toList();
  }

  /** Returns the resolved locations in {@code record}. */
  List<String> listLocations(TableRecord record) {
    return Stream.concat(
            catalogs.getFileConnector().listLocations(record).stream(),
            TableRecord.listDirectories(record.properties()).stream())
        .distinct()
        .map(location -> LocationAuthorizer.resolveLocation(catalogs, location))
        .toList();
  }

  private Stream<String> streamUnrecordedLocations(String table, TableRecord record) {
    if (record.isDirectory() || record.properties().containsKey(TableRecord.HAS_ALL_DIRECTORIES)) {
      return Stream.of();
    }
    try {
      return catalogs
                  .getConnector(record.connector())
                  .loadTable(table, record, new JobContext("", Instant.now()))
              instanceof TableSnapshot snapshot
          ? snapshot.listDirectories().stream()
              .map(location -> LocationAuthorizer.resolveLocation(catalogs, location))
          : Stream.of();
    } catch (WillowException unreadable) {
      // The metadata file is missing or outside the allowed paths, so only the record is left.
      return Stream.of();
    }
  }
}

package io.willow.coordinator.access;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.catalog.ExternalTableLocations.Failure;
import io.willow.coordinator.catalog.ExternalTableLocations.Overlaps;
import io.willow.coordinator.dependency.LocationOwner;
import io.willow.coordinator.state.TableLocations;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.JobContext;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.sql.access.Securable;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the tables and databases of all catalogs whose files a location reaches. */
public record LocationOwners(CatalogManager catalogs, TableLocations tables) {
  /** {@code location} is resolved, and may be a pattern. */
  Overlaps findOverlaps(String location) {
    List<LocationOwner> own = tables.listOverlappingTables(location, this::loadOwners);
    Overlaps external = catalogs.getExternalLocations().findOverlaps(location, tables);
    return new Overlaps(
        Stream.concat(own.stream(), external.owners().stream()).toList(),
        external.refusals(),
        external.failures());
  }

  /** See {@link io.willow.spi.CommitLog#listExternalDirectories}. */
  public Function<String, Set<String>> createDirectoryFinder(String table) {
    return location -> {
      catalogs.getExternalLocations().expireListing();
      Overlaps overlaps = catalogs.getExternalLocations().findOverlaps(location, tables);
      overlaps.failures().forEach(failure -> checkMetastoreFailure(table, failure));
      // A second catalog of the same metastore has the table under another name.
      Set<String> ownFileSetIds =
          overlaps.owners().stream()
              .filter(owner -> owner.securable().name().equals(table))
              .map(LocationOwner::fileSetId)
              .collect(Collectors.toSet());
      List<LocationOwner> others =
          overlaps.owners().stream()
              .filter(owner -> owner.securable().kind() == Securable.Kind.TABLE)
              .filter(owner -> !owner.securable().name().equals(table))
              .toList();
      // In data and metadata, the metadata files tell such a table's files from this one's.
      Predicate<LocationOwner> sharesLocation =
          owner -> !owner.fileSetId().isEmpty() && owner.location().equals(location);
      Stream<String> owned =
          others.stream().filter(sharesLocation.negate()).map(LocationOwner::location);
      // This location may also be its data path, or contain that of a table that failed to load.
      Stream<String> unverified =
          overlaps.failures().isEmpty()
                  && overlaps.refusals().isEmpty()
                  && others.stream()
                      .filter(sharesLocation)
                      .map(LocationOwner::fileSetId)
                      .allMatch(ownFileSetIds::contains)
              ? Stream.of()
              : listEntries(location).stream()
                  .filter(entry -> !entry.getName().matches("data|metadata"))
                  .map(entry -> catalogs.getStorage().resolveLocation(entry.location()));
      return Stream.concat(owned, unverified).collect(Collectors.toSet());
    };
  }

  /** Nothing in a directory shows that it is a metastore's table, so its files resemble orphans. */
  private void checkMetastoreFailure(String table, Failure failure) {
    String name = failure.object().name();
    if (!failure.isIndexed()
        && catalogs.findCatalog(
                failure.object().kind() == Securable.Kind.CATALOG ? name + "." : name)
            instanceof ExternalCatalog catalog
        && catalog.storesDatabases()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The directory of table %s may have files of %s, whose locations cannot be loaded: %s"
              .formatted(table, name, failure.error().getMessage()),
          failure.error());
    }
  }

  /** Returns the entries of the resolved {@code directory}, or none if it does not exist. */
  List<FileEntry> listEntries(String directory) {
    FileStore store = catalogs.getStorage();
    return ConcurrentIo.callUnchecked(
        () ->
            store.findEntry(directory) instanceof FileEntry entry && entry.isDirectory()
                ? store.listDirectory(directory).toList()
                : List.<FileEntry>of());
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

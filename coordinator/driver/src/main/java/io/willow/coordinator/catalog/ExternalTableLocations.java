package io.willow.coordinator.catalog;

import io.willow.coordinator.dependency.LocationOwner;
import io.willow.coordinator.state.TableLocations;
import io.willow.spi.ExternalCatalog;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.access.Securable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the tables and databases of external catalogs whose files a path reaches. Each catalog has
 * its own {@link CatalogLocations}. A lookup waits for all, since any may own the path.
 * Thread-safe.
 */
public final class ExternalTableLocations {
  /**
   * @param refusals the errors for the listed tables and databases whose files may be anywhere,
   *     because their catalog refuses to describe them
   * @param failures the objects that could not be loaded; {@code owners} has their former locations
   */
  public record Overlaps(
      List<LocationOwner> owners, Map<Securable, String> refusals, List<Failure> failures) {}

  /**
   * An I/O error in the latest load or listing of {@code object}.
   *
   * @param isIndexed whether an earlier one has succeeded
   * @param isChanged whether a job has created or changed the object since it was last loaded
   */
  public record Failure(
      Securable object, UncheckedIOException error, boolean isIndexed, boolean isChanged) {}

  private final CatalogManager catalogs;
  private final Map<String, CatalogLocations> indexesByCatalog = new ConcurrentHashMap<>();

  ExternalTableLocations(CatalogManager catalogs) {
    this.catalogs = catalogs;
  }

  /** {@code changes} knows what jobs have changed. */
  public Overlaps findOverlaps(String location, TableLocations changes) {
    List<LocationOwner> owners = new ArrayList<>();
    Map<Securable, String> refusals = new LinkedHashMap<>();
    List<Failure> failures = new ArrayList<>();
    if (!catalogs.listCatalogs().isEmpty()) {
      distributeChanges(changes);
    }
    for (ExternalCatalog catalog : catalogs.listCatalogs()) {
      Overlaps overlaps = getIndex(catalog).findOverlaps(location);
      owners.addAll(overlaps.owners());
      refusals.putAll(overlaps.refusals());
      failures.addAll(overlaps.failures());
    }
    return new Overlaps(owners, refusals, failures);
  }

  /** The lock keeps a lookup from passing the changes that another has taken. */
  private synchronized void distributeChanges(TableLocations changes) {
    if (!(changes.takeExternalChanges() instanceof Map<String, List<String>> changed)) {
      catalogs.listCatalogs().forEach(catalog -> getIndex(catalog).addUnknownChanges());
      return;
    }
    changed.forEach(
        (key, locations) -> {
          if (CatalogLocations.findCatalog(catalogs, key) instanceof ExternalCatalog catalog) {
            getIndex(catalog).addChange(key, locations);
          }
        });
  }

  private CatalogLocations getIndex(ExternalCatalog catalog) {
    return indexesByCatalog.computeIfAbsent(
        catalog.getName(), _ -> new CatalogLocations(catalogs, catalog));
  }

  /** Makes the next lookup repeat what has failed, and find the new tables of other engines. */
  public void expireListing() {
    indexesByCatalog.values().forEach(CatalogLocations::expireListing);
  }

  /** Makes the next lookup load {@code owners} again, which other engines may have dropped. */
  public void expireOwners(Collection<Securable> owners) {
    for (Securable owner : owners) {
      String key =
          owner.kind() == Securable.Kind.TABLE
              ? owner.name()
              : DatabaseTargets.formatCreateTarget(owner.name());
      if (CatalogLocations.findCatalog(catalogs, key) instanceof ExternalCatalog catalog) {
        getIndex(catalog).expireEntry(key);
      }
    }
  }
}

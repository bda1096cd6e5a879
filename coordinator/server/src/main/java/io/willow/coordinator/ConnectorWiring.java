package io.willow.coordinator;

import io.willow.connector.directory.DirectoryConnectorFactory;
import io.willow.connector.hive.HiveConnectorFactory;
import io.willow.connector.iceberg.IcebergConnectorFactory;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.SplitPlanner;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** The only class that names connector implementations. */
public final class ConnectorWiring {
  private ConnectorWiring() {}

  /** See {@link CatalogManager} for {@code loggedCatalogNames}. */
  public static CatalogManager createCatalogManager(
      ExternalStorage storage,
      FileCatalog files,
      Map<String, String> settings,
      Supplier<Set<String>> loggedCatalogNames,
      LongPredicate isRestoredJob) {
    SplitPlanner splitPlanner = new SplitPlanner(files);
    return new CatalogManager(
        storage,
        splitPlanner,
        List.of(
            new DirectoryConnectorFactory(storage, files),
            new IcebergConnectorFactory(storage, splitPlanner),
            new HiveConnectorFactory(storage, files)),
        settings,
        loggedCatalogNames,
        isRestoredJob);
  }
}

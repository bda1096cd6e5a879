package io.willow.connector.iceberg;

import io.willow.filesystem.FileStore;
import io.willow.format.table.SplitPlanner;
import io.willow.spi.Connector;
import io.willow.spi.ConnectorFactory;
import io.willow.spi.ExternalCatalog;
import java.util.Map;

/** Registers the {@link IcebergConnector}, which serves the catalogs with an HTTP URL. */
public record IcebergConnectorFactory(FileStore store, SplitPlanner splitPlanner)
    implements ConnectorFactory {
  @Override
  public String getName() {
    return IcebergConnector.NAME;
  }

  @Override
  public boolean acceptsCatalogUri(String uri) {
    return uri.matches("(?i)https?://.*");
  }

  @Override
  public Connector createConnector(
      Map<String, Map<String, String>> catalogs, Map<String, Connector> earlierConnectors) {
    if (catalogs.containsKey(ExternalCatalog.DEFAULT_NAME)) {
      throw new IllegalArgumentException(
          "Only a Hive Metastore can be the catalog "
              + ExternalCatalog.DEFAULT_NAME
              + ". Give the REST catalog another name");
    }
    return new IcebergConnector(store, splitPlanner, catalogs);
  }
}

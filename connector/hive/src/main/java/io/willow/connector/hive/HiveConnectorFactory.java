package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import io.willow.filesystem.FileStore;
import io.willow.format.table.FileCatalog;
import io.willow.spi.Connector;
import io.willow.spi.ConnectorFactory;
import io.willow.spi.FileConnector;
import java.util.Map;
import java.util.TreeMap;

/**
 * Registers the catalogs with a Thrift URI. It must follow the directory and Iceberg connectors.
 */
public record HiveConnectorFactory(FileStore store, FileCatalog files) implements ConnectorFactory {
  @Override
  public String getName() {
    return HiveConnector.NAME;
  }

  @Override
  public boolean acceptsCatalogUri(String uri) {
    return uri.startsWith("thrift://");
  }

  @Override
  public Connector createConnector(
      Map<String, Map<String, String>> catalogs, Map<String, Connector> earlierConnectors) {
    Map<String, HiveCatalog> metastores = new TreeMap<>();
    catalogs.forEach(
        (name, settings) ->
            metastores.put(
                name,
                new HiveCatalog(
                    new Metastore(name, new MetastoreClient(name, settings), store),
                    files,
                    (FileConnector) requireNonNull(earlierConnectors.get(FileConnector.NAME)),
                    requireNonNull(earlierConnectors.get(IcebergEntry.FORMAT)))));
    return new HiveConnector(metastores);
  }
}

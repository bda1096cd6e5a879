package io.willow.connector.directory;

import io.willow.filesystem.FileStore;
import io.willow.format.table.FileCatalog;
import io.willow.spi.Connector;
import io.willow.spi.ConnectorFactory;
import io.willow.spi.FileConnector;
import java.util.Map;

/** Registers the {@link DirectoryConnector}. */
public record DirectoryConnectorFactory(FileStore store, FileCatalog files)
    implements ConnectorFactory {
  @Override
  public String getName() {
    return FileConnector.NAME;
  }

  @Override
  public Connector createConnector(
      Map<String, Map<String, String>> catalogs, Map<String, Connector> earlierConnectors) {
    return new DirectoryConnector(store, files);
  }
}

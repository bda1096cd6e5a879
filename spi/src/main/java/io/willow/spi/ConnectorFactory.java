package io.willow.spi;

import java.util.Map;

/** Creates a connector when a coordinator starts. Only start-up wiring names implementations. */
public interface ConnectorFactory {
  /** Returns the name under which table records and commit intents refer to the connector. */
  String getName();

  /** Returns whether the connector serves an external catalog at {@code uri}. */
  default boolean acceptsCatalogUri(String uri) {
    return false;
  }

  /**
   * Must not block on the network. Throws {@link IllegalArgumentException} for an invalid setting.
   *
   * @param catalogs the settings {@code catalog.NAME.KEY} of the accepted catalogs, by NAME and KEY
   * @param earlierConnectors those of the factories that precede this one, by name
   */
  Connector createConnector(
      Map<String, Map<String, String>> catalogs, Map<String, Connector> earlierConnectors);
}

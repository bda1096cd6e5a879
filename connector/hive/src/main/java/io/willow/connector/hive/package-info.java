/** The tables and views of a Hive Metastore. Their files belong to the other connectors. */
package io.willow.connector.hive;

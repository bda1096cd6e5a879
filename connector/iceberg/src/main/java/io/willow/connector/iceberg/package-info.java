/**
 * Apache Iceberg tables in a REST catalog or in Willow's own. Iceberg's library handles metadata on
 * the coordinators; workers read and write the data with Willow's Parquet codec.
 */
package io.willow.connector.iceberg;

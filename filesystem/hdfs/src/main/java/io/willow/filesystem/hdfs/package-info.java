/** Registers {@code hdfs://} locations, and loads Hadoop's client at their first use. */
package io.willow.filesystem.hdfs;

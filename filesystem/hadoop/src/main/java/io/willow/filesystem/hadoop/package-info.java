/** HDFS through Hadoop's client. It runs in a class loader of its own. */
package io.willow.filesystem.hadoop;

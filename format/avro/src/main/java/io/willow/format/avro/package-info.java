/**
 * Avro container files. The Avro library parses and builds schemas. Values are decoded here,
 * because its readers keep each block and each record on the heap.
 */
package io.willow.format.avro;

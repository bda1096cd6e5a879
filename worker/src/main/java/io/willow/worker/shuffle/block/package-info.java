/**
 * The encoded form of shuffled rows: checksummed columnar blocks, and the dictionaries and symbol
 * tables that they refer to.
 */
package io.willow.worker.shuffle.block;

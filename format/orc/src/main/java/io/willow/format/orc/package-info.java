/**
 * Apache ORC, in layers: {@code stream} (chunks and run-length encodings), {@code metadata} (the
 * protobuf messages), {@code read} and {@code write}. Native memory has no bounds checks, so
 * decoders overread by no more than the 64 bytes that the pool allows.
 */
package io.willow.format.orc;

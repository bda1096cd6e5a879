/** Hashing, encoding and encryption functions. */
package io.willow.exec.function.encoding;

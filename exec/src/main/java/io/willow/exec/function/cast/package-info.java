/** Casts between types. */
package io.willow.exec.function.cast;

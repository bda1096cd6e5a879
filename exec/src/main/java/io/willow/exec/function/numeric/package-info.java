/** Arithmetic and mathematical functions. */
package io.willow.exec.function.numeric;

/** String functions. */
package io.willow.exec.function.string;

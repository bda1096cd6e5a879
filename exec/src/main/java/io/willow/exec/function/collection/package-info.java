/** Array, map and sketch functions. */
package io.willow.exec.function.collection;

/** Operators that hold no state between batches, and so need no reservation. */
package io.willow.exec.stream;

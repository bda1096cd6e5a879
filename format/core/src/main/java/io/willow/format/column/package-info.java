/**
 * What the readers of columnar formats share: batches with late decoding of the columns that no
 * filter needs, and the fallback to one column at a time when memory is refused.
 */
package io.willow.format.column;

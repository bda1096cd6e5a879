/** Hash aggregation. */
package io.willow.exec.aggregate;

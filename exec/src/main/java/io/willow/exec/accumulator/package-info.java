/** Aggregate functions whose results do not depend on the order of their rows. */
package io.willow.exec.accumulator;

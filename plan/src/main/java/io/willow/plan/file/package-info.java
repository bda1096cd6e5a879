/** Descriptions of the files that a plan reads and writes. */
package io.willow.plan.file;

/**
 * CSV, JSON and other text files. Coordinators infer a schema with {@link
 * io.willow.format.text.TextSampler}, and tasks read with {@link
 * io.willow.format.text.TextScanner}. {@link io.willow.format.FileOptions} describes the two
 * dialects.
 */
package io.willow.format.text;

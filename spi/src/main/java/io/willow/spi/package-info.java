/**
 * The interface between planning and the kinds of table. Connectors run on coordinators, off the
 * event loop; their methods may block, and report I/O errors as {@link
 * java.io.UncheckedIOException}, which is retried. Workers see only splits and a {@link
 * io.willow.plan.file.TableTarget}.
 */
package io.willow.spi;

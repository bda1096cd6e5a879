/**
 * What nodes say to each other, and how.
 *
 * <ul>
 *   <li>{@code codec} encodes any record or sealed interface.
 *   <li>{@code transport} provides authenticated connections with timeouts and optional TLS.
 *   <li>{@code control} has the one-way messages between coordinators and workers.
 *   <li>{@code data} has the requests that a worker serves on its own port.
 * </ul>
 */
package io.willow.rpc;

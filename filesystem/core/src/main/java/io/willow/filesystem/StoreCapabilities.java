package io.willow.filesystem;

/**
 * What callers need to know about a file system without connecting to it.
 *
 * @param isRemote each operation is a network request, which may take effect after its timeout.
 *     Opening a file sends none, and reads may be concurrent
 * @param hasSymbolicLinks a location is a path of this host, and may contain links
 * @param hasBlockHosts the blocks of its files may be on the workers' hosts
 * @param maxNameBytes the limit of one path segment in UTF-8
 * @param maxPathBytes the limit of a location after its authority, in UTF-8
 */
public record StoreCapabilities(
    boolean isRemote,
    boolean hasSymbolicLinks,
    boolean hasBlockHosts,
    int maxNameBytes,
    int maxPathBytes) {}

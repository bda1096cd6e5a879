package io.willow.filesystem;

import java.util.Set;

/**
 * The hosts that store a block of a file.
 *
 * @param end the position after the block's last byte
 * @param hosts each under its address and its names, in lower case
 */
public record BlockHosts(long end, Set<String> hosts) {}

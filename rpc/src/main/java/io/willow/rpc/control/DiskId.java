package io.willow.rpc.control;

/**
 * Identifies a disk among those of one host, whose workers each have a directory on it.
 *
 * @param device the number of its file system, or -1 if the disk has not worked yet
 * @param path the parent of the workers' directories
 */
public record DiskId(long device, String path) {}

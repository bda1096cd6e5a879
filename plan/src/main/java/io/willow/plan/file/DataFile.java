package io.willow.plan.file;

/**
 * One version of a file. A scan fails with {@code FILE_CHANGED} rather than read another version.
 *
 * @param location an absolute local path, {@code s3://bucket/key}, or a name in the block store
 * @param version the modification time or the ETag; empty for a file that cannot change
 */
public record DataFile(String location, long length, String version) {}

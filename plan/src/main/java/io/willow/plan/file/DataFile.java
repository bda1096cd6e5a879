package io.willow.plan.file;

/**
 * One version of a file. A scan fails with {@code FILE_CHANGED} rather than read another version.
 *
 * @param location an absolute local path, a URI such as {@code s3://bucket/key}, or a name in the
 *     block store
 * @param version defined by the file system, such as the modification time; empty for a file that
 *     cannot change
 */
public record DataFile(String location, long length, String version) {}

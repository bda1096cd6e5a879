/** The file system of {@code s3://} locations. */
package io.willow.filesystem.s3;

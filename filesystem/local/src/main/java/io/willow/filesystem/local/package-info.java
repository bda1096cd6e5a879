/** The file system of absolute paths. */
package io.willow.filesystem.local;

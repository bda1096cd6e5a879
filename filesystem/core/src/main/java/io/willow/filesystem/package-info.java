/**
 * Users' files behind {@link io.willow.filesystem.ExternalStorage}, the interfaces that a file
 * system implements, and those through which codecs read and write any file.
 */
package io.willow.filesystem;

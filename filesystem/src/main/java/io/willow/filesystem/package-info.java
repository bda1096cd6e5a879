/**
 * Users' files on local disks and S3, behind {@link io.willow.filesystem.ExternalStorage}, and the
 * interfaces through which codecs read and write any file.
 */
package io.willow.filesystem;

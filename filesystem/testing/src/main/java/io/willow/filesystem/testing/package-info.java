/** The tests that every file system must pass. */
package io.willow.filesystem.testing;

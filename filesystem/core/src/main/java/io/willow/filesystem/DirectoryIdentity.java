package io.willow.filesystem;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;

/**
 * Tells a copy of a directory, such as a restored backup, from the original. A file in it contains
 * its own inode number and creation time, which only a snapshot of the whole volume preserves.
 */
public final class DirectoryIdentity {
  private static final System.Logger LOGGER = System.getLogger(DirectoryIdentity.class.getName());

  private final Path file;

  public DirectoryIdentity(Path directory) {
    file = directory.resolve("identity");
  }

  /** Returns whether the directory may have been copied since {@link #markOriginal}. */
  public boolean isCopy() {
    try {
      return !Files.readString(file, ISO_8859_1).equals(describeInode(file));
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "Cannot read " + file + ": " + e);
      return true;
    }
  }

  public void markCopy() throws IOException {
    Files.write(file, new byte[0]);
  }

  /** Does not throw, since a node with a full disk must still start. */
  public void markOriginal() {
    Path temporaryFile = Path.of(file + ".new");
    try {
      if (isCopy()) {
        Files.delete(file);
      }
      Files.deleteIfExists(temporaryFile);
      FileTime modifiedTime = Files.getLastModifiedTime(Files.createFile(temporaryFile));
      Files.writeString(temporaryFile, describeInode(temporaryFile), StandardOpenOption.SYNC);
      // Where the file system has no creation time, the JDK returns the modification time.
      Files.setLastModifiedTime(temporaryFile, modifiedTime);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "Cannot write " + file + ": " + e);
    }
  }

  private static String describeInode(Path path) throws IOException {
    return Files.getAttribute(path, "unix:ino") + " " + Files.getAttribute(path, "creationTime");
  }
}

package io.willow.filesystem.local;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.OutputFile;
import io.willow.filesystem.StoreContext;
import io.willow.plan.file.DataFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The local files beneath a set of allowed paths. Symbolic links cannot lead out of them. */
final class LocalFileStore implements FileStore {
  private static final int MAX_CREATE_ATTEMPTS = 5;

  private final List<Path> allowedPaths;

  private final ProtectedPaths protectedPaths;
  private final OutputSpace outputSpace;

  LocalFileStore(List<Path> allowedPaths, ProtectedPaths protectedPaths, OutputSpace outputSpace) {
    this.outputSpace = outputSpace;
    this.protectedPaths = protectedPaths;
    this.allowedPaths = List.copyOf(allowedPaths);
  }

  @Override
  public InputFile open(DataFile file) throws IOException {
    return new LocalInputFile(resolveAllowed(Path.of(file.location())), file);
  }

  @Override
  public String normalizeLocation(String location) {
    return requireAbsolute(Path.of(location)).normalize().toString();
  }

  /** Each node has its own working directory, so a relative path would name several files. */
  private static Path requireAbsolute(Path path) {
    if (!path.isAbsolute()) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT, FileStores.describeInvalidLocation(path.toString()));
    }
    return path;
  }

  @Override
  public String resolveLocation(String location) {
    try {
      return resolveLinks(Path.of(location)).toString();
    } catch (IOException | InvalidPathException _) {
      return location; // The job that uses the location reports the error.
    }
  }

  @Override
  public @Nullable FileEntry findEntry(String location) throws IOException {
    checkAllowed(location);
    return readEntry(Path.of(normalizeLocation(location)));
  }

  /** An unreadable entry with such a name does not fail a listing. */
  static boolean isHidden(String name) {
    return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
  }

  private static @Nullable FileEntry readEntry(Path path) throws IOException {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      if (attributes.isDirectory()) {
        return FileEntry.ofDirectory(path.toString());
      }
      return attributes.isRegularFile()
          ? new FileEntry(
              path.toString(),
              false,
              attributes.size(),
              LocalInputFile.getVersion(attributes),
              attributes.lastModifiedTime().toMillis())
          : null;
    } catch (NoSuchFileException e) {
      if (Files.isSymbolicLink(path) && !isHidden(String.valueOf(path.getFileName()))) {
        throw new WillowException(
            ErrorCode.FILE_NOT_FOUND, "Symbolic link " + path + " has no target", e);
      }
      return null;
    } catch (AccessDeniedException e) {
      throw newPermissionError("list", e);
    }
  }

  @Override
  public Stream<FileEntry> listDirectory(String directory) throws IOException {
    checkAllowed(directory);
    Path path = Path.of(normalizeLocation(directory));
    try {
      return SortedNames.listNames(path)
          .flatMap(
              name ->
                  ConcurrentIo.callUnchecked(
                      () -> Stream.ofNullable(readEntry(path.resolve(name)))));
    } catch (NoSuchFileException | NotDirectoryException _) {
      return Stream.empty();
    } catch (AccessDeniedException e) {
      throw newPermissionError("list", e);
    }
  }

  @Override
  public OutputFile createFile(String location) throws IOException {
    Path path = resolveAllowed(Path.of(location));
    return outputSpace.createFile(
        path, () -> createInParent(path, () -> new LocalOutputFile(path)));
  }

  @Override
  public boolean writeIfAbsent(String location, byte[] content) throws IOException {
    Path path = resolveAllowed(Path.of(location));
    Path temporaryPath = path.resolveSibling("." + UUID.randomUUID());
    try {
      writeFile(temporaryPath.toString(), new ByteArrayInputStream(content));
      // Unlike a rename, a link fails if its name exists.
      Files.createLink(path, temporaryPath);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } finally {
      Files.deleteIfExists(temporaryPath);
      LocalOutputFile.syncDirectory(requireNonNull(path.getParent()));
    }
  }

  @Override
  public boolean moveFile(String source, String target) throws IOException {
    Path sourcePath = resolveAllowed(Path.of(source));
    Path targetPath = resolveAllowed(Path.of(target));
    // Files.exists would take an I/O error for a missing source.
    return !Files.notExists(sourcePath)
        && createInParent(
            targetPath,
            () -> {
              try {
                Files.move(sourcePath, targetPath, StandardCopyOption.ATOMIC_MOVE);
                return true;
              } catch (NoSuchFileException e) {
                if (!Files.notExists(sourcePath)) {
                  throw e;
                }
                return false;
              }
            });
  }

  /** Repeats {@code creation} if another process removes the parent while it is empty. */
  private static <T> T createInParent(Path path, ConcurrentIo.Call<T> creation) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        createDirectories(requireNonNull(path.getParent()));
        return creation.call();
      } catch (NoSuchFileException e) {
        if (attempt == MAX_CREATE_ATTEMPTS) {
          throw e;
        }
      } catch (AccessDeniedException e) {
        throw newPermissionError("write", e);
      }
    }
  }

  /** Like {@link Files#createDirectories}, but durable. */
  private static void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      LocalOutputFile.syncDirectory(parent);
    }
  }

  @Override
  public void deleteFile(String location) throws IOException {
    Files.deleteIfExists(checkDeletable(location));
  }

  /**
   * Deleting a symbolic link does not touch its target, which may lie outside the allowed paths.
   */
  private Path checkDeletable(String location) throws IOException {
    Path path = Path.of(normalizeLocation(location));
    resolveAllowed(Files.isSymbolicLink(path) ? requireNonNull(path.getParent()) : path);
    return path;
  }

  @Override
  public void deleteDirectory(String directory) throws IOException {
    Path path = checkDeletable(directory);
    if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try {
      ConcurrentIo.forEach(
          SortedNames.listNames(path).map(path::resolve),
          child -> {
            if (Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS)) {
              deleteDirectory(child.toString());
            } else {
              deleteFile(child.toString());
            }
          });
    } catch (NoSuchFileException _) {
      // Another process has deleted the directory.
    }
    deleteEmptyDirectory(directory);
  }

  @Override
  public void deleteVersion(DataFile file) throws IOException {
    if (hasVersion(file)) {
      deleteFile(file.location());
    }
  }

  private boolean hasVersion(DataFile file) throws IOException {
    return readEntry(checkDeletable(file.location())) instanceof FileEntry entry
        && entry.toDataFile().equals(file);
  }

  @Override
  public boolean discardVersion(DataFile file, String trashDirectory) throws IOException {
    try {
      if (hasVersion(file)) {
        Files.move(
            checkDeletable(file.location()),
            resolveAllowed(Path.of(trashDirectory, UUID.randomUUID().toString())),
            StandardCopyOption.ATOMIC_MOVE);
      }
      return true;
    } catch (NoSuchFileException _) {
      return !hasVersion(file);
    }
  }

  @Override
  public void createDirectory(String directory) throws IOException {
    Path path = resolveAllowed(Path.of(directory));
    createInParent(path, () -> Files.createDirectories(path));
  }

  @Override
  public void deleteEmptyDirectory(String directory) throws IOException {
    checkAllowed(directory);
    try {
      if (Files.isDirectory(Path.of(directory), LinkOption.NOFOLLOW_LINKS)) {
        Files.deleteIfExists(Path.of(directory));
      }
    } catch (DirectoryNotEmptyException _) {
      // The directory is in use.
    }
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    try {
      LocalOutputFile.syncDirectory(resolveAllowed(Path.of(directory)));
    } catch (NoSuchFileException _) {
      // A deleted directory has no entries to sync.
    }
  }

  private static WillowException newPermissionError(String action, AccessDeniedException cause) {
    return new WillowException(
        ErrorCode.PERMISSION_DENIED, "No permission to " + action + " " + cause.getFile(), cause);
  }

  @Override
  public void checkAllowed(String location) throws IOException {
    resolveAllowed(Path.of(location));
  }

  private Path resolveAllowed(Path path) throws IOException {
    Path realPath = resolveLinks(requireAbsolute(path));
    for (Path allowedPath : allowedPaths) {
      if (realPath.startsWith(resolveLinks(allowedPath))) {
        protectedPaths.checkUnprotected(realPath);
        return realPath;
      }
    }
    throw StoreContext.newNotAllowedError(path.toString(), allowedPaths);
  }

  /** Like {@link Path#toRealPath}, for a path whose last components may not exist yet. */
  static Path resolveLinks(Path path) throws IOException {
    Path absolutePath = path.toAbsolutePath().normalize();
    Path parent = absolutePath.getParent();
    try {
      return absolutePath.toRealPath();
    } catch (FileSystemException e) {
      if (parent == null) {
        throw e;
      }
      return resolveLinks(parent).resolve(absolutePath.getFileName());
    }
  }
}

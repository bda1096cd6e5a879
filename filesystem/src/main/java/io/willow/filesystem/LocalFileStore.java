package io.willow.filesystem;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.DataFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The local files beneath a set of allowed paths. Symbolic links cannot lead out of them. */
final class LocalFileStore implements FileStore {
  private static final int MAX_DIRECTORY_DEPTH = 64;
  private static final String STAGED_PREFIX = ".willow-staged-";

  private final List<Path> allowedPaths;

  LocalFileStore(List<Path> allowedPaths) {
    this.allowedPaths = List.copyOf(allowedPaths);
  }

  @Override
  public InputFile open(DataFile file) throws IOException {
    return new LocalInputFile(resolveAllowed(Path.of(file.location())), file);
  }

  @Override
  public String normalizeLocation(String location) {
    return Path.of(location).toAbsolutePath().normalize().toString();
  }

  @Override
  public List<DataFile> listFiles(String location) throws IOException {
    Path root = Path.of(normalizeLocation(location));
    if (Files.notExists(resolveAllowed(root))) {
      throw new WillowException(ErrorCode.FILE_NOT_FOUND, "Path " + root + " does not exist");
    }
    List<DataFile> files = new ArrayList<>();
    SimpleFileVisitor<Path> visitor =
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            FileStore.rejectTransactionLog(String.valueOf(path.getFileName()), location);
            return isSkipped(path) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
              throws IOException {
            if (attributes.isSymbolicLink() && !isSkipped(path)) {
              throw new WillowException(
                  ErrorCode.FILE_NOT_FOUND, "Symbolic link " + path + " has no target");
            }
            if (attributes.isRegularFile() && !isSkipped(path)) {
              files.add(LocalInputFile.describe(path));
            }
            return files.size() > MAX_FILE_COUNT
                ? FileVisitResult.TERMINATE
                : FileVisitResult.CONTINUE;
          }

          private boolean isSkipped(Path path) {
            return !path.equals(root) && FileStore.isHidden(String.valueOf(path.getFileName()));
          }
        };
    try {
      Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), MAX_DIRECTORY_DEPTH, visitor);
    } catch (AccessDeniedException e) {
      throw new WillowException(
          ErrorCode.PERMISSION_DENIED, "No permission to list " + e.getFile(), e);
    } catch (FileSystemLoopException e) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT, "Symbolic link " + e.getFile() + " forms a cycle", e);
    }
    files.sort(Comparator.comparing(DataFile::location));
    return files;
  }

  @Override
  public StagedFile stageFile(String location, InputStream content, long length)
      throws IOException {
    Path path = resolveAllowed(Path.of(location));
    Path temporaryPath = path.resolveSibling(STAGED_PREFIX + UUID.randomUUID());
    try {
      Files.createDirectories(path.getParent());
      try (FileChannel channel =
          FileChannel.open(
              temporaryPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        long copiedBytes = content.transferTo(Channels.newOutputStream(channel));
        if (copiedBytes != length) {
          throw new EOFException(
              "Received %d bytes for %s, expected %d".formatted(copiedBytes, path, length));
        }
        channel.force(true);
      }
      return new TemporaryFile(temporaryPath, path);
    } catch (AccessDeniedException e) {
      throw new WillowException(ErrorCode.PERMISSION_DENIED, "No permission to write " + path, e);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(temporaryPath);
      throw e;
    }
  }

  private record TemporaryFile(Path path, Path finalPath) implements StagedFile {
    @Override
    public void publish() throws IOException {
      Files.move(path, finalPath, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void discard() throws IOException {
      Files.deleteIfExists(path);
    }
  }

  @Override
  public void deleteStagedFiles(String directory) throws IOException {
    Path path = resolveAllowed(Path.of(directory));
    if (Files.isDirectory(path)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(path, STAGED_PREFIX + "*")) {
        for (Path file : files) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  @Override
  public void deleteFile(String location) throws IOException {
    checkAllowed(location);
    Files.deleteIfExists(Path.of(location));
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    try (FileChannel channel = FileChannel.open(resolveAllowed(Path.of(directory)))) {
      channel.force(true);
    }
  }

  @Override
  public void checkAllowed(String location) throws IOException {
    resolveAllowed(Path.of(location));
  }

  private Path resolveAllowed(Path path) throws IOException {
    Path realPath = resolveLinks(path);
    for (Path allowedPath : allowedPaths) {
      if (realPath.startsWith(resolveLinks(allowedPath))) {
        return realPath;
      }
    }
    throw ExternalStorage.newNotAllowedError(path.toString(), allowedPaths);
  }

  /** Like {@link Path#toRealPath}, for a path whose last components may not exist yet. */
  private static Path resolveLinks(Path path) throws IOException {
    Path absolutePath = path.toAbsolutePath().normalize();
    Path parent = absolutePath.getParent();
    if (parent == null || Files.exists(absolutePath)) {
      return absolutePath.toRealPath();
    }
    return resolveLinks(parent).resolve(absolutePath.getFileName());
  }
}

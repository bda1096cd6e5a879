package io.willow.filesystem.hadoop;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.BlockHosts;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.OutputFile;
import io.willow.filesystem.StoreContext;
import io.willow.plan.file.DataFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.security.AccessControlException;
import org.jspecify.annotations.Nullable;

/**
 * The HDFS namespaces beneath a set of allowed paths.
 *
 * <p>Any request may take effect after its repetition, and the NameNode's retry cache covers only
 * the repetitions of Hadoop's client. So a request names either a path that is never used again, or
 * an inode.
 */
public final class HadoopFileStore implements FileStore {
  private final HdfsNamespaces namespaces;
  private final HdfsClients clients;

  /** Bounds the files whose packets are still on the heap while their writers start new ones. */
  private final Semaphore finishPermits;

  public HadoopFileStore(StoreContext context) throws IOException {
    Properties settings = context.getConfiguration();
    Configuration configuration =
        HdfsClients.callWithClassLoader(() -> HadoopSettings.createConfiguration(settings));
    namespaces = new HdfsNamespaces(configuration, context.listAllowedLocations());
    clients = new HdfsClients(context, configuration, namespaces);
    finishPermits = new Semaphore(HadoopSettings.getWriterCount(settings), /* fair= */ true);
  }

  @Override
  public String normalizeLocation(String location) {
    return namespaces.parseLocation(location).toString();
  }

  @Override
  public String resolveLocation(String location) {
    return namespaces.canonicalizeLocation(namespaces.parseLocation(location)).toString();
  }

  @Override
  public @Nullable String findDefaultFileSystem() {
    return namespaces.findDefaultFileSystem();
  }

  @Override
  public void checkAllowed(String location) {
    var _ = namespaces.parseAllowedLocation(location);
  }

  @Override
  public @Nullable FileEntry findEntry(String text) throws IOException {
    HdfsLocation location = namespaces.parseAllowedLocation(text);
    HdfsFileStatus status =
        clients
            .callWithRetries(
                location,
                client -> Optional.ofNullable(findStatus(client, location.getAbsolutePath())))
            .orElse(null);
    return status == null ? null : toEntry(location, status);
  }

  private static @Nullable HdfsFileStatus findStatus(DFSClient client, String path)
      throws IOException {
    return findUnlessBeneathFile(() -> Optional.ofNullable(client.getFileInfo(path))).orElse(null);
  }

  /** The NameNode reports an ancestor that is a file as a missing permission. */
  private static <T> Optional<T> findUnlessBeneathFile(ConcurrentIo.Call<Optional<T>> lookup)
      throws IOException {
    try {
      return lookup.call();
    } catch (AccessControlException e) {
      if (String.valueOf(e.getMessage()).contains("(is not a directory)")) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static FileEntry toEntry(HdfsLocation location, HdfsFileStatus status) {
    if (status.isSymlink()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, location + " is a symbolic link, which HDFS does not follow");
    }
    return status.isDirectory()
        ? FileEntry.ofDirectory(location.toString())
        : new FileEntry(
            location.toString(),
            false,
            status.getLen(),
            FileVersion.ofStatus(status).toString(),
            status.getModificationTime());
  }

  @Override
  public Stream<FileEntry> listDirectory(String text) throws IOException {
    HdfsLocation directory = namespaces.parseAllowedLocation(text);
    return listStatuses(directory)
        .map(status -> toEntry(directory.resolveChild(status.getLocalName()), status));
  }

  private Stream<HdfsFileStatus> listStatuses(HdfsLocation directory) throws IOException {
    return Stream.iterate(
            requestPage(directory, HdfsFileStatus.EMPTY_NAME),
            Optional::isPresent,
            page ->
                page.filter(DirectoryListing::hasMore)
                    .map(
                        previous ->
                            ConcurrentIo.callUnchecked(() -> requestNextPage(directory, previous))))
        .flatMap(page -> Arrays.stream(page.orElseThrow().getPartialListing()))
        // The listing of a file has the file itself, without a name.
        .filter(status -> !status.isEmptyLocalName());
  }

  /** A renamed directory's listed files stay readable, so a partial listing would go unnoticed. */
  private DirectoryListing requestNextPage(HdfsLocation directory, DirectoryListing previous)
      throws IOException {
    return requestPage(directory, previous.getLastName())
        .orElseThrow(
            () ->
                new IOException(
                    "The directory " + directory + " was renamed or deleted during its listing"));
  }

  private Optional<DirectoryListing> requestPage(HdfsLocation directory, byte[] previousName)
      throws IOException {
    return clients.callWithRetries(
        directory,
        client ->
            findUnlessBeneathFile(
                () ->
                    Optional.ofNullable(
                        client.listPaths(directory.getAbsolutePath(), previousName))));
  }

  @Override
  public InputFile open(DataFile file) {
    return new HdfsInputFile(clients, namespaces.parseAllowedLocation(file.location()), file);
  }

  @Override
  public List<BlockHosts> locateBlocks(DataFile file) throws IOException {
    HdfsLocation location = namespaces.parseAllowedLocation(file.location());
    return clients
        .callOnce(location, client -> client.getLocatedBlocks(location.path(), 0, file.length()))
        .getLocatedBlocks()
        .stream()
        // Each host has only a fraction of an erasure-coded block's bytes.
        .filter(block -> !block.isStriped())
        .map(
            block ->
                new BlockHosts(block.getStartOffset() + block.getBlockSize(), listHostNames(block)))
        .toList();
  }

  private static Set<String> listHostNames(LocatedBlock block) {
    return Arrays.stream(block.getLocations())
        .flatMap(
            node ->
                Stream.of(
                    node.getIpAddr(),
                    node.getHostName(),
                    node.getHostName().replaceFirst("^(\\p{Alpha}[^.]*)\\..*", "$1")))
        .map(name -> name.toLowerCase(Locale.ROOT))
        .collect(Collectors.toUnmodifiableSet());
  }

  @Override
  public OutputFile createFile(String text) throws IOException {
    HdfsLocation location = namespaces.parseAllowedLocation(text);
    // The semaphore is fair, so this waits for all files that are queued for a permit.
    finishPermits.acquireUninterruptibly();
    finishPermits.release();
    return clients.callWithRetries(
        location, _ -> new HdfsOutputFile(clients, location, finishPermits));
  }

  @Override
  public boolean writeIfAbsent(String text, byte[] content) throws IOException {
    HdfsLocation location = namespaces.parseAllowedLocation(text);
    try (HdfsOutputFile file =
        clients.callWithRetries(location, _ -> writeContent(location, content))) {
      return file.publishIfAbsent();
    }
  }

  private HdfsOutputFile writeContent(HdfsLocation location, byte[] content) throws IOException {
    HdfsOutputFile file = new HdfsOutputFile(clients, location, finishPermits);
    try {
      file.write(ByteBuffer.wrap(content), content.length);
      file.complete();
      return file;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public boolean moveFile(String sourceText, String targetText) throws IOException {
    HdfsLocation source = namespaces.parseAllowedLocation(sourceText);
    HdfsLocation target = namespaces.parseAllowedLocation(targetText);
    return clients.callWithRetries(
        target,
        client -> {
          if (tryRename(client, source.path(), target.path())) {
            return true;
          }
          if (findStatus(client, source.path()) == null) {
            return false;
          }
          createDirectories(client, target.getParent());
          client.rename(source.path(), target.path(), Options.Rename.OVERWRITE);
          return true;
        });
  }

  /** Returns false if the source or the parent of the target does not exist. */
  private static boolean tryRename(DFSClient client, String source, String target)
      throws IOException {
    try {
      client.rename(source, target, Options.Rename.OVERWRITE);
      return true;
    } catch (FileNotFoundException _) {
      return false;
    } catch (FileAlreadyExistsException e) {
      // A repetition finds an inode path at its target.
      if (String.valueOf(e.getMessage()).contains(" are the same")) {
        return true;
      }
      throw e;
    }
  }

  private static boolean createDirectories(DFSClient client, HdfsLocation directory)
      throws IOException {
    return client.mkdirs(
        directory.getAbsolutePath(), /* permission= */ null, /* createParent= */ true);
  }

  @Override
  public void checkRemovable(String text, Set<String> locations) throws IOException {
    HdfsLocation directory = namespaces.parseAllowedLocation(text);
    String user = clients.getUserName(directory);
    boolean isRestricted =
        clients.callWithRetries(
            directory,
            client ->
                findStatus(client, directory.getAbsolutePath()) instanceof HdfsFileStatus status
                    && status.getPermission().getStickyBit()
                    && !status.getOwner().equals(user));
    if (isRestricted
        && listStatuses(directory)
                .filter(status -> !status.getOwner().equals(user))
                .filter(status -> locations.contains(text + "/" + status.getLocalName()))
                .findFirst()
                .orElse(null)
            instanceof HdfsFileStatus file
        && !clients.callWithRetries(directory, client -> mayActAsOwner(client, file))) {
      throw new WillowException(
          ErrorCode.PERMISSION_DENIED,
          "User %s cannot replace %s: it belongs to %s, and its directory has the sticky bit"
              .formatted(user, directory.resolveChild(file.getLocalName()), file.getOwner()));
    }
  }

  /** Only the NameNode knows its superusers. It checks ownership before this empty change. */
  private static boolean mayActAsOwner(DFSClient client, HdfsFileStatus file) throws IOException {
    try {
      client.setOwner(FileVersion.ofStatus(file).getInodePath(), file.getOwner(), null);
      return true;
    } catch (AccessControlException _) {
      return false;
    }
  }

  @Override
  public void createDirectory(String text) throws IOException {
    HdfsLocation directory = namespaces.parseAllowedLocation(text);
    clients.callWithRetries(directory, client -> createDirectories(client, directory));
  }

  @Override
  public void deleteFile(String text) throws IOException {
    HdfsLocation location = namespaces.parseAllowedLocation(text);
    clients.callWithRetries(
        location, client -> client.delete(location.getAbsolutePath(), /* recursive= */ false));
  }

  @Override
  public void deleteVersion(DataFile file) throws IOException {
    deleteInode(file.location(), status -> hasVersion(status, file), /* isRecursive= */ false);
  }

  private static boolean hasVersion(HdfsFileStatus status, DataFile file) {
    return status.getLen() == file.length()
        && FileVersion.ofStatus(status).toString().equals(file.version());
  }

  @Override
  public void deleteEmptyDirectory(String directory) throws IOException {
    deleteInode(
        directory,
        status ->
            status.isDirectory() && status.getChildrenNum() == 0 && !status.isSnapshotEnabled(),
        /* isRecursive= */ false);
  }

  @Override
  public void deleteDirectory(String directory) throws IOException {
    deleteInode(directory, HdfsFileStatus::isDirectory, /* isRecursive= */ true);
  }

  private void deleteInode(String text, Predicate<HdfsFileStatus> condition, boolean isRecursive)
      throws IOException {
    HdfsLocation location = namespaces.parseAllowedLocation(text);
    clients.callWithRetries(
        location,
        client -> {
          try {
            return findInodePath(client, location, condition) instanceof String path
                && client.delete(path, isRecursive);
          } catch (FileNotFoundException | PathIsNotEmptyDirectoryException _) {
            return false;
          }
        });
  }

  /** The inode path of a file follows its moves, so the trash directory is the second fence. */
  @Override
  public boolean discardVersion(DataFile file, String trashDirectory) throws IOException {
    HdfsLocation location = namespaces.parseAllowedLocation(file.location());
    HdfsLocation trash = namespaces.parseAllowedLocation(trashDirectory);
    Predicate<HdfsFileStatus> condition = status -> hasVersion(status, file);
    return clients.callWithRetries(
        location,
        client ->
            !(findInodePath(client, location, condition) instanceof String path)
                || tryRename(client, path, trash.resolveChild(UUID.randomUUID().toString()).path())
                || findInodePath(client, location, condition) == null);
  }

  /** Returns null unless {@code location} exists and satisfies {@code condition}. */
  private static @Nullable String findInodePath(
      DFSClient client, HdfsLocation location, Predicate<HdfsFileStatus> condition)
      throws IOException {
    if (!(findStatus(client, location.getAbsolutePath()) instanceof HdfsFileStatus status)
        || !condition.test(status)) {
      return null;
    }
    FileVersion version = FileVersion.ofStatus(status);
    // Behind a router, the id could be that of a file in another namespace.
    if (client.getFileInfo(version.getInodePath()) instanceof HdfsFileStatus inode
        && FileVersion.ofStatus(inode).equals(version)) {
      return version.getInodePath();
    }
    throw new IOException(
        location + " is changing, or is behind a router of a federation, which is not supported");
  }
}

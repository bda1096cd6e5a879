package io.willow.filesystem.local;

import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStoreFactory;
import io.willow.filesystem.FileStores;
import io.willow.filesystem.StoreCapabilities;
import io.willow.filesystem.StoreContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Registers the local file system. */
public final class LocalFileStoreFactory implements FileStoreFactory {
  private static final StoreCapabilities CAPABILITIES =
      new StoreCapabilities(
          /* isRemote= */ false,
          /* hasSymbolicLinks= */ true,
          /* hasBlockHosts= */ false,
          /* maxNameBytes= */ 255,
          /* maxPathBytes= */ 4095);

  @Override
  public List<String> getSchemes() {
    return List.of(FileStores.LOCAL_SCHEME);
  }

  @Override
  public StoreCapabilities getCapabilities() {
    return CAPABILITIES;
  }

  @Override
  public String toLocation(String uri) {
    return uri.startsWith("/") ? uri : uri.replaceFirst("^file:(//(?=/))?", "");
  }

  @Override
  public Object identifyClock(String location) {
    return ConcurrentIo.callUnchecked(() -> Files.getAttribute(Path.of(location), "unix:dev"));
  }

  @Override
  public FileStore createStore(StoreContext context) {
    return new LocalFileStore(
        context.listAllowedLocations().stream().map(Path::of).toList(),
        new ProtectedPaths(context),
        new OutputSpace(context.listValues("worker.data-dirs").stream().map(Path::of).toList()));
  }
}

package io.willow.filesystem.s3;

import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStoreFactory;
import io.willow.filesystem.StoreCapabilities;
import io.willow.filesystem.StoreContext;
import java.util.List;

/** Registers S3-compatible object stores. */
public final class S3FileStoreFactory implements FileStoreFactory {
  private static final int MAX_KEY_BYTES = 1023;

  private static final StoreCapabilities CAPABILITIES =
      new StoreCapabilities(
          /* isRemote= */ true,
          /* hasSymbolicLinks= */ false,
          /* hasBlockHosts= */ false,
          MAX_KEY_BYTES,
          MAX_KEY_BYTES);

  @Override
  public List<String> getSchemes() {
    return List.of("s3", "s3a", "s3n");
  }

  @Override
  public StoreCapabilities getCapabilities() {
    return CAPABILITIES;
  }

  @Override
  public List<String> getCredentialFileSettings() {
    return List.of("s3.profile-file", "s3.web-identity-token-file");
  }

  @Override
  public FileStore createStore(StoreContext context) {
    return new S3FileStore(context);
  }
}

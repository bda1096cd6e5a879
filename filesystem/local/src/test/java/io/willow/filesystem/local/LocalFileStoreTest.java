package io.willow.filesystem.local;

import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.testing.FileStoreContract;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class LocalFileStoreTest extends FileStoreContract {
  @TempDir Path directory;

  @Override
  protected FileStore getStore() {
    return ExternalStorage.ofDirectory(directory);
  }

  @Override
  protected String getAllowedDirectory() {
    return directory.toString();
  }
}

package io.willow.tests.hdfs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import io.willow.plan.file.DataFile;
import io.willow.tests.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Properties;

/** Creates clients as a node does, each with a class loader and a login of its own. */
final class HdfsStorages {
  private HdfsStorages() {}

  static ExternalStorage createStorage(Map<String, String> settings, String allowedPaths) {
    Properties configuration = new Properties();
    configuration.putAll(settings);
    configuration.setProperty("allowed.paths", allowedPaths);
    configuration.setProperty(
        "library.directory", TestCluster.HOME.resolve("target/lib").toString());
    return new ExternalStorage(configuration);
  }

  static DataFile writeText(FileStore store, String location, String text) throws IOException {
    store.writeFile(location, new ByteArrayInputStream(text.getBytes(UTF_8)));
    return store.findEntry(location).toDataFile();
  }
}

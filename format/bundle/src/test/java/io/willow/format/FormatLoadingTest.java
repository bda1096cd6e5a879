package io.willow.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class FormatLoadingTest {
  @Test
  void loadsOnlyTheProviderOfAFormatThatIsNotUsed() throws Exception {
    List<URL> classPath = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
      classPath.add(Path.of(entry).toUri().toURL());
    }
    Set<String> loadedNames = new TreeSet<>();

    try (URLClassLoader loader =
        new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()) {
          @Override
          protected Class<?> findClass(String name) throws ClassNotFoundException {
            loadedNames.add(name);
            return super.findClass(name);
          }
        }) {
      loader
          .loadClass(FileOptions.class.getName())
          .getMethod("parseSparkOptions", Map.class)
          .invoke(null, Map.of("format", "parquet", "other", "x"));
    }

    assertThat(loadedNames)
        .filteredOn(name -> name.matches(".*\\.(orc|avro)\\..*"))
        .containsExactly("io.willow.format.avro.AvroFormat", "io.willow.format.orc.OrcFormat");
  }
}

package io.willow.function;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.filesystem.ExternalStorage;
import io.willow.plan.sizing.FunctionMinimums.ProcessKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChildLauncherTest {
  @ParameterizedTest
  @ValueSource(strings = {"allowed.paths", "https.keystore", "lineage.token-file"})
  void modulePathMustNotContainTablesOrCredentials(String setting, @TempDir Path root)
      throws IOException {
    Path project = Files.createDirectory(root.resolve("project"));
    // Prints what the probe does: the executable, two prefixes and the module path.
    Path python = root.resolve("python");
    Files.writeString(
        python,
        "#!/bin/sh\nprintf '%%s\\n' \"$0\" %1$s/prefix %1$s/prefix %2$s".formatted(root, project));
    Files.setPosixFilePermissions(python, PosixFilePermissions.fromString("rwx------"));
    Path secret = project.resolve("created/later");
    FunctionConfig config =
        FunctionConfig.read(
            Map.of(
                "node.directory",
                root.resolve("node").toString(),
                "function.python",
                python.toString(),
                setting,
                secret.toString()));
    ChildLauncher launcher =
        new ChildLauncher(config, new JarCache(ExternalStorage.ofDirectory(root), root));

    assertThatThrownBy(
            () ->
                launcher
                    .startChild(new ProcessKey(false, List.of(), "UTC", "user"), 64 << 20)
                    .kill())
        .hasMessageContaining("it must read %s, which contains %s", project, secret);
  }
}

package io.willow.cli;

import io.willow.cli.launcher.NodeProgram;
import io.willow.cli.launcher.ReleaseLevels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.IVersionProvider;

/** The text of {@code --version}. Only a release archive records its commit. */
final class ReleaseVersion implements IVersionProvider {
  @Override
  public String[] getVersion() throws IOException {
    Path commitFile = NodeProgram.getLibraryDirectory().resolve("commit");
    ReleaseLevels levels = ReleaseLevels.load();
    return new String[] {
      "Willow " + (Files.exists(commitFile) ? Files.readString(commitFile).strip() : "(checkout)"),
      "Feature levels %d to %d".formatted(levels.min(), levels.max())
    };
  }
}

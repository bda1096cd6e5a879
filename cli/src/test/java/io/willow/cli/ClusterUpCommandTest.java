package io.willow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.NodeStatus;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.cli.launcher.NodeProperties;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ClusterUpCommandTest {
  @TempDir Path directory;

  @Test
  void warnsOfAllowedPathsThatAreRemoved() throws Exception {
    assertThat(captureWarnings("--allow-path=s3://a", "--allow-path=s3://b")).isEmpty();
    assertThat(captureWarnings()).isEmpty();
    assertThat(captureWarnings("--allow-path=s3://b", "--allow-path=s3://c"))
        .contains("also had [s3://a]");
  }

  @Test
  void workerWithoutAHeartbeatMayBeDraining() {
    for (NodeStatus.Role role : NodeStatus.Role.values()) {
      for (NodeStatus.State state : NodeStatus.State.values()) {
        NodeStatus node = new NodeStatus("node", role, state, false, "", 1, "", "", null, null);

        assertThat(ClusterUpCommand.mayBeDraining(node)).isEqualTo(role == NodeStatus.Role.WORKER);
      }
    }
  }

  @Test
  void warnsOfUnknownNodeProperties() throws Exception {
    assertThat(captureWarnings("--set=s3.region=x", "--set=catalog.lake.uri=y")).isEmpty();
    assertThat(captureWarnings("--set=s3.regoin=x")).contains("'s3.regoin' is unknown");
  }

  @Test
  void recognizesEachDocumentedNodeProperty() throws Exception {
    String page =
        Files.readString(Path.of(System.getProperty("willow.home"), "docs/operations.md"));
    int start = page.indexOf("## Node properties");
    List<String> keys =
        Pattern.compile("(?<=\\| `|, `)[a-z0-9]+\\.[a-z.-]+(?=`)")
            .matcher(page.substring(start, page.indexOf("\n## ", start)))
            .results()
            .map(MatchResult::group)
            .toList();

    assertThat(keys).contains("history.max-bytes");
    assertThat(NodeProperties.listUnknownKeys(keys)).isEmpty();
  }

  private String captureWarnings(String... options) throws Exception {
    ClusterUpCommand command = CommandLine.populateCommand(new ClusterUpCommand(), options);
    command.setAotCache("off");
    PrintStream standardError = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      command.configureDirectory(new ClusterDirectory(directory));
    } finally {
      System.setErr(standardError);
    }
    return output.toString(UTF_8);
  }
}

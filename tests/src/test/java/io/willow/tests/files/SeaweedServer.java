package io.willow.tests.files;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import io.willow.tests.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A SeaweedFS process on loopback with one bucket, which checks request signatures. */
final class SeaweedServer implements AutoCloseable {
  static final String BUCKET = "bucket";
  static final String ACCESS_KEY = "test-access-key";
  static final String SECRET_KEY = "test-secret-key";

  private final Process process;
  private final String endpoint;

  SeaweedServer(String executable, Path directory) throws IOException {
    Path identities =
        Files.writeString(
            directory.resolve("s3.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    int port = TestPorts.allocatePort();
    endpoint = "http://127.0.0.1:" + port;
    List<String> command =
        new ArrayList<>(List.of(executable, "server", "-s3", "-s3.config=" + identities));
    command.addAll(List.of("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"));
    command.addAll(List.of("-dir=" + directory, "-master.volumeSizeLimitMB=256", "-volume.max=32"));
    command.addAll(
        List.of(
            "-s3.port=" + port, "-s3.port.grpc=" + TestPorts.allocatePort(), "-s3.port.iceberg=0"));
    for (String service : List.of("master", "volume", "filer")) {
      command.add("-" + service + ".port=" + TestPorts.allocatePort());
      command.add("-" + service + ".port.grpc=" + TestPorts.allocatePort());
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
  }

  String getEndpoint() {
    return endpoint;
  }

  /** Waits until the server accepts requests. */
  void createBucket() {
    createClient().path(BUCKET).method(HttpMethod.PUT).execute();
  }

  void startPendingUpload() {
    createClient().path(BUCKET, "pending").query("uploads").method(HttpMethod.POST).execute();
  }

  private Client createClient() {
    return Client.s3()
        .region("us-east-1")
        .accessKey(ACCESS_KEY)
        .secretKey(SECRET_KEY)
        .baseUrlFactory((_, _) -> endpoint)
        .retryMaxAttempts(120)
        .retryMaxInterval(500, TimeUnit.MILLISECONDS)
        .build();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}

package io.willow.cli.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.client.ClusterAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** Creates a cluster's token and its TLS key and certificate. */
final class Credentials {
  private static final int TOKEN_BYTES = 32;

  private Credentials() {}

  static void createToken(ClusterDirectory directory) throws IOException {
    byte[] token = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(token);
    ClusterDirectory.writeFile(directory.getTokenFile(), HexFormat.of().formatHex(token));
  }

  /** The certificate names the coordinators' hosts for HTTPS clients; nodes pin it instead. */
  static void createCertificate(ClusterDirectory directory, List<String> hosts)
      throws IOException, InterruptedException {
    String names =
        hosts.stream()
            .distinct()
            .map(host -> (host.matches("[\\d.]+") ? "ip:" : "dns:") + host)
            .collect(Collectors.joining(","));
    Path certificate = directory.path().resolve(ClusterAddress.CERTIFICATE_FILE);
    Files.deleteIfExists(directory.getKeyStoreFile());
    runKeytool(
        directory,
        "-genkeypair",
        "-keyalg",
        "EC",
        "-groupname",
        "secp256r1",
        "-validity",
        "3650",
        "-dname",
        "CN=Willow",
        "-ext",
        "san=" + names);
    Files.setPosixFilePermissions(
        directory.getKeyStoreFile(), PosixFilePermissions.fromString("rw-------"));
    runKeytool(directory, "-exportcert", "-rfc", "-file", certificate.toString());
    ClusterDirectory.syncPath(directory.getKeyStoreFile());
    ClusterDirectory.syncPath(certificate);
  }

  private static void runKeytool(ClusterDirectory directory, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(NodeProcess.findJdkTool("keytool"));
    command.addAll(List.of(arguments));
    command.addAll(
        List.of(
            "-alias",
            "willow",
            "-keystore",
            directory.getKeyStoreFile().toString(),
            "-storepass:file",
            directory.getTokenFile().toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("keytool " + arguments[0] + " failed: " + output.strip());
    }
  }
}

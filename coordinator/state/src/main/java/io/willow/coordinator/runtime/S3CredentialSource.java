package io.willow.coordinator.runtime;

import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.S3Credentials;
import io.willow.rpc.control.WorkerCommand;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProcessCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;

/**
 * Keeps S3 credentials fresh from the one AWS SDK provider that {@code s3.credentials} names, and
 * passes them on to workers, which have no memory for the SDK. No default chain is ever consulted.
 */
public final class S3CredentialSource implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(S3CredentialSource.class);

  /** A provider answers from its cache until its credentials are about to expire. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final Set<Consumer<WorkerCommand>> workers = ConcurrentHashMap.newKeySet();
  private final ExternalStorage storage;
  private final @Nullable Thread refresher;
  private volatile WorkerCommand.@Nullable SetS3Credentials current;

  public S3CredentialSource(Properties configuration, ExternalStorage storage) {
    this.storage = storage;
    if (S3Credentials.hasProvider(configuration)) {
      AwsCredentialsProvider provider = createProvider(configuration);
      refresher =
          Thread.ofPlatform().name("s3-credentials").daemon().start(() -> pollProvider(provider));
    } else {
      refresher = null;
    }
  }

  private static AwsCredentialsProvider createProvider(Properties configuration) {
    UnaryOperator<String> setting =
        key -> {
          String value = configuration.getProperty(key);
          if (value == null) {
            throw new IllegalArgumentException(
                "This value of s3.credentials needs the setting " + key);
          }
          return value;
        };
    String name = setting.apply("s3.credentials");
    return switch (name) {
      case "environment" -> EnvironmentVariableCredentialsProvider.create();
      case "profile" ->
          ProfileCredentialsProvider.builder()
              .profileFile(
                  ProfileFileSupplier.reloadWhenModified(
                      Path.of(setting.apply("s3.profile-file")), ProfileFile.Type.CREDENTIALS))
              .profileName(configuration.getProperty("s3.profile", "default"))
              .build();
      case "process" ->
          ProcessCredentialsProvider.builder()
              .command(List.of("sh", "-c", setting.apply("s3.credential-process")))
              .build();
      case "web-identity" ->
          StsWebIdentityTokenFileCredentialsProvider.builder()
              .stsClient(
                  StsClient.builder()
                      .region(Region.of(configuration.getProperty("s3.region", "us-east-1")))
                      .endpointOverride(URI.create(setting.apply("s3.sts-endpoint")))
                      .credentialsProvider(AnonymousCredentialsProvider.create())
                      .build())
              .roleArn(setting.apply("s3.role-arn"))
              .webIdentityTokenFile(Path.of(setting.apply("s3.web-identity-token-file")))
              .roleSessionName("willow")
              .build();
      case "container" -> ContainerCredentialsProvider.builder().build();
      case "instance-profile" -> InstanceProfileCredentialsProvider.builder().build();
      default ->
          throw new IllegalArgumentException(
              "s3.credentials is '%s', but must be static, environment, profile, process, web-identity, container or instance-profile"
                  .formatted(name));
    };
  }

  private void pollProvider(AwsCredentialsProvider provider) {
    String lastFailure = "";
    try {
      while (true) {
        try {
          publishCredentials(provider.resolveCredentials());
          lastFailure = "";
        } catch (RuntimeException e) {
          if (!e.toString().equals(lastFailure)) {
            LOG.warn("Cannot refresh the S3 credentials", e);
          }
          lastFailure = e.toString();
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private synchronized void publishCredentials(AwsCredentials resolved) {
    WorkerCommand.SetS3Credentials command =
        new WorkerCommand.SetS3Credentials(
            resolved.accessKeyId(),
            resolved.secretAccessKey(),
            resolved instanceof AwsSessionCredentials session ? session.sessionToken() : "",
            resolved.expirationTime().map(Instant::toEpochMilli).orElse(Long.MAX_VALUE));
    if (!command.equals(current)) {
      current = command;
      storage.offerCredentials(
          new S3Credentials(
              command.accessKey(),
              command.secretKey(),
              command.sessionToken(),
              command.expiresAtMillis()));
      workers.forEach(worker -> worker.accept(command));
    }
  }

  /** Sends the current and all later credentials to {@code worker}, which must not block. */
  public synchronized void addWorker(Consumer<WorkerCommand> worker) {
    workers.add(worker);
    if (current instanceof WorkerCommand command) {
      worker.accept(command);
    }
  }

  public void removeWorker(Consumer<WorkerCommand> worker) {
    workers.remove(worker);
  }

  @Override
  public void close() {
    if (refresher != null) {
      refresher.interrupt();
    }
  }
}

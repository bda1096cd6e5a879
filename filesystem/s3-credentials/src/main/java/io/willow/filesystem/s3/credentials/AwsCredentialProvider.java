package io.willow.filesystem.s3.credentials;

import io.willow.filesystem.CredentialProvider;
import io.willow.filesystem.StoreCredentials;
import io.willow.filesystem.s3.S3Credentials;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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
 * The one AWS SDK provider that {@code s3.credentials} names. No default chain is ever consulted.
 */
public final class AwsCredentialProvider implements CredentialProvider {
  @Override
  public Optional<Supplier<StoreCredentials>> createSource(Properties configuration) {
    if (!S3Credentials.hasProvider(configuration)) {
      return Optional.empty();
    }
    AwsCredentialsProvider provider = createProvider(configuration);
    return Optional.of(() -> convertCredentials(provider.resolveCredentials()));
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

  private static StoreCredentials convertCredentials(AwsCredentials resolved) {
    return new S3Credentials(
            resolved.accessKeyId(),
            resolved.secretAccessKey(),
            resolved instanceof AwsSessionCredentials session ? session.sessionToken() : "")
        .toStoreCredentials(
            resolved.expirationTime().map(Instant::toEpochMilli).orElse(Long.MAX_VALUE));
  }
}

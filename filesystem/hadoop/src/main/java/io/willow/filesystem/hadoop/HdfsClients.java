package io.willow.filesystem.hadoop;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.RetryPolicy;
import io.willow.filesystem.StoreContext;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.UserGroupInformation;
import org.jspecify.annotations.Nullable;

/**
 * Runs calls with the client of their namespace, repeats them and classifies their errors. Errors
 * that a repetition cannot change become {@link WillowException}s. Thread-safe.
 */
final class HdfsClients {
  /** A use of Hadoop's client. */
  @FunctionalInterface
  interface Call<T extends @Nullable Object> {
    T call(DFSClient client) throws IOException;
  }

  private final StoreContext context;
  private final Configuration configuration;
  private final Configuration streamConfiguration;
  private final HdfsNamespaces namespaces;
  private final KerberosLogin login;
  private final RetryPolicy retryPolicy;
  private final Map<String, DFSClient> clientsByAuthority = new HashMap<>();
  private final Map<String, DFSClient> streamClientsByAuthority = new HashMap<>();

  HdfsClients(StoreContext context, Configuration configuration, HdfsNamespaces namespaces) {
    this.context = context;
    this.configuration = configuration;
    this.namespaces = namespaces;
    login = new KerberosLogin(context.getConfiguration(), configuration);
    retryPolicy = new RetryPolicy(context, "HDFS", "hdfs.retry-timeout-seconds");
    streamConfiguration =
        HadoopSettings.createStreamConfiguration(configuration, retryPolicy.getTimeout());
  }

  /** Hadoop finds its services and resources through the thread's class loader. */
  static <T extends @Nullable Object> T callWithClassLoader(ConcurrentIo.Call<T> call)
      throws IOException {
    Thread thread = Thread.currentThread();
    ClassLoader previous = thread.getContextClassLoader();
    thread.setContextClassLoader(HdfsClients.class.getClassLoader());
    try {
      return call.call();
    } finally {
      thread.setContextClassLoader(previous);
    }
  }

  /** {@code call} must be idempotent: a failed attempt may have taken effect, or still may. */
  <T extends @Nullable Object> T callWithRetries(HdfsLocation location, Call<T> call)
      throws IOException {
    return retryPolicy.callWithRetries(location.toString(), () -> callOnce(location, call));
  }

  <T extends @Nullable Object> T callOnce(HdfsLocation location, Call<T> call) throws IOException {
    try {
      T result = callWithClassLoader(() -> call.call(getClient(location)));
      context.markEndpointVerified();
      return result;
    } catch (IOException e) {
      if (findPermanentError(location, e) instanceof WillowException error) {
        throw error;
      }
      throw e;
    }
  }

  /** Returns the name under which the NameNode of {@code location} knows this node's user. */
  String getUserName(HdfsLocation location) throws IOException {
    return callWithRetries(location, _ -> UserGroupInformation.getLoginUser().getShortUserName());
  }

  /** Returns the client that creates output streams. Only within a {@link Call}. */
  DFSClient getStreamClient(HdfsLocation location) throws IOException {
    // The stream client would wait for a wrong address as for a failover.
    if (!context.isEndpointVerified()) {
      getClient(location).getFileInfo("/");
    }
    return getClient(location, streamClientsByAuthority, streamConfiguration);
  }

  private DFSClient getClient(HdfsLocation location) throws IOException {
    return getClient(location, clientsByAuthority, configuration);
  }

  private synchronized DFSClient getClient(
      HdfsLocation location, Map<String, DFSClient> clients, Configuration clientConfiguration)
      throws IOException {
    String authority = namespaces.canonicalizeAuthority(location.authority());
    login.ensureLoggedIn();
    if (!clients.containsKey(authority)) {
      try {
        clients.put(
            authority, new DFSClient(URI.create("hdfs://" + authority), clientConfiguration));
      } catch (IllegalArgumentException e) {
        throw new IOException(
            "%s is neither a nameservice in HADOOP_CONF_DIR nor a known host: %s"
                .formatted(location.authority(), e.getMessage()),
            e);
      }
    }
    return requireNonNull(clients.get(authority));
  }

  private @Nullable WillowException findPermanentError(HdfsLocation location, IOException failure) {
    List<Throwable> causes =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause).toList();
    if (causes.stream().anyMatch(RemoteException.class::isInstance)) {
      context.markEndpointVerified();
    }
    // The KDC may be down.
    if (causes.stream()
        .anyMatch(
            cause -> cause instanceof SocketException || cause instanceof InterruptedIOException)) {
      return null;
    }
    for (Throwable cause : causes) {
      // A server's message ends with its stack trace.
      String reason = String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
      String className =
          cause instanceof RemoteException remote
              ? remote.getClassName()
              : cause.getClass().getName();
      WillowException error =
          switch (className.replaceFirst(".*[.$]", "")) {
            case "SaslException", "KerberosAuthException" ->
                newAuthenticationError(location, causes.getLast(), failure);
            case "AccessControlException",
                "AuthorizationException",
                "SnapshotAccessControlException" ->
                reason.startsWith("Client cannot authenticate")
                    ? newAuthenticationError(location, cause, failure)
                    : newRefusal(ErrorCode.PERMISSION_DENIED, location, reason, failure);
            case "DSQuotaExceededException",
                "NSQuotaExceededException",
                "QuotaByStorageTypeExceededException",
                "PathComponentTooLongException",
                "MaxDirectoryItemsExceededException" ->
                newRefusal(ErrorCode.LIMIT_EXCEEDED, location, reason, failure);
            case "SnapshotException" ->
                newRefusal(ErrorCode.UNSUPPORTED, location, reason, failure);
            case "InvalidPathException",
                "ParentNotDirectoryException",
                "FileAlreadyExistsException",
                "UnresolvedPathException" ->
                newRefusal(ErrorCode.INVALID_ARGUMENT, location, reason, failure);
            // A move across the border of an encryption zone has no exception class.
            default ->
                reason.contains(" can't be moved ")
                    ? newRefusal(ErrorCode.UNSUPPORTED, location, reason, failure)
                    : null;
          };
      if (error != null) {
        return error;
      }
    }
    return null;
  }

  private WillowException newAuthenticationError(
      HdfsLocation location, Throwable reason, IOException failure) {
    return new WillowException(
        ErrorCode.PERMISSION_DENIED,
        "Kerberos authentication for %s failed with %s: %s"
            .formatted(
                location,
                login.describeSource(),
                String.valueOf(reason.getMessage())
                    .strip()
                    .replace(
                        "Unable to obtain password from user",
                        "the file is missing or unreadable, or has no valid entry for the principal")),
        failure);
  }

  private static WillowException newRefusal(
      ErrorCode code, HdfsLocation location, String reason, IOException failure) {
    return new WillowException(
        code, "HDFS refused the request for " + location + ": " + reason, failure);
  }
}

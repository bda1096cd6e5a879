package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.sun.security.auth.module.Krb5LoginModule;
import io.trino.hive.thrift.metastore.ThriftHiveMetastore;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.security.auth.Subject;
import javax.security.auth.login.LoginException;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslException;
import org.apache.thrift.TConfiguration;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TBinaryProtocol;
import org.apache.thrift.transport.TSaslClientTransport;
import org.apache.thrift.transport.TSocket;
import org.apache.thrift.transport.TTransport;
import org.apache.thrift.transport.TTransportException;

/** Opens authenticated connections to the metastores of one catalog. Thread-safe. */
final class MetastoreTransport {
  private static final Set<String> SETTINGS =
      Set.of(
          "uri",
          "user",
          "timeout-seconds",
          "kerberos.service-principal",
          "kerberos.principal",
          "kerberos.keytab",
          "kerberos.ticket-cache",
          "kerberos.config");
  private static final int DEFAULT_PORT = 9083;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  private final String catalog;
  private final Map<String, String> settings;
  private final List<URI> uris;
  private final int timeoutMillis;
  private final AtomicInteger preferredIndex = new AtomicInteger();

  /** A connection to the server at {@code uriIndex}. */
  record Connection(int uriIndex, TTransport transport, ThriftHiveMetastore.Client client) {}

  MetastoreTransport(String catalog, Map<String, String> settings) {
    this.catalog = catalog;
    this.settings = Map.copyOf(settings);
    settings
        .keySet()
        .forEach(
            key ->
                checkSetting(
                    SETTINGS.contains(key),
                    key,
                    "is unknown. A Hive Metastore has " + new TreeSet<>(SETTINGS)));
    List<String> texts = List.of(settings.getOrDefault("uri", "").strip().split("\\s*,\\s*"));
    checkSetting(
        texts.stream()
            .allMatch(
                text -> text.matches("thrift://[^/\\s]+/?") && URI.create(text).getHost() != null),
        "uri",
        "must be a comma-separated list of thrift://HOST:PORT");
    uris = texts.stream().map(URI::create).toList();
    String seconds = settings.getOrDefault("timeout-seconds", "120");
    checkSetting(seconds.matches("[1-9]\\d{0,5}"), "timeout-seconds", "must be a positive integer");
    timeoutMillis = 1000 * Integer.parseInt(seconds);
    if (settings.keySet().stream().anyMatch(key -> key.startsWith("kerberos."))) {
      checkSetting(
          settings.getOrDefault("kerberos.service-principal", "").matches("[^/@]+/[^/@]+(@.+)?"),
          "kerberos.service-principal",
          "must name the metastore, as in hive/_HOST@REALM");
      checkSetting(
          settings.containsKey("kerberos.keytab") == settings.containsKey("kerberos.principal"),
          "kerberos.keytab",
          "and kerberos.principal need each other");
    }
    if (settings.get("kerberos.config") instanceof String file) {
      System.setProperty("java.security.krb5.conf", file);
    }
  }

  private void checkSetting(boolean isValid, String key, String problem) {
    if (!isValid) {
      throw new IllegalArgumentException(
          "The setting catalog.%s.%s %s".formatted(catalog, key, problem));
    }
  }

  /** Returns the owner of new tables. */
  String getUser() {
    return settings.getOrDefault(
        "user",
        settings
            .getOrDefault("kerberos.principal", System.getProperty("user.name"))
            .replaceFirst("[/@].*", ""));
  }

  int getServerCount() {
    return uris.size();
  }

  /** Tries each server once, starting with the last one that worked. */
  Connection openConnection() {
    List<String> failures = new ArrayList<>();
    int firstIndex = preferredIndex.get();
    for (int offset = 0; offset < uris.size(); offset++) {
      int index = (firstIndex + offset) % uris.size();
      try {
        Connection connection = openConnection(index);
        preferredIndex.set(index);
        return connection;
      } catch (TException | SaslException e) {
        failures.add(uris.get(index) + ": " + requireNonNullElse(e.getMessage(), e.toString()));
      }
    }
    String message =
        "Cannot connect to the metastore of catalog %s (%s)"
            .formatted(catalog, String.join("; ", failures));
    throw new UncheckedIOException(message, new IOException(message));
  }

  /** Makes the next connection start with another server. */
  void reportFailure(Connection connection) {
    preferredIndex.compareAndSet(connection.uriIndex, (connection.uriIndex + 1) % uris.size());
  }

  private Connection openConnection(int index) throws TException, SaslException {
    URI uri = uris.get(index);
    TSocket socket =
        new TSocket(
            TConfiguration.custom().setMaxMessageSize(Integer.MAX_VALUE).build(),
            uri.getHost(),
            uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort(),
            timeoutMillis,
            CONNECT_TIMEOUT_MILLIS);
    socket.open();
    try {
      if (settings.get("kerberos.service-principal") instanceof String service) {
        TTransport authenticated =
            authenticate(socket, service.replace("_HOST", uri.getHost().toLowerCase(Locale.ROOT)));
        return new Connection(
            index,
            authenticated,
            new ThriftHiveMetastore.Client(new TBinaryProtocol(authenticated)));
      }
      ThriftHiveMetastore.Client client =
          new ThriftHiveMetastore.Client(new TBinaryProtocol(socket));
      // The metastore creates and deletes directories as this user.
      client.setUgi(getUser(), List.of());
      return new Connection(index, socket, client);
    } catch (TException | SaslException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  /** Each connection logs in anew, so no ticket needs renewal. */
  private TTransport authenticate(TSocket socket, String service) throws TException, SaslException {
    String[] parts = service.split("[/@]", -1);
    try {
      return Subject.callAs(
          logIn(),
          () -> {
            TTransport transport =
                new TSaslClientTransport(
                    "GSSAPI",
                    null,
                    parts[0],
                    parts[1],
                    Map.of(Sasl.QOP, "auth-conf,auth-int,auth", Sasl.SERVER_AUTH, "true"),
                    null,
                    socket);
            transport.open();
            return transport;
          });
    } catch (LoginException e) {
      throw createAuthenticationError(service, e);
    } catch (CompletionException e) {
      if (e.getCause() instanceof TTransportException failure
          && !(failure.getCause() instanceof SaslException)
          && !String.valueOf(failure.getMessage()).startsWith("Peer indicated failure")) {
        throw failure;
      }
      throw createAuthenticationError(service, e);
    }
  }

  private Subject logIn() throws LoginException {
    Map<String, String> options = new HashMap<>(Map.of("doNotPrompt", "true"));
    if (settings.get("kerberos.keytab") instanceof String keytab) {
      options.putAll(
          Map.of(
              "useKeyTab",
              "true",
              "keyTab",
              keytab,
              "principal",
              requireNonNull(settings.get("kerberos.principal"))));
    } else {
      options.put("useTicketCache", "true");
      Optional.ofNullable(settings.get("kerberos.ticket-cache"))
          .ifPresent(file -> options.put("ticketCache", file));
    }
    Subject subject = new Subject();
    Krb5LoginModule module = new Krb5LoginModule();
    module.initialize(subject, null, new HashMap<>(), options);
    module.login();
    module.commit();
    return subject;
  }

  /** An unreachable KDC is an outage, which is retried. */
  private RuntimeException createAuthenticationError(String service, Exception failure) {
    Throwable cause = failure;
    while (cause.getCause() instanceof Throwable inner) {
      cause = inner;
    }
    String message =
        "Kerberos authentication to %s of catalog %s failed with %s: %s"
            .formatted(
                service,
                catalog,
                settings.get("kerberos.keytab") instanceof String keytab
                    ? "the keytab " + keytab
                    : "the ticket cache, whose ticket may have expired",
                String.valueOf(cause.getMessage()).strip());
    return cause instanceof java.net.SocketException || cause instanceof InterruptedIOException
        ? new UncheckedIOException(message, new IOException(message, failure))
        : new WillowException(ErrorCode.PERMISSION_DENIED, message, failure);
  }
}

package io.willow.rpc.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Creates the TLS context of a cluster, whose nodes share one key and trust only its certificate.
 */
public final class TlsContexts {
  /** The JDK's default of 20,480 resumable sessions does not fit a small worker's heap. */
  private static final int MAX_CACHED_SESSIONS = 128;

  private TlsContexts() {}

  public static SSLContext loadContext(Path keystoreFile, String password) throws IOException {
    try {
      KeyStore keystore = KeyStore.getInstance(keystoreFile.toFile(), password.toCharArray());
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(keystore, password.toCharArray());
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(keystore);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      context.getClientSessionContext().setSessionCacheSize(MAX_CACHED_SESSIONS);
      context.getServerSessionContext().setSessionCacheSize(MAX_CACHED_SESSIONS);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "Cannot load the TLS keystore " + keystoreFile + ": " + e.getMessage(), e);
    }
  }
}

package io.willow.filesystem;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Polls the configured {@link CredentialProvider}s, and passes each change to subscribers. */
public final class CredentialRefresher implements AutoCloseable {
  /** A provider answers from its cache until its credentials are about to expire. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final Set<Consumer<StoreCredentials>> subscribers = ConcurrentHashMap.newKeySet();
  private final Map<String, StoreCredentials> currentByScheme = new HashMap<>();
  private final List<Thread> pollers;

  public CredentialRefresher(Properties configuration, ExternalStorage storage) {
    subscribers.add(storage::offerCredentials);
    pollers =
        ServiceLoader.load(CredentialProvider.class).stream()
            .flatMap(provider -> provider.get().createSource(configuration).stream())
            .map(
                source ->
                    Thread.ofPlatform()
                        .name("credentials")
                        .daemon()
                        .start(() -> pollSource(source)))
            .toList();
  }

  private void pollSource(Supplier<StoreCredentials> source) {
    String lastFailure = "";
    try {
      while (true) {
        try {
          publishCredentials(source.get());
          lastFailure = "";
        } catch (RuntimeException e) {
          if (!e.toString().equals(lastFailure)) {
            System.getLogger(CredentialRefresher.class.getName())
                .log(Level.WARNING, "Cannot refresh the credentials of a file system", e);
          }
          lastFailure = e.toString();
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private synchronized void publishCredentials(StoreCredentials credentials) {
    if (!credentials.equals(currentByScheme.put(credentials.scheme(), credentials))) {
      subscribers.forEach(subscriber -> subscriber.accept(credentials));
    }
  }

  /** Passes the current and all later credentials to {@code subscriber}, which must not block. */
  public synchronized void addSubscriber(Consumer<StoreCredentials> subscriber) {
    subscribers.add(subscriber);
    currentByScheme.values().forEach(subscriber);
  }

  public void removeSubscriber(Consumer<StoreCredentials> subscriber) {
    subscribers.remove(subscriber);
  }

  @Override
  public void close() {
    pollers.forEach(Thread::interrupt);
  }
}

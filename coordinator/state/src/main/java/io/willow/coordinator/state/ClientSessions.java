package io.willow.coordinator.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of clients that cannot resend their settings and temporary views, so that they can
 * continue on any coordinator. The state of a session is opaque here.
 */
public final class ClientSessions {
  private static final Duration RETENTION = Duration.ofDays(1);
  private static final long MAX_TOTAL_CHARACTERS = 64 << 20;

  /** Stands for the id and the objects of an entry. */
  private static final int ENTRY_CHARACTERS = 256;

  public record Entry(String id, String state, long savedAtMillis) {}

  /** The least recently saved comes first. */
  private final SequencedMap<String, Entry> entries = new LinkedHashMap<>();

  private long characterCount;

  public @Nullable Entry findSession(String id) {
    return entries.get(id);
  }

  void saveSession(String id, String state, long timeMillis, int featureLevel) {
    removeSession(id);
    if (!state.isEmpty()) {
      addSession(new Entry(id, state, timeMillis));
    }
    while (!entries.isEmpty()
        && timeMillis - entries.firstEntry().getValue().savedAtMillis > RETENTION.toMillis()) {
      removeSession(entries.firstEntry().getKey());
    }
    // A few sessions with large views must not displace all others. The oldest wins a tie.
    while (characterCount > MAX_TOTAL_CHARACTERS) {
      Collection<Entry> candidates =
          featureLevel >= 9 ? listSessionsOfLargestUser() : entries.values();
      removeSession(
          Collections.max(candidates, Comparator.comparingInt(entry -> entry.state.length())).id);
    }
  }

  /** An id starts with its user's name and a slash, unless it is the administrator's. */
  private List<Entry> listSessionsOfLargestUser() {
    Map<String, List<Entry>> entriesByUser = new LinkedHashMap<>();
    for (Entry entry : entries.values()) {
      entriesByUser
          .computeIfAbsent(entry.id.substring(0, entry.id.indexOf('/') + 1), _ -> new ArrayList<>())
          .add(entry);
    }
    return Collections.max(
        entriesByUser.values(),
        Comparator.comparingLong(
            sessions -> sessions.stream().mapToLong(ClientSessions::countCharacters).sum()));
  }

  private static long countCharacters(Entry entry) {
    return (long) ENTRY_CHARACTERS + entry.state.length();
  }

  void renewSession(String id, long timeMillis, int featureLevel) {
    if (entries.get(id) instanceof Entry entry) {
      saveSession(id, entry.state, timeMillis, featureLevel);
    }
  }

  private void addSession(Entry entry) {
    entries.putLast(entry.id, entry);
    characterCount += countCharacters(entry);
  }

  private void removeSession(String id) {
    if (entries.remove(id) instanceof Entry entry) {
      characterCount -= countCharacters(entry);
    }
  }

  List<Entry> createSnapshot() {
    return List.copyOf(entries.values());
  }

  void restoreSnapshot(List<Entry> snapshot) {
    entries.clear();
    characterCount = 0;
    snapshot.forEach(this::addSession);
  }
}

package io.willow.coordinator.state;

import io.willow.sql.access.Grant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/** The named users and their tokens. Only the event loop writes, and any thread reads. */
public final class UserTable {
  /** {@code hash} is the SHA-256 of the token's text, in hexadecimal. */
  public record Token(String hash, Identity user, long createdAtMillis) {}

  public record Snapshot(List<String> names, List<String> droppedNames, List<Token> tokens) {
    static final Snapshot EMPTY = new Snapshot(List.of(), List.of(), List.of());
  }

  private final NavigableSet<String> names = new ConcurrentSkipListSet<>();

  /** Reports name their user, so a later user with the same name could read them. */
  private final NavigableSet<String> droppedNames = new ConcurrentSkipListSet<>();

  private final Map<String, Token> tokensByHash = new ConcurrentHashMap<>();

  UserTable(Snapshot snapshot) {
    names.addAll(snapshot.names());
    droppedNames.addAll(snapshot.droppedNames());
    snapshot.tokens().forEach(token -> tokensByHash.put(token.hash(), token));
  }

  boolean isEmpty() {
    return names.isEmpty();
  }

  public boolean hasUser(String name) {
    return names.contains(name);
  }

  /** Returns whether {@code name} is built in, or is or was that of a user. */
  public boolean isNameUsed(String name) {
    return name.equals(Identity.ADMINISTRATOR.userName())
        || name.equals(Grant.PUBLIC)
        || names.contains(name)
        || droppedNames.contains(name);
  }

  public List<String> listNames() {
    return List.copyOf(names);
  }

  public @Nullable Token findToken(String hash) {
    return tokensByHash.get(hash);
  }

  /** Returns the tokens of all users, oldest first. */
  public List<Token> listTokens() {
    return tokensByHash.values().stream()
        .sorted(Comparator.comparingLong(Token::createdAtMillis).thenComparing(Token::hash))
        .toList();
  }

  void addUser(String name) {
    names.add(name);
  }

  void removeUser(String name) {
    tokensByHash.values().removeIf(token -> token.user().userName().equals(name));
    droppedNames.add(name);
    names.remove(name);
  }

  void addToken(Token token) {
    if (hasUser(token.user().userName())) {
      tokensByHash.putIfAbsent(token.hash(), token);
    }
  }

  void removeToken(String hash) {
    tokensByHash.remove(hash);
  }

  void removeAllTokens() {
    tokensByHash.clear();
  }

  Snapshot createSnapshot() {
    return new Snapshot(listNames(), List.copyOf(droppedNames), listTokens());
  }
}

package io.willow.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.willow.sql.logical.Lists;
import java.net.URLDecoder;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The statements of a session at which Spark evaluates or discards a cached view. Willow evaluates
 * the view in each job, with the time and the random seed of the first job after such a statement.
 * A job's text carries the history as a SET statement, which is no part of the job's identity.
 */
public record CacheHistory(List<Event> events) {
  public static final CacheHistory EMPTY = new CacheHistory(List.of());

  public static final String SETTING = "willow.cacheHistory";
  private static final String STATEMENT_PREFIX = "SET " + SETTING + "=";
  private static final Pattern STATEMENT =
      Pattern.compile(Pattern.quote(STATEMENT_PREFIX) + "([^;\\s]*+);");
  private static final Pattern EVENT =
      Pattern.compile(
          "(CACHE|UNCACHE|CHANGE)\\|((?:[\\w.*+]|%\\p{XDigit}{2})*+)\\|(?:(\\d{1,15})\\|(\\d{1,18})|(\\d{1,9}))(?:\\|((?:[\\w.*+]|%\\p{XDigit}{2})++))?,");

  public enum Kind {
    CACHE,
    UNCACHE,
    CHANGE
  }

  /** The value of {@code now()} and the non-negative random seed with which a view is evaluated. */
  public record Evaluation(long timeMillis, long seed) {
    public static Evaluation createCurrent() {
      // The setting has at most 18 digits for a seed.
      return new Evaluation(
          System.currentTimeMillis(), ThreadLocalRandom.current().nextLong(1L << 59));
    }
  }

  /**
   * @param jobDistance the number of jobs between the event and the current statement; unused once
   *     {@code evaluation} is known
   * @param settings the SET values that the evaluation uses, as lines {@code name=value}
   */
  public record Event(
      Kind kind, String name, int jobDistance, @Nullable Evaluation evaluation, String settings) {
    /** Returns the settings at the event, given the job's {@code parameters}. */
    public SessionSettings restoreSettings(Map<String, String> parameters) {
      Map<String, String> values = new HashMap<>(parameters);
      settings
          .lines()
          .map(line -> line.split("=", 2))
          .filter(parts -> parts.length == 2)
          .forEach(parts -> values.put(parts[0], parts[1]));
      return new SessionSettings(values);
    }

    private static Event parseEvent(MatchResult match) {
      Kind kind = Kind.valueOf(match.group(1));
      String name = URLDecoder.decode(match.group(2), UTF_8);
      String settings = URLDecoder.decode(Objects.toString(match.group(6), ""), UTF_8);
      return match.group(5) instanceof String distance
          ? new Event(kind, name, Integer.parseInt(distance), null, settings)
          : new Event(
              kind,
              name,
              0,
              new Evaluation(Long.parseLong(match.group(3)), Long.parseLong(match.group(4))),
              settings);
    }

    private String formatEvent() {
      return "%s|%s|%s%s,"
          .formatted(
              kind,
              ViewColumns.encodeText(name),
              evaluation == null ? jobDistance : evaluation.timeMillis + "|" + evaluation.seed,
              settings.isEmpty() ? "" : "|" + ViewColumns.encodeText(settings));
    }
  }

  /** Returns the name that the events of the temporary view {@code name} have. */
  public static String formatTemporaryName(String name) {
    return "temporary." + name;
  }

  /** Returns the history in the text of a job. */
  public static CacheHistory parseJob(String sql) {
    int start = sql.lastIndexOf(STATEMENT_PREFIX);
    Matcher statement = STATEMENT.matcher(sql);
    return start >= 0 && statement.find(start) ? parseValue(statement.group(1)) : EMPTY;
  }

  public static CacheHistory parseValue(String value) {
    return new CacheHistory(EVENT.matcher(value).results().map(Event::parseEvent).toList());
  }

  /** Returns the SET statement with its semicolon. */
  public String formatStatement() {
    return events.stream().map(Event::formatEvent).collect(joining("", STATEMENT_PREFIX, ";"));
  }

  public static boolean isStatement(String text) {
    return text.startsWith(STATEMENT_PREFIX);
  }

  public static String removeStatements(String sql) {
    return STATEMENT.matcher(sql).replaceAll("");
  }

  /** Applies {@link #resolveEvents} to the text of a job. */
  public static String resolveJob(
      String sql, int statementIndex, NavigableMap<Integer, Evaluation> startedJobs) {
    CacheHistory history = parseJob(sql);
    return history.events.isEmpty()
        ? sql
        : sql.replace(
            history.formatStatement(),
            history.resolveEvents(statementIndex, startedJobs).formatStatement());
  }

  /**
   * Gives each event the evaluation of the first of {@code startedJobs} that follows it.
   *
   * @param statementIndex the index of the current statement's first job
   * @param startedJobs by index among the jobs of the script
   */
  public CacheHistory resolveEvents(
      int statementIndex, NavigableMap<Integer, Evaluation> startedJobs) {
    return new CacheHistory(
        Lists.map(
            events,
            event ->
                event.evaluation == null
                        && startedJobs.ceilingEntry(statementIndex - event.jobDistance)
                            instanceof Map.Entry<Integer, Evaluation> job
                    ? new Event(event.kind, event.name, 0, job.getValue(), event.settings)
                    : event));
  }

  /** Returns the history as the statement {@code jobCount} jobs later has it. */
  public CacheHistory addJobs(int jobCount) {
    return new CacheHistory(
        Lists.map(
            events,
            event ->
                new Event(
                    event.kind,
                    event.name,
                    event.jobDistance + jobCount,
                    event.evaluation,
                    event.settings)));
  }

  /** Keeps only the last change of each name, and no event once no view is cached. */
  public CacheHistory addEvent(Kind kind, String name, String settings) {
    Set<String> cachedNames = listCachedNames();
    boolean hasEffect =
        switch (kind) {
          case CACHE -> cachedNames.add(name);
          case UNCACHE -> cachedNames.remove(name);
          case CHANGE -> true;
        };
    if (cachedNames.isEmpty()) {
      return EMPTY;
    }
    if (!hasEffect) {
      return this;
    }
    List<Event> kept =
        Lists.filter(
            events, event -> kind != Kind.CHANGE || event.kind != kind || !event.name.equals(name));
    return new CacheHistory(Lists.concat(kept, List.of(new Event(kind, name, 0, null, settings))));
  }

  private Set<String> listCachedNames() {
    Set<String> names = new HashSet<>();
    for (Event event : events) {
      if (event.kind == Kind.CACHE) {
        names.add(event.name);
      } else if (event.kind == Kind.UNCACHE) {
        names.remove(event.name);
      }
    }
    return names;
  }

  /**
   * Returns the history up to the event that last evaluated {@code view}, which is the history of
   * the views inside it, or null if it is not cached.
   *
   * @param inputFinder returns all names whose change evaluates the view again
   */
  public @Nullable CacheHistory findViewHistory(
      String view, Supplier<Collection<String>> inputFinder) {
    if (!listCachedNames().contains(view)) {
      return null;
    }
    Collection<String> inputs = inputFinder.get();
    return new CacheHistory(
        events.reversed().stream()
            .dropWhile(
                event ->
                    !event.name.equals(view)
                        && !(event.kind == Kind.CHANGE && inputs.contains(event.name)))
            .toList()
            .reversed());
  }
}

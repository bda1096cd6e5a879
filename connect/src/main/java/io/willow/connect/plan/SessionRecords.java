package io.willow.connect.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import io.willow.sql.logical.Lists;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import org.apache.spark.connect.proto.KeyValue;

/**
 * The bounded maps in which a session records its earlier requests. Each is one entry of the {@link
 * SessionLog}, which an earlier release keeps as a setting without an effect.
 */
public enum SessionRecords {
  /** The result of each recent change of the session, by its idempotency key. */
  OUTCOMES("outcomes", 16 << 10),

  /** What a DataFrame's first use has fixed: the values of {@link Annotation}. */
  ANNOTATIONS("annotations", 128 << 10),

  /** The cached views before and after the effect of each recent write, by its job's id. */
  WRITE_EFFECTS("writeEffects", 16 << 10),

  /** The tags of each unfinished write that has tags or metrics, by its operation's id. */
  WRITE_TAGS("writeTags", 64 << 10),

  /** The observed metrics of each recent write that has any, by its operation's id. */
  WRITE_METRICS("writeMetrics", 64 << 10);

  private static final String KEY_PREFIX = "willow.session.records.";

  private final String settingKey;
  private final int maxCharacterCount;

  SessionRecords(String name, int maxCharacterCount) {
    settingKey = KEY_PREFIX + name;
    this.maxCharacterCount = maxCharacterCount;
  }

  public static boolean isRecordEntry(Message entry) {
    return entry instanceof KeyValue setting && setting.getKey().startsWith(KEY_PREFIX);
  }

  private boolean isOwnEntry(Message entry) {
    return entry instanceof KeyValue setting && setting.getKey().equals(settingKey);
  }

  /** Returns a mutable copy, with the oldest record first. */
  public SequencedMap<String, String> readRecords(SessionLog log) {
    SequencedMap<String, String> records = new LinkedHashMap<>();
    for (Message entry : Lists.filter(log.entries(), this::isOwnEntry)) {
      for (String line : ((KeyValue) entry).getValue().lines().toList()) {
        String[] parts = line.split(" ", 2);
        records.put(parts[0], URLDecoder.decode(parts[1], UTF_8));
      }
    }
    return records;
  }

  /** Keeps the newest of {@code records} that fit. Their keys have no white space. */
  public SessionLog writeRecords(SessionLog log, SequencedMap<String, String> records) {
    List<String> lines = new ArrayList<>();
    int characterCount = 0;
    for (Map.Entry<String, String> record : records.reversed().entrySet()) {
      String line = record.getKey() + " " + URLEncoder.encode(record.getValue(), UTF_8) + "\n";
      characterCount += line.length();
      if (characterCount > maxCharacterCount && !lines.isEmpty()) {
        break;
      }
      lines.add(line);
    }
    return new SessionLog(
        Lists.concat(
            Lists.filter(log.entries(), entry -> !isOwnEntry(entry)),
            List.of(
                KeyValue.newBuilder()
                    .setKey(settingKey)
                    .setValue(lines.reversed().stream().collect(Collectors.joining()))
                    .build())));
  }
}

package io.willow.connect.plan;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.CachedViews;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.connect.proto.CallFunction;
import org.apache.spark.connect.proto.CommonInlineUserDefinedFunction;
import org.apache.spark.connect.proto.CreateDataFrameViewCommand;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.KeyValue;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.SQL;
import org.jspecify.annotations.Nullable;

/**
 * The requests that have changed a session, in their order. A job's payload is such a log, followed
 * by the job's own plan, so any coordinator can plan it.
 *
 * @param entries each is a {@link KeyValue}, which resets its key if it has no value, or a {@link
 *     Plan}
 */
public record SessionLog(List<Message> entries) {
  public static final SessionLog EMPTY = new SessionLog(List.of());

  /** The key of a session's first entry, which is no setting. */
  static final String RANDOM_SEED_KEY = "willow.session.randomSeed";

  private static final int SETTING_FIELD = 1;
  private static final int PLAN_FIELD = 2;

  /** Text with one of these words, or with a variable, can use a view without naming it. */
  private static final Set<String> INDIRECT_WORDS = Set.of("identifier", "show", "$");

  /** Returns the log of a new session. */
  public static SessionLog create(long randomSeed) {
    return new SessionLog(
        List.of(
            KeyValue.newBuilder()
                .setKey(RANDOM_SEED_KEY)
                .setValue(Long.toString(randomSeed))
                .build()));
  }

  public byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.useDeterministicSerialization();
    try {
      for (Message entry : entries) {
        output.writeMessage(entry instanceof KeyValue ? SETTING_FIELD : PLAN_FIELD, entry);
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public static SessionLog decode(byte[] bytes) {
    List<Message> entries = new ArrayList<>();
    try {
      for (CodedInputStream input = CodedInputStream.newInstance(bytes); !input.isAtEnd(); ) {
        entries.add(
            input.readTag() >>> 3 == SETTING_FIELD
                ? KeyValue.parseFrom(input.readByteArray())
                : Messages.parseMessage(Plan.parser(), input.readByteArray()));
      }
    } catch (IOException e) {
      throw PlanErrors.createInvalid(
          "The stored Spark Connect session is malformed: " + e.getMessage());
    }
    return new SessionLog(entries);
  }

  /** They are one entry, which overrides the effects of the others on the caches. */
  public CachedViews getCachedViews() {
    return entries.reversed().stream()
        .filter(SessionLog::isCacheEntry)
        .findFirst()
        .map(entry -> CachedViews.parseValue(((KeyValue) entry).getValue()))
        .orElse(CachedViews.EMPTY);
  }

  public SessionLog withCachedViews(CachedViews views) {
    List<Message> changed = new ArrayList<>(entries);
    changed.removeIf(SessionLog::isCacheEntry);
    if (!views.entries().isEmpty()) {
      changed.add(
          KeyValue.newBuilder().setKey(CachedViews.SETTING).setValue(views.formatValue()).build());
    }
    return new SessionLog(changed);
  }

  static boolean isCacheEntry(Message entry) {
    return entry instanceof KeyValue setting && setting.getKey().equals(CachedViews.SETTING);
  }

  /** Returns the log with {@code entry}, and without the entries that no longer have an effect. */
  public SessionLog addEntry(Message entry) {
    if (SessionRecords.isRecordEntry(entry)) {
      throw PlanErrors.createInvalid("The setting " + ((KeyValue) entry).getKey() + " is reserved");
    }
    List<Message> all = Lists.concat(entries, List.of(entry));
    Set<String> viewWords = new HashSet<>();
    for (Message other : all) {
      if (findDefinedView(other) instanceof String name) {
        viewWords.addAll(splitWords(name));
      }
    }
    return new SessionLog(selectEntries(all, viewWords));
  }

  /** Returns the entries that {@code plan} may depend on, followed by {@code plan}. */
  SessionLog prepareJob(Plan plan) {
    Map<String, String> annotations = SessionRecords.ANNOTATIONS.readRecords(this);
    return new SessionLog(
        Lists.map(
            Lists.concat(listDependencies(plan), List.of(plan)),
            entry -> Annotation.annotateRelations(entry, annotations)));
  }

  public List<Message> listDependencies(Plan plan) {
    return plan.getRoot().hasCatalog()
        ? listChanges()
        : selectEntries(listChanges(), listWords(plan));
  }

  /** Returns whether {@code plan}, or a view that it may read, has or names such a function. */
  public boolean callsNondeterministicFunction(Plan plan) {
    Set<String> words = new HashSet<>();
    List<String> registeredNames = new ArrayList<>();
    for (Message entry : Lists.concat(listDependencies(plan), List.of(plan))) {
      words.addAll(listWords(entry));
      for (Message message : Messages.listMessages(entry)) {
        switch (message) {
          case CommonInlineUserDefinedFunction function when !function.getDeterministic() -> {
            if (!(entry instanceof Plan command && command.getCommand().hasRegisterFunction())) {
              return true;
            }
            registeredNames.add(function.getFunctionName());
          }
          case Expression.UnresolvedFunction call ->
              words.addAll(splitWords(call.getFunctionName()));
          case CallFunction call -> words.addAll(splitWords(call.getFunctionName()));
          default -> {}
        }
      }
    }
    return registeredNames.stream().anyMatch(name -> words.containsAll(splitWords(name)));
  }

  /** Returns the entries without those of {@link SessionRecords}. */
  public List<Message> listChanges() {
    return Lists.filter(entries, entry -> !SessionRecords.isRecordEntry(entry));
  }

  /** Omits overridden settings, and the views of DataFrames that no later text may read. */
  private static List<Message> selectEntries(List<Message> entries, Set<String> usedWords) {
    // A view of SQL text reads the latest definition of each view, also of a later one.
    Set<String> sqlWords = new HashSet<>();
    for (Message entry : entries) {
      if (entry instanceof Plan plan && PlanIndex.isSql(plan.getRoot())) {
        sqlWords.addAll(listWords(plan));
      }
    }
    Set<String> words = new HashSet<>(usedWords);
    Set<String> overriddenKeys = new HashSet<>();
    List<Message> selected = new ArrayList<>();
    for (Message entry : entries.reversed()) {
      if (entry instanceof KeyValue setting) {
        if (overriddenKeys.add(setting.getKey())) {
          selected.add(entry);
        }
        continue;
      }
      if (findDefinedView(entry) instanceof String name) {
        boolean isUsed =
            INDIRECT_WORDS.stream()
                    .anyMatch(word -> words.contains(word) || sqlWords.contains(word))
                || splitWords(name).stream()
                    .allMatch(word -> words.contains(word) || sqlWords.contains(word));
        if (!isUsed) {
          continue;
        }
      }
      if ((findDefinedView(entry) instanceof String name ? name : findDroppedView(entry))
              instanceof String ended
          && !isPartOfOtherName(ended, entries)) {
        words.remove(ended);
      }
      words.addAll(listWords(entry));
      overriddenKeys.clear();
      selected.add(entry);
    }
    return List.copyOf(selected.reversed());
  }

  private static boolean isPartOfOtherName(String word, List<Message> entries) {
    return entries.stream()
        .anyMatch(
            entry ->
                findDefinedView(entry) instanceof String name
                    && !name.equals(word)
                    && name.contains(word)
                    && splitWords(name).contains(word));
  }

  static @Nullable String findDefinedView(Message entry) {
    if (!(entry instanceof Plan plan && plan.getCommand().hasCreateDataframeView())) {
      return null;
    }
    CreateDataFrameViewCommand view = plan.getCommand().getCreateDataframeView();
    return formatViewName(view.getName(), view.getIsGlobal());
  }

  static @Nullable String findDroppedView(Message entry) {
    if (entry instanceof Plan plan && plan.getRoot().getCatalog().hasDropTempView()) {
      return formatViewName(plan.getRoot().getCatalog().getDropTempView().getViewName(), false);
    }
    return entry instanceof Plan plan && plan.getRoot().getCatalog().hasDropGlobalTempView()
        ? formatViewName(plan.getRoot().getCatalog().getDropGlobalTempView().getViewName(), true)
        : null;
  }

  private static String formatViewName(String name, boolean isGlobal) {
    List<String> parts = ColumnReferences.splitName(name);
    if (parts.size() > 1) {
      throw PlanErrors.createInvalid(
          "The name of a temporary view cannot have a database: " + name);
    }
    return (isGlobal ? "global_temp." : "") + parts.getFirst().toLowerCase(Locale.ROOT);
  }

  /** Returns the words of all texts in {@code root} that can name a table. */
  static Set<String> listWords(Message root) {
    Set<String> words = new HashSet<>();
    for (Message message : Messages.listMessages(root)) {
      String text =
          switch (message) {
            case SQL sql -> sql.getQuery();
            case Expression.ExpressionString expression -> expression.getExpression();
            case Read.NamedTable table -> table.getUnparsedIdentifier();
            case Plan plan when plan.getCommand().hasWriteOperation() ->
                plan.getCommand().getWriteOperation().getTable().getTableName();
            case Plan plan ->
                plan.getCommand().getWriteOperationV2().getTableName()
                    + " "
                    + plan.getCommand().getMergeIntoTableCommand().getTargetTableName();
            default -> "";
          };
      words.addAll(splitWords(text));
      if (text.contains("${")) {
        words.add("$");
      }
    }
    return words;
  }

  static Set<String> splitWords(String text) {
    return text.isEmpty()
        ? Set.of()
        : Arrays.stream(text.toLowerCase(Locale.ROOT).split("\\W+"))
            .filter(word -> !word.isEmpty())
            .collect(Collectors.toSet());
  }
}

package io.willow.connect.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.FragmentParser;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.Definition;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Session;
import io.willow.sql.syntax.QueryNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.spark.connect.proto.CallFunction;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.ExpressionCommon;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.RelationCommon;
import org.apache.spark.connect.proto.SQL;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes cached DataFrames inside plans. Each is a hidden temporary view, whose name is a
 * digest of its plan and of the definitions that the plan uses. So a session keeps only that name,
 * and each plan that contains the DataFrame defines the view. See journal/cache-table.md.
 */
final class CachedFrames {
  private static final int DIGEST_LENGTH = 36;
  private static final int MAX_COMBINED_VARIABLES = 8;

  private final Session session;
  private final Set<String> cachedNames = new HashSet<>();
  private final Set<String> cachedPlanDigests = new HashSet<>();
  private final IdentityHashMap<Message, String> planDigests = new IdentityHashMap<>();

  /** The entry that has defined each temporary view, by its root, and each {@link Definition}. */
  private final IdentityHashMap<Object, Plan> definingEntries = new IdentityHashMap<>();

  CachedFrames(Session session, CachedViews cachedViews) {
    this.session = session;
    for (CachedViews.Entry entry : cachedViews.entries()) {
      if (entry.isFrame()) {
        String name = entry.listNameParts().getFirst();
        cachedNames.add(name);
        cachedPlanDigests.add(name.substring(Math.max(0, name.length() - DIGEST_LENGTH)));
      }
    }
  }

  boolean isEmpty() {
    return cachedNames.isEmpty();
  }

  /** Call after the session has applied {@code entry}. */
  void recordDefinitions(Plan entry) {
    session
        .getTableScope()
        .temporaryViews()
        .values()
        .forEach(view -> definingEntries.putIfAbsent(view.getRoot(), entry));
    session.getDefinitions().values().forEach(value -> definingEntries.putIfAbsent(value, entry));
  }

  /** Takes linear time for all relations of a plan together, unlike {@link #findCachedName}. */
  boolean mayBeCached(Relation relation) {
    return !isEmpty() && cachedPlanDigests.contains(digestPlan(relation));
  }

  @Nullable String findCachedName(Relation relation, QueryNode query) {
    String name = deriveName(relation, query, /* hasOwnValues= */ false);
    return cachedNames.contains(name) ? name : null;
  }

  /**
   * Returns a name that is equal for DataFrames that compute the same rows, in every replay of the
   * session. {@code query} has the sources of {@code relation}.
   *
   * @param hasOwnValues whether the catalog shows that an equal DataFrame has other rows. It only
   *     matters for a DataFrame that is not cached yet
   */
  String deriveName(Relation relation, QueryNode query, boolean hasOwnValues) {
    ParsedQuery parsed = session.wrapQuery(query);
    List<String> context = new ArrayList<>(parsed.listTableNames());
    context.add(session.getSettings().createDialect(Instant.EPOCH).toString());
    parsed.listTemporaryViews().entrySet().stream()
        .filter(view -> !CachedViews.isFrameName(view.getValue()))
        .map(view -> digestDefinition(view.getKey().getRoot()))
        .forEach(context::add);
    Set<String> words = new HashSet<>();
    Set<String> functionWords = new HashSet<>();
    for (Message message : Messages.listMessages(relation)) {
      String text = new FragmentParser(session, 0).substituteVariables(getText(message));
      if (!text.equals(getText(message))) {
        context.add(text);
      }
      words.addAll(SessionLog.splitWords(text));
      if (!(message instanceof Expression.UnresolvedAttribute)) {
        functionWords.addAll(SessionLog.splitWords(text));
      }
    }
    List<String> variables = new ArrayList<>();
    for (Map.Entry<String, Definition> definition : session.getDefinitions().entrySet()) {
      boolean isFunction = Definition.isFunctionKey(definition.getKey());
      if ((isFunction ? functionWords : words)
          .containsAll(SessionLog.splitWords(definition.getKey()))) {
        (isFunction ? context : variables).add(digestDefinition(definition.getValue()));
      }
    }
    List<String> ownContext = Lists.concat(context, List.of(listPlanIds(relation).toString()));
    List<String> sharedContext = dependsOnPlanIds(relation, query) ? ownContext : context;
    // A DataFrame was valid when it was cached, so a later variable is hidden by its columns.
    for (List<String> earlierVariables :
        mayBeCached(relation) ? listSubsets(variables) : List.<List<String>>of()) {
      for (List<String> candidate : List.of(ownContext, sharedContext)) {
        String name = formatName(relation, Lists.concat(candidate, earlierVariables));
        if (cachedNames.contains(name)) {
          return name;
        }
      }
    }
    return formatName(relation, Lists.concat(hasOwnValues ? ownContext : sharedContext, variables));
  }

  private String formatName(Relation relation, List<String> context) {
    return CachedViews.FRAME_PREFIX
        + digestText(context.stream().distinct().sorted().toList().toString())
        + digestPlan(relation);
  }

  /** Of more than {@link #MAX_COMBINED_VARIABLES}, returns only all and none. */
  private static List<List<String>> listSubsets(List<String> variables) {
    if (variables.size() > MAX_COMBINED_VARIABLES) {
      return List.of(variables, List.of());
    }
    List<List<String>> subsets = List.of(List.of());
    for (String variable : variables.stream().sorted().toList()) {
      subsets =
          Lists.concat(
              Lists.map(subsets, subset -> Lists.concat(subset, List.of(variable))), subsets);
    }
    return subsets;
  }

  /** Random seeds derive from plan ids, and df["a"] refers to one. */
  private static boolean dependsOnPlanIds(Message plan, QueryNode query) {
    return ParsedQuery.callsRand(query)
        || Messages.listMessages(plan).stream()
            .anyMatch(message -> !(message instanceof RelationCommon) && hasPlanId(message));
  }

  private static boolean hasPlanId(Message message) {
    return message.getAllFields().keySet().stream()
        .anyMatch(field -> field.getName().equals("plan_id"));
  }

  private static List<Long> listPlanIds(Message root) {
    return Messages.listMessages(root).stream()
        .filter(RelationCommon.class::isInstance)
        .map(common -> ((RelationCommon) common).getPlanId())
        .toList();
  }

  /** Returns the text in which {@code message} can name a function or a variable. */
  private static String getText(Message message) {
    return switch (message) {
      case SQL sql -> sql.getQuery();
      case Expression.ExpressionString expression -> expression.getExpression();
      case Expression.UnresolvedAttribute column -> column.getUnparsedIdentifier();
      case Expression.UnresolvedFunction call -> call.getFunctionName();
      case CallFunction call -> call.getFunctionName();
      default -> "";
    };
  }

  private String digestDefinition(Object definition) {
    Plan entry = requireNonNull(definingEntries.get(definition));
    // Registering an equal DataFrame again keeps the caches that read the view.
    if (SessionLog.findDefinedView(entry) instanceof String name
        && definition instanceof QueryNode query
        && !dependsOnPlanIds(entry, query)) {
      return name + digestPlan(entry.getCommand().getCreateDataframeView().getInput());
    }
    return digestPlan(entry) + listPlanIds(entry);
  }

  /** Omits plan ids and the client's call sites. Protobuf's hash codes differ between processes. */
  private String digestPlan(Message message) {
    if (planDigests.get(message) instanceof String known) {
      return known;
    }
    Map<Integer, List<String>> valuesByFieldNumber = new TreeMap<>();
    for (var field : message.getAllFields().entrySet()) {
      Object value = field.getValue();
      if (!(value instanceof RelationCommon || value instanceof ExpressionCommon)) {
        List<String> digests = new ArrayList<>();
        for (Object item : value instanceof List<?> items ? items : List.of(value)) {
          digests.add(
              switch (item) {
                case Expression.Literal literal -> digestBytes(literal.toByteArray());
                case Message child -> digestPlan(child);
                case ByteString bytes -> digestBytes(bytes.toByteArray());
                default -> digestText(item.toString());
              });
        }
        // A map's entries have another order after each serialization.
        if (field.getKey().isMapField()) {
          digests.sort(null);
        }
        valuesByFieldNumber.put(field.getKey().getNumber(), digests);
      }
    }
    String digest = digestText(valuesByFieldNumber.toString());
    planDigests.put(message, digest);
    return digest;
  }

  private static String digestText(String text) {
    return digestBytes(text.getBytes(UTF_8));
  }

  private static String digestBytes(byte[] bytes) {
    return UUID.nameUUIDFromBytes(bytes).toString();
  }
}

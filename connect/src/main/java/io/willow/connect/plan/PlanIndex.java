package io.willow.connect.plan;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.willow.columnar.Hashing;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.FragmentParser;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Session;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.CommonTable;
import io.willow.sql.syntax.QueryNode.DeferredQuery;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.spark.connect.proto.CallFunction;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.LateralJoin;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.connect.proto.WithRelations;
import org.jspecify.annotations.Nullable;

/**
 * What one pass over a plan finds without the catalog: the tables that it reads, its parsed SQL
 * fragments and its repeated DataFrames. It also gives each expression a span, in the order of a
 * text, since the binder tells random calls, subqueries and lateral aliases apart by their spans.
 */
public final class PlanIndex {
  /** A write to a table that only a subquery reads does not refresh a cache. */
  private record Source(Node node, int subqueryDepth) {}

  /** The indexes in {@link #sources} of a relation's own, and the depth of that relation. */
  private record SourceRange(int start, int end, int subqueryDepth) {}

  final SessionSettings settings;
  private final Session session;
  private final CachedFrames frames;
  private final List<Source> sources = new ArrayList<>();
  private final IdentityHashMap<Relation, SourceRange> sourceRanges = new IdentityHashMap<>();
  private final IdentityHashMap<Relation, String> cachedNames = new IdentityHashMap<>();
  private final IdentityHashMap<Message, Span> spans = new IdentityHashMap<>();
  private final IdentityHashMap<Message, Node> parsedNodes = new IdentityHashMap<>();
  private final IdentityHashMap<Relation, List<RelationNode>> readTables = new IdentityHashMap<>();
  private final Map<Relation, Relation> firstOccurrences = new HashMap<>();
  private final Set<Relation> repeatedRelations = new HashSet<>();
  private final Map<Long, Relation> subqueriesByPlanId = new HashMap<>();
  private final Set<Long> referencedPlanIds = new HashSet<>();
  private final @Nullable Long sessionSeed;
  private int position;
  private int subqueryDepth;

  /** The seed of the current DataFrame's next fragment of SQL text. */
  private @Nullable Long fragmentSeed;

  /**
   * The indexes of one statement and its views must not overlap in their positions.
   *
   * <p>Spark fixes the random seeds of a DataFrame's expressions and SQL text once. Here they
   * derive from {@code sessionSeed} and the DataFrame's plan id, unless it has an {@link
   * Annotation#RANDOM_SEED}.
   */
  PlanIndex(Session session, CachedFrames frames, int firstPosition, @Nullable Long sessionSeed) {
    this.frames = frames;
    this.sessionSeed = sessionSeed;
    this.session = session;
    settings = session.getSettings();
    position = firstPosition;
  }

  int getEndPosition() {
    return position;
  }

  /** Returns the query that binds {@code relation}, after adding it to this index. */
  QueryNode createQuery(Relation relation) {
    return createQuery(relation, /* keepsOrder= */ false);
  }

  /** If {@code keepsOrder}, local rows and ranges keep their order, which costs a sort. */
  QueryNode createQuery(Relation relation, boolean keepsOrder) {
    int sourceCount = sources.size();
    int start = position++;
    addMessage(relation);
    return new DeferredQuery(
        new Span(start, position++),
        listSourcesFrom(sourceCount),
        binder -> {
          var outputs =
              new RelationTranslator(new FrameBinder(binder, this, null))
                  .translateOutputs(relation);
          return keepsOrder ? binder.keepInputOrder(outputs) : outputs;
        });
  }

  private List<Node> listSourcesFrom(int startIndex) {
    Set<Node> direct = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Node> nested = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Node> nodes = new ArrayList<>();
    for (Source source : sources.subList(startIndex, sources.size())) {
      if (source.subqueryDepth == subqueryDepth) {
        if (direct.add(source.node)) {
          nodes.add(source.node);
        }
      } else if (nested.add(source.node)) {
        nodes.add(
            new ExpressionNode.Exists(
                Syntax.NO_SPAN,
                new DeferredQuery(
                    Syntax.NO_SPAN,
                    List.of(source.node),
                    _ -> {
                      throw new IllegalStateException("The sources of a query are not bound");
                    })));
      }
    }
    return nodes;
  }

  private void addSource(Node node) {
    sources.add(new Source(node, subqueryDepth));
  }

  private void addSubquery(Relation subquery) {
    subqueryDepth++;
    addMessage(subquery);
    subqueryDepth--;
  }

  /** Defines the hidden view of {@code relation} if it is cached. Its sources are the last ones. */
  private void addCachedFrame(Relation relation, int sourceIndex) {
    DeferredQuery query =
        new DeferredQuery(
            getSpan(relation),
            listSourcesFrom(sourceIndex),
            binder ->
                binder.keepInputOrder(
                    CachedRows.selectStoredColumns(
                        new RelationTranslator(new FrameBinder(binder, this, null))
                            .translateRelation(relation))));
    if (frames.findCachedName(relation, query) instanceof String name) {
      cachedNames.put(relation, name);
      session.defineFrame(name, query);
      addSource(new RelationNode.TableName(Syntax.NO_SPAN, List.of(name)));
    }
  }

  /** Returns the hidden view of {@code relation}, or null if it is not cached. */
  @Nullable String findCachedName(Relation relation) {
    return cachedNames.isEmpty() ? null : cachedNames.get(getFirstOccurrence(relation));
  }

  void addMessage(Message message) {
    if (message instanceof Relation relation
        && firstOccurrences.putIfAbsent(relation, relation) instanceof Relation first) {
      SourceRange range = requireNonNull(sourceRanges.get(first));
      for (Source source : List.copyOf(sources.subList(range.start, range.end))) {
        sources.add(
            new Source(source.node, source.subqueryDepth - range.subqueryDepth + subqueryDepth));
      }
      // Without a plan id, equal relations are different DataFrames that need no more spans.
      if (relation.getCommon().hasPlanId()) {
        repeatedRelations.add(relation);
      }
      return;
    }
    int start = position++;
    int sourceIndex = sources.size();
    Long outerSeed = fragmentSeed;
    if (message instanceof Relation relation) {
      fragmentSeed = deriveSeed(relation);
    }
    switch (message) {
      case Expression.Literal _ -> {}
      case Expression.UnresolvedAttribute column when column.hasPlanId() ->
          referencedPlanIds.add(column.getPlanId());
      case Expression.UnresolvedStar star when star.hasPlanId() ->
          referencedPlanIds.add(star.getPlanId());
      case Expression expression when expression.hasExpressionString() -> {
        String text = expression.getExpressionString().getExpression();
        addParsedNode(expression, createParser(text).parseExpression(text));
      }
      case Relation relation when relation.hasRead() || relation.hasCachedRemoteRelation() -> {
        Span span = new Span(start, start);
        List<RelationNode> tables =
            relation.hasRead()
                ? new Sources(settings).translateRead(span, relation)
                : List.of(
                    new RelationNode.TableName(
                        span,
                        Checkpoint.parseId(relation.getCachedRemoteRelation().getRelationId())
                            .getTableParts()));
        readTables.put(relation, tables);
        tables.forEach(this::addSource);
      }
      case Relation relation when isSql(relation) -> {
        if (!(parseSql(relation, /* beginsStatement= */ false)
            instanceof Statement.Select select)) {
          throw PlanErrors.createInvalid("Only a query can be the input of a DataFrame operation");
        }
        addParsedNode(relation, select.query());
      }
      case WithRelations with -> {
        addMessage(with.getRoot());
        for (Relation reference : with.getReferencesList()) {
          subqueriesByPlanId.put(reference.getCommon().getPlanId(), reference);
          addSubquery(reference);
        }
      }
      case LateralJoin join -> {
        addMessage(join.getLeft());
        addSubquery(join.getRight());
        addMessage(join.getJoinCondition());
      }
      default -> {
        if (message instanceof Expression.UnresolvedFunction call) {
          addFunction(call.getFunctionName(), call.getArgumentsCount());
        } else if (message instanceof CallFunction call) {
          addFunction(call.getFunctionName(), call.getArgumentsCount());
        }
        Messages.listChildren(message).forEach(this::addMessage);
      }
    }
    spans.put(message, new Span(start, position++));
    if (message instanceof Relation relation) {
      fragmentSeed = outerSeed;
      if (frames.mayBeCached(relation)) {
        addCachedFrame(relation, sourceIndex);
      }
      sourceRanges.put(relation, new SourceRange(sourceIndex, sources.size(), subqueryDepth));
    }
  }

  private @Nullable Long deriveSeed(Relation relation) {
    if (Annotation.RANDOM_SEED.findValue(relation) instanceof String seed) {
      return Hashing.hashLong(Long.parseLong(seed));
    }
    return sessionSeed == null || !relation.getCommon().hasPlanId()
        ? null
        : Hashing.hashLong(sessionSeed + relation.getCommon().getPlanId());
  }

  /** A job needs the persistent functions that it calls in its snapshot, as it does tables. */
  private void addFunction(String name, int argumentCount) {
    if (FunctionTranslator.translateCall(
            Syntax.NO_SPAN,
            name.toLowerCase(Locale.ROOT),
            Collections.nCopies(argumentCount, Syntax.NULL),
            /* isDistinct= */ false)
        instanceof ExpressionNode.FunctionCall call) {
      addSource(call);
    }
  }

  private void addParsedNode(Message message, Node node) {
    parsedNodes.put(message, node);
    addSource(node);
  }

  private FragmentParser createParser(String text) {
    FragmentParser parser = new FragmentParser(session, position).withRandomSeed(fragmentSeed);
    if (fragmentSeed != null) {
      fragmentSeed = Hashing.hashLong(~fragmentSeed);
    }
    position += parser.substituteVariables(text).length() + 1;
    return parser;
  }

  /** Returns whether {@code relation} is a result of {@code spark.sql}. */
  public static boolean isSql(Relation relation) {
    return relation.hasSql() || relation.getWithRelations().getRoot().hasSql();
  }

  public static SQL getSql(Relation relation) {
    return relation.hasSql() ? relation.getSql() : relation.getWithRelations().getRoot().getSql();
  }

  @SuppressWarnings("deprecation") // Clients before 4.0 send literals.
  private FragmentParser addArguments(FragmentParser parser, SQL sql) {
    Map<String, ExpressionNode> named = new HashMap<>();
    sql.getArgsMap()
        .forEach((name, value) -> named.put(name, Literals.translateLiteral(value, settings)));
    new TreeMap<>(sql.getNamedArgumentsMap())
        .forEach((name, value) -> named.put(name, translateStandalone(value)));
    return parser.withArguments(
        named,
        Lists.concat(
            Lists.map(sql.getPosArgsList(), value -> Literals.translateLiteral(value, settings)),
            Lists.map(sql.getPosArgumentsList(), this::translateStandalone)));
  }

  /** Applies SET, USE, a temporary view and the like. Returns false for any other statement. */
  boolean tryApplySql(Relation relation) {
    return relation.hasSql()
        && addArguments(new FragmentParser(session, 0), relation.getSql())
            .tryApplyStatement(relation.getSql().getQuery());
  }

  /** With {@code beginsStatement}, the text is the statement's source, so errors have positions. */
  Statement parseSql(Relation relation, boolean beginsStatement) {
    SQL sql = getSql(relation);
    FragmentParser shifted = createParser(sql.getQuery());
    FragmentParser parser =
        addArguments(beginsStatement ? new FragmentParser(session, 0) : shifted, sql);
    Statement statement =
        beginsStatement
            ? parser.beginStatement(sql.getQuery())
            : parser.parseStatement(sql.getQuery());
    // Any other statement runs only once, and a random value without a seed needs no shuffle.
    if (beginsStatement
        && statement instanceof Statement.Select query
        && ParsedQuery.callsRand(query.query())) {
      statement = parser.withRandomSeed(deriveSeed(relation)).beginStatement(sql.getQuery());
    }
    if (!relation.hasWithRelations()) {
      return statement;
    }
    if (!(statement instanceof Statement.Select select)) {
      throw PlanErrors.createUnsupported(
          "A DataFrame as an argument of a statement other than a query");
    }
    List<CommonTable> tables = new ArrayList<>();
    for (Relation reference : relation.getWithRelations().getReferencesList()) {
      // The query is a source of the WITH, which also hides its name.
      PlanIndex own = new PlanIndex(session, frames, position, sessionSeed);
      tables.add(
          new CommonTable(
              reference.getSubqueryAlias().getAlias().toLowerCase(Locale.ROOT),
              List.of(),
              own.createQuery(reference)));
      position = own.position;
    }
    return new Statement.Select(new QueryNode.With(select.query().span(), tables, select.query()));
  }

  /** Translates an expression that is no part of a DataFrame, so its columns have only names. */
  ExpressionNode translateStandalone(Expression expression) {
    addMessage(expression);
    return new ExpressionTranslator(this, null).translateValue(expression);
  }

  Span getSpan(Message message) {
    return spans.getOrDefault(message, Syntax.NO_SPAN);
  }

  Node getParsedNode(Message message) {
    return requireNonNull(parsedNodes.get(message));
  }

  List<RelationNode> getReadTables(Relation relation) {
    return requireNonNull(readTables.get(relation));
  }

  /** Returns the equal relation whose messages this index knows. */
  Relation getFirstOccurrence(Relation relation) {
    return firstOccurrences.getOrDefault(relation, relation);
  }

  /** Returns whether anything but its one reader refers to {@code relation}. */
  boolean isReferenced(Relation relation) {
    return isRepeated(relation)
        || findCachedName(relation) != null
        || referencedPlanIds.contains(relation.getCommon().getPlanId());
  }

  boolean isRepeated(Relation relation) {
    return repeatedRelations.contains(relation);
  }

  Relation getSubquery(long planId) {
    if (subqueriesByPlanId.get(planId) instanceof Relation relation) {
      return relation;
    }
    throw PlanErrors.createInvalid("The plan lacks the subquery with the plan id " + planId);
  }
}

package io.willow.sql.binder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.ViewOrigin;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the columns of a view when its inputs change. The text of a stored view whose query repeats
 * a column name, which SQL cannot select, lists the names in a setting. As in Spark, the n-th
 * column of a name stays the n-th.
 */
public final class ViewOutputs {
  private static final String SETTING = "willow.view.queryColumns";

  /** The temporary view that is being bound as it was at its creation. */
  private static final ScopedValue<ParsedQuery> ORIGINAL_VIEW = ScopedValue.newInstance();

  private ViewOutputs() {}

  /** Returns the statement that precedes {@code SELECT * FROM (query) AS alias(columns)}. */
  public static String formatSetting(List<String> queryNames) {
    return "SET "
        + SETTING
        + "="
        + String.join(
            ",", Lists.map(queryNames, name -> URLEncoder.encode(name, UTF_8).replace("-", "%2D")))
        + "; ";
  }

  static BoundQuery bindView(Environment environment) {
    if (environment.source().getOrigin() instanceof ViewOrigin origin) {
      List<String> names = findCreationNames(origin, environment);
      BoundQuery query = QueryBinder.bindQuery(origin.getQuery(), environment);
      return FromBinder.applyAlias(
          names == null ? query : selectColumns(query, names),
          "",
          origin.getColumnAliases(),
          environment);
    }
    QueryNode root = environment.source().getRoot();
    if (!(environment.getSettings().findValue(SETTING).orElse(null) instanceof String queryNames)
        || !(root instanceof QueryNode.Select select
            && select.from() instanceof RelationNode.AliasedRelation alias)) {
      return QueryBinder.bindQuery(root, environment);
    }
    return FromBinder.applyAlias(
        selectColumns(
            FromBinder.bindFrom(alias.input(), environment),
            Lists.map(List.of(queryNames.split(",", -1)), name -> URLDecoder.decode(name, UTF_8))),
        alias.name(),
        alias.columns(),
        environment);
  }

  /** Returns null if the columns of the temporary view's query are as at its creation. */
  private static @Nullable List<String> findCreationNames(
      ViewOrigin origin, Environment environment) {
    if (origin.findPinnedNames() instanceof List<String> names) {
      return names;
    }
    return environment.source().findOriginalQuery() instanceof ParsedQuery original
        ? origin.computeColumnNames(() -> listOriginalNames(original, environment))
        : null;
  }

  /**
   * Returns null unless an original view is being bound, and its script has changed {@code table}.
   */
  static @Nullable Schema findOriginalSchema(String table, Environment environment) {
    if (!ORIGINAL_VIEW.isBound()) {
      return null;
    }
    return ORIGINAL_VIEW
        .get()
        .findFormerSchemaKey(table)
        .map(
            key ->
                environment
                    .context()
                    .findFormerSchema(key)
                    .orElseThrow(
                        () ->
                            Errors.createInvalid("The former schema of " + table + " has expired")))
        .filter(schema -> schema.size() > 0)
        .orElse(null);
  }

  /** Returns null if another script has dropped an original input. */
  private static @Nullable List<String> listOriginalNames(
      ParsedQuery original, Environment environment) {
    try {
      return Lists.map(
          ScopedValue.where(ORIGINAL_VIEW, original)
              .call(
                  () ->
                      QueryBinder.bindQuery(original, environment.context(), new ColumnAllocator()))
              .columns(),
          NamedColumn::name);
    } catch (WillowException e) {
      if (e.code() == ErrorCode.TABLE_NOT_FOUND) {
        return null;
      }
      throw new WillowException(
          e.code(),
          "Cannot determine the columns that a temporary view had at its creation, so create it again: "
              + e.getMessage(),
          e);
    }
  }

  /** Returns the columns with the {@code names} that {@code query} had at a view's creation. */
  public static BoundQuery selectColumns(BoundQuery query, List<String> names) {
    List<NamedColumn> remaining = new ArrayList<>(query.columns());
    List<NamedColumn> selected = new ArrayList<>();
    for (String name : names) {
      selected.add(
          remaining.stream()
              .filter(column -> column.name().equalsIgnoreCase(name))
              .findFirst()
              .orElseThrow(
                  () ->
                      Errors.createInvalid(
                          "Column " + name + " of the view's query no longer exists")));
      remaining.remove(selected.getLast());
    }
    for (NamedColumn column : remaining) {
      if (names.stream().anyMatch(column.name()::equalsIgnoreCase)) {
        throw Errors.createInvalid(
            "Column "
                + column.name()
                + " of the view's query is ambiguous, because one of its inputs has gained a column of that name. Create the view again");
      }
    }
    return new BoundQuery(query.relation(), selected, query.order());
  }
}

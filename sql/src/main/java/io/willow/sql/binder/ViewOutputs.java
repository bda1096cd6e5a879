package io.willow.sql.binder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Fixes the columns of a stored view whose query repeats a column name, which SQL cannot select.
 * The view's text lists the names in a setting. As in Spark, the n-th column of a name stays the
 * n-th.
 */
public final class ViewOutputs {
  private static final String SETTING = "willow.view.queryColumns";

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
    QueryNode root = environment.source().getRoot();
    if (!(environment.getSettings().findValue(SETTING).orElse(null) instanceof String queryNames)
        || !(root instanceof QueryNode.Select select
            && select.from() instanceof RelationNode.AliasedRelation alias)) {
      return QueryBinder.bindQuery(root, environment);
    }
    BoundQuery query = FromBinder.bindFrom(alias.input(), environment);
    List<NamedColumn> remaining = new ArrayList<>(query.columns());
    List<NamedColumn> selected = new ArrayList<>();
    for (String encodedName : queryNames.split(",", -1)) {
      String name = URLDecoder.decode(encodedName, UTF_8);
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
    return FromBinder.applyAlias(
        new BoundQuery(query.relation(), selected, query.order()),
        alias.name(),
        alias.columns(),
        environment);
  }
}

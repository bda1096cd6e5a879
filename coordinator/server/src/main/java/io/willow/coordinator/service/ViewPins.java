package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.api.ColumnInfo;
import io.willow.api.QueryResult;
import io.willow.sql.script.Script;
import io.willow.sql.session.ViewColumns;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/**
 * Fixes the columns of a script's temporary views before another session can change their tables.
 * No job binds a view at its creation, so a query without rows does.
 */
final class ViewPins {
  private final Function<String, QueryResult> queryExecutor;
  private final Set<String> probedKeys = new HashSet<>();
  private final StringBuilder statements = new StringBuilder();

  ViewPins(Function<String, QueryResult> queryExecutor) {
    this.queryExecutor = queryExecutor;
  }

  /** Pins the views that precede {@code job}. Call once the jobs before it have ended. */
  void pinViews(Script.Job job) {
    job.getUnpinnedViews()
        .forEach(
            (key, view) -> {
              if (probedKeys.add(key)) {
                pinView(job.getPrefix() + statements + ViewColumns.formatProbe(view, key), key);
              }
            });
  }

  private void pinView(String probe, String key) {
    try (QueryResult result = queryExecutor.apply(probe)) {
      result.rows().transferTo(OutputStream.nullOutputStream());
      statements.append(
          ViewColumns.formatPin(key, result.columns().stream().map(ColumnInfo::name).toList()));
    } catch (IOException e) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          "The columns of a temporary view were lost: " + e.getMessage(),
          e);
    } catch (ApiException e) {
      // The first statement that reads an invalid view reports it.
      if (e.getKind() == ApiException.Kind.UNAVAILABLE) {
        throw e;
      }
    }
  }

  /** Returns {@code sql}, a text of {@code job}, with the pins after its session statements. */
  String addPins(Script.Job job, String sql) {
    return statements.isEmpty()
        ? sql
        : new StringBuilder(sql).insert(job.getPrefix().length(), statements).toString();
  }
}

package io.willow.connect.plan;

import com.google.protobuf.Message;
import io.willow.sql.session.TableScope;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.RelationCommon;

/**
 * A DataFrame may become the temporary view with the name of its own input. Its plan would then
 * read that view, and so apply its operations twice.
 */
public final class ShadowingViews {
  private ShadowingViews() {}

  /** Replaces each such DataFrame in {@code request} by a read of its view. */
  public static <T extends Message> T replaceFrames(T request, SessionLog log) {
    Map<Long, String> views = listViews(log);
    if (views.isEmpty()) {
      return request;
    }
    T replaced =
        Messages.replaceRelations(
            request,
            relation -> views.containsKey(getPlanId(relation)),
            relation -> {
              Relation.Builder read = Relation.newBuilder().setCommon(relation.getCommon());
              read.getReadBuilder()
                  .getNamedTableBuilder()
                  .setUnparsedIdentifier(
                      TableScope.quoteName(views.getOrDefault(getPlanId(relation), "")));
              return read.build();
            });
    return hasReferencedFrames(replaced) ? replaced : request;
  }

  /**
   * Returns the names of the current views that name themselves, by the plan ids of their
   * DataFrames.
   */
  private static Map<Long, String> listViews(SessionLog log) {
    Map<Long, String> views = new HashMap<>();
    for (Message entry : log.entries()) {
      if (SessionLog.findDefinedView(entry) instanceof String name) {
        views.values().remove(name);
        Relation input = ((Plan) entry).getCommand().getCreateDataframeView().getInput();
        if (input.getCommon().hasPlanId() && SessionLog.listWords(input).contains(name)) {
          views.put(getPlanId(input), name);
        }
      } else if (SessionLog.findDroppedView(entry) instanceof String name) {
        views.values().remove(name);
      } else {
        // A statement that names the view may have replaced or dropped it.
        views.values().removeAll(SessionLog.listWords(entry));
      }
    }
    return views;
  }

  private static long getPlanId(Relation relation) {
    return relation.getCommon().hasPlanId() ? relation.getCommon().getPlanId() : -1;
  }

  /** A column such as df["a"] needs the plan of its DataFrame, which a view does not show. */
  private static boolean hasReferencedFrames(Message request) {
    Set<Long> planIds = new HashSet<>();
    Set<Long> referencedIds = new HashSet<>();
    for (Message message : Messages.listMessages(request)) {
      switch (message) {
        case RelationCommon common -> planIds.add(common.getPlanId());
        case Expression.UnresolvedAttribute column when column.hasPlanId() ->
            referencedIds.add(column.getPlanId());
        case Expression.UnresolvedStar star when star.hasPlanId() ->
            referencedIds.add(star.getPlanId());
        default -> {}
      }
    }
    return planIds.containsAll(referencedIds);
  }
}

package io.willow.connector.iceberg;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirement.AssertCurrentSchemaID;
import org.apache.iceberg.UpdateRequirement.AssertLastAssignedFieldId;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.jspecify.annotations.Nullable;

/**
 * Makes a commit require that the main branch, the schema and the last field id are unchanged. The
 * protocol allows that for any update, but Iceberg's library sends it only with one that moves the
 * branch, and has no option to add a requirement.
 */
final class BranchRequirement {
  private static final ScopedValue<TableMetadata> BASE = ScopedValue.newInstance();

  private BranchRequirement() {}

  /** Runs {@code commit}, whose requests go through a client from {@link #wrapClient}. */
  static void runCommit(TableMetadata base, Runnable commit) {
    ScopedValue.where(BASE, base).run(commit);
  }

  /** Returns whether {@code current} still accepts a request that was built on {@code base}. */
  static boolean isSatisfied(TableMetadata base, TableMetadata current) {
    return Objects.equals(findMainId(base), findMainId(current))
        && base.lastColumnId() == current.lastColumnId();
  }

  private static @Nullable Long findMainId(TableMetadata table) {
    return table.ref(SnapshotRef.MAIN_BRANCH) instanceof SnapshotRef main
        ? main.snapshotId()
        : null;
  }

  static RESTClient wrapClient(RESTClient client) {
    return (RESTClient)
        Proxy.newProxyInstance(
            RESTClient.class.getClassLoader(),
            new Class<?>[] {RESTClient.class},
            (_, method, arguments) -> {
              if (method.getName().equals("post")
                  && BASE.isBound()
                  && arguments[1] instanceof UpdateTableRequest request) {
                arguments[1] = addRequirement(request, BASE.get());
              }
              try {
                Object result = method.invoke(client, arguments);
                return result instanceof RESTClient derived ? wrapClient(derived) : result;
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            });
  }

  private static UpdateTableRequest addRequirement(UpdateTableRequest request, TableMetadata base) {
    List<UpdateRequirement> requirements = new ArrayList<>(request.requirements());
    requirements.removeIf(
        requirement ->
            requirement instanceof AssertLastAssignedFieldId
                || requirement instanceof AssertCurrentSchemaID
                || (requirement instanceof AssertRefSnapshotID ref
                    && ref.refName().equals(SnapshotRef.MAIN_BRANCH)));
    requirements.add(new AssertRefSnapshotID(SnapshotRef.MAIN_BRANCH, findMainId(base)));
    requirements.add(new AssertLastAssignedFieldId(base.lastColumnId()));
    requirements.add(new AssertCurrentSchemaID(base.currentSchemaId()));
    return new UpdateTableRequest(requirements, request.updates());
  }
}

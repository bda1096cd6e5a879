package io.willow.connector.iceberg;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/**
 * Makes a commit require that the main branch has not moved. The protocol allows that for any
 * update, but Iceberg's library sends it only with one that moves the branch, and has no option to
 * add a requirement.
 */
final class BranchRequirement {
  private static final ScopedValue<TableMetadata> BASE = ScopedValue.newInstance();

  private BranchRequirement() {}

  /** Runs {@code commit}, whose requests go through a client from {@link #wrapClient}. */
  static void runCommit(TableMetadata base, Runnable commit) {
    ScopedValue.where(BASE, base).run(commit);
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
            requirement instanceof AssertRefSnapshotID ref
                && ref.refName().equals(SnapshotRef.MAIN_BRANCH));
    SnapshotRef main = base.ref(SnapshotRef.MAIN_BRANCH);
    requirements.add(
        new AssertRefSnapshotID(SnapshotRef.MAIN_BRANCH, main == null ? null : main.snapshotId()));
    return new UpdateTableRequest(requirements, request.updates());
  }
}

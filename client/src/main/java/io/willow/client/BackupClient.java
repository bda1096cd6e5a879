package io.willow.client;

import com.google.gson.JsonObject;
import io.willow.api.BackupApi;
import io.willow.api.BackupInfo;
import io.willow.api.BackupOperation;
import io.willow.api.BackupRequest;
import java.util.List;

/** The {@link BackupApi} of a {@link WillowClient}. */
record BackupClient(WillowClient client) implements BackupApi {
  private static final String OPERATIONS = "backup-operations";
  private static final int TIMEOUT_MILLIS = 30_000;

  /** An object store may take minutes to report an outage. */
  private static final int LISTING_TIMEOUT_MILLIS = 0;

  @Override
  public BackupOperation startOperation(BackupRequest request) {
    return client.callJson("POST", OPERATIONS, request, TIMEOUT_MILLIS, BackupOperation.class);
  }

  @Override
  public BackupOperation getOperation(String id) {
    return callOperation("GET", id);
  }

  @Override
  public BackupOperation cancelOperation(String id) {
    return callOperation("DELETE", id);
  }

  private BackupOperation callOperation(String method, String id) {
    return client.callJson(
        method,
        OPERATIONS + "/" + WillowClient.encodeSegment(id),
        null,
        TIMEOUT_MILLIS,
        BackupOperation.class);
  }

  @Override
  public List<BackupOperation> listOperations() {
    return List.of(
        client.callJson("GET", OPERATIONS, null, TIMEOUT_MILLIS, BackupOperation[].class));
  }

  @Override
  public void confirmRestore() {
    client.callJson("PUT", "restore-confirmation", null, TIMEOUT_MILLIS, JsonObject.class);
  }

  @Override
  public List<BackupInfo> listBackups(String location) {
    return List.of(
        client.callJson(
            "GET",
            "backups?location=" + WillowClient.encodeSegment(location),
            null,
            LISTING_TIMEOUT_MILLIS,
            BackupInfo[].class));
  }
}

package io.willow.cli.launcher;

import java.util.Collection;
import java.util.List;
import java.util.Set;

/** The keys of {@code cluster up --set} that a node reads. It ignores every other key. */
public final class NodeProperties {
  /** Followed by a name that the user or another system defines. */
  private static final List<String> PREFIXES = List.of("catalog.", "hdfs.conf.", "spark.sql.");

  private static final Set<String> KEYS =
      Set.of(
          """
          backup.stall-timeout-seconds
          coordinator.catalog-buffer-bytes coordinator.forwarding-min-hosts coordinator.max-task-bytes
          coordinator.push-merge-min-sources coordinator.snapshot-interval coordinator.unsharded-jobs
          function.allow-user-code function.python function.read-paths
          hdfs.conf-dir hdfs.kerberos.config hdfs.kerberos.keytab hdfs.kerberos.principal
          hdfs.kerberos.ticket-cache hdfs.retry-timeout-seconds
          history.max-bytes history.max-days https.keystore
          lineage.namespace lineage.token-file lineage.url memory.stress
          planner.disable-sharing planner.size-factor
          s3.access-key s3.credential-process s3.credentials s3.deletion-expiry-seconds s3.endpoint
          s3.profile s3.profile-file s3.region s3.retry-timeout-seconds s3.role-arn s3.secret-key
          s3.session-token s3.sts-endpoint s3.web-identity-token-file
          scheduler.history-nights scheduler.partition-size-percent scheduler.prediction-percent
          worker.checkpoint.interval-seconds worker.checkpoint.random worker.memory.slack-bytes
          worker.pool.bytes worker.pool.guaranteed-bytes worker.scrub.interval-seconds
          worker.spill.budget-bytes worker.spill.bytes-per-second worker.spill.operations-per-second
          worker.watchdog.timeout-seconds
          """
              .split("\\s+"));

  private NodeProperties() {}

  public static List<String> listUnknownKeys(Collection<String> keys) {
    return keys.stream()
        .filter(key -> !KEYS.contains(key) && PREFIXES.stream().noneMatch(key::startsWith))
        .toList();
  }
}

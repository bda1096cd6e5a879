package io.willow.coordinator.state;

import io.willow.columnar.Schema;
import io.willow.columnar.Since;
import io.willow.sql.access.AccessChange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a running job's plan uses outside the cluster. It outlives the driver that made the plan.
 *
 * @param tableVersions the version of each table of an outside catalog, in its connector's encoding
 * @param outputDirectory has only files of this job, which no table lists before its commit
 * @param formerSchemas the entries for {@link FormerSchemas}, whose tables may be outside the
 *     catalog
 * @param accessChanges applied if the job commits, in whichever catalog its target is
 */
public record ExternalUse(
    Map<String, String> tableVersions,
    @Nullable String outputDirectory,
    Map<String, Schema> formerSchemas,
    @Since(8) List<AccessChange> accessChanges) {
  public static final ExternalUse NONE = new ExternalUse(Map.of(), null);

  /** The key in {@link #tableVersions} of the entries of all scanned directories. */
  public static final String DIRECTORY_LISTINGS = "$directories";

  /** The key in {@link #tableVersions} by which a query tells writers that it is planned. */
  public static final String PLANNED_QUERY = "$planned";

  public ExternalUse(Map<String, String> tableVersions, @Nullable String outputDirectory) {
    this(tableVersions, outputDirectory, Map.of(), List.of());
  }

  /** Returns the encoded entries of the scanned directories, or an empty string. */
  public String getListings() {
    return tableVersions.getOrDefault(DIRECTORY_LISTINGS, "");
  }

  public ExternalUse withListings(String listings) {
    Map<String, String> versions = new TreeMap<>(tableVersions);
    versions.compute(DIRECTORY_LISTINGS, (_, _) -> listings.isEmpty() ? null : listings);
    return new ExternalUse(versions, outputDirectory, formerSchemas, accessChanges);
  }

  public ExternalUse withTableVersions(Map<String, String> versions) {
    return new ExternalUse(versions, outputDirectory, formerSchemas, accessChanges);
  }

  public ExternalUse markPlannedQuery() {
    Map<String, String> versions = new TreeMap<>(tableVersions);
    versions.put(PLANNED_QUERY, "");
    return new ExternalUse(versions, outputDirectory, formerSchemas, accessChanges);
  }
}

package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.CommitLog;
import io.willow.spi.Connector;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.JobContext;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The metastores of a coordinator. No table in Willow's own catalog belongs to this connector. */
record HiveConnector(Map<String, HiveCatalog> catalogs) implements Connector {
  /** The name in stored intents. The directory connector has {@code hive}. */
  static final String NAME = "metastore";

  /** The key of an intent with the catalog's name. */
  static final String CATALOG = "metastore.catalog";

  @Override
  public List<ExternalCatalog> listCatalogs() {
    return List.copyOf(catalogs.values());
  }

  @Override
  public boolean acceptsTable(TableSpec spec) {
    return false;
  }

  @Override
  public @Nullable TableSnapshot loadTable(
      String name, @Nullable TableRecord record, JobContext job) {
    throw createNoRecordError(name);
  }

  @Override
  public Transaction beginCreate(
      String name,
      TableSpec spec,
      boolean mayReplace,
      @Nullable TableRecord replaced,
      JobContext job) {
    throw createNoRecordError(name);
  }

  @Override
  public Transaction beginDrop(String name, JobContext job) {
    throw createNoRecordError(name);
  }

  private static IllegalStateException createNoRecordError(String name) {
    return new IllegalStateException("Table " + name + " is reached through its catalog");
  }

  @Override
  public boolean recoverCommit(Map<String, String> intent, JobContext job, CommitLog log) {
    if (!(catalogs.get(intent.get(CATALOG)) instanceof HiveCatalog catalog)) {
      throw new WillowException(
          ErrorCode.TABLE_NOT_FOUND,
          "Catalog " + intent.get(CATALOG) + " is not configured on the coordinator of this job");
    }
    if (intent.containsKey(FileCommit.PLAN)) {
      return FileCommit.recoverCommit(catalog.metastore(), catalog.directories(), intent, job, log);
    }
    return intent.containsKey(IcebergEntry.NEW_LOCATION)
        ? new IcebergEntry(
                catalog.metastore(),
                catalog.iceberg(),
                TableKey.parseName(requireNonNull(intent.get(EntryCommit.TABLE))),
                job)
            .recoverCommit(intent, log)
        : EntryCommit.recoverCommit(catalog.metastore(), intent, job, log);
  }
}

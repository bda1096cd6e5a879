package io.willow.connector.iceberg;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.JobContext;
import io.willow.spi.PinnedListings;
import io.willow.spi.TableCapability;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.TableOperations;
import org.jspecify.annotations.Nullable;

/** The tables of one REST catalog, as planning sees them. */
record IcebergCatalog(String getName, RestCatalog rest, IcebergConnector connector)
    implements ExternalCatalog {
  @Override
  public @Nullable TableSnapshot loadTable(
      String name, Map<String, String> pinnedVersions, PinnedListings listings, JobContext job) {
    return connector.loadPinnedTable(name, pinnedVersions, job);
  }

  @Override
  public void checkSpellings(String name, Supplier<String> sql) {
    IcebergErrors.run(name, () -> rest.checkSpellings(name, sql.get()));
  }

  @Override
  public List<String> listTables(String database) {
    return IcebergErrors.call(database, () -> rest.listTables(database));
  }

  @Override
  public List<String> listDatabases() {
    return IcebergErrors.call(getName, rest::listDatabases);
  }

  @Override
  public List<String> listAllDatabases() {
    return IcebergErrors.call(getName, rest::listAllDatabases);
  }

  @Override
  public @Nullable String findIdentity(String name) {
    return IcebergErrors.call(name, () -> rest.findOperations(name))
            instanceof TableOperations table
        ? table.current().property(CREATOR_PROPERTY, String.valueOf(table.current().uuid()))
        : null;
  }

  @Override
  public Set<TableCapability> getCapabilities(TableSpec spec) {
    return IcebergConnector.CAPABILITIES;
  }

  @Override
  public Transaction beginCreate(String name, TableSpec spec, boolean mayReplace, JobContext job) {
    if (!Set.of("", "parquet", IcebergConnector.NAME).contains(spec.format())) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Table "
              + name
              + " is in an Iceberg catalog, so it cannot have the format "
              + spec.format());
    }
    return connector.beginCreate(name, spec, mayReplace, null, job);
  }

  @Override
  public Transaction beginDrop(String name, JobContext job) {
    return connector.beginDrop(name, job);
  }

  @Override
  public boolean isCommitted(String name, JobContext job) {
    return connector.isCommitted(name, job);
  }

  @Override
  public boolean isUncommitted(String name, JobContext job, String directory) {
    return connector.isUncommitted(name, job, directory);
  }
}

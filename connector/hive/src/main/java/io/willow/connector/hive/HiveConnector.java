package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import io.willow.filesystem.ExternalStorage;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.TableListing;
import io.willow.spi.CommitLog;
import io.willow.spi.Connector;
import io.willow.spi.JobContext;
import io.willow.spi.RecordSwap;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Directories of Parquet, CSV and JSON files. Each job lists the files again. */
public final class HiveConnector implements Connector {
  public static final String NAME = "hive";

  /** Present if the columns come from CREATE TABLE and not from the files. */
  private static final String DECLARED_SCHEMA = "schema";

  private final ExternalStorage storage;
  private final FileCatalog files;

  public HiveConnector(ExternalStorage storage, FileCatalog files) {
    this.storage = storage;
    this.files = files;
  }

  /** Returns the files at {@code location} as a table without a catalog entry. */
  public TableSnapshot loadFiles(String location, Map<String, String> options) {
    return new HiveTable(listFiles(location, options), files);
  }

  private TableListing listFiles(String location, Map<String, String> options) {
    try {
      return files.describe(storage, location, options);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public TableSnapshot loadTable(String name, @Nullable TableRecord record, JobContext job) {
    Map<String, String> options = new HashMap<>(requireNonNull(record).properties());
    String location = requireNonNull(options.remove(TableRecord.LOCATION));
    boolean isDeclared = options.remove(DECLARED_SCHEMA) != null;
    TableListing listing = listFiles(location, options);
    return new HiveTable(isDeclared ? listing.withSchema(record.schema()) : listing, files);
  }

  @Override
  public Transaction beginCreate(String name, TableSpec spec, boolean mayReplace, JobContext job) {
    if (spec.hasQuery()) {
      throw HiveTable.createReadOnlyError();
    }
    String location = requireNonNull(spec.location());
    TableListing listing = listFiles(location, spec.properties());
    Map<String, String> properties = new TreeMap<>(spec.properties());
    properties.put(TableRecord.LOCATION, location);
    if (spec.schema().size() > 0) {
      listing = listing.withSchema(spec.schema());
      properties.put(DECLARED_SCHEMA, "declared");
    }
    TableSnapshot.Metadata metadata = new HiveTable(listing, files).getMetadata();
    return new RecordSwap(
        new TableRecord(
            NAME,
            listing.schema(),
            listing.partitionColumns(),
            properties,
            metadata.rowCount(),
            metadata.sizeBytes(),
            listing.files().size()));
  }

  @Override
  public Transaction beginDrop(String name, JobContext job) {
    return new RecordSwap(null);
  }

  @Override
  public boolean recoverCommit(Map<String, String> intent, JobContext job, CommitLog log) {
    return false;
  }
}

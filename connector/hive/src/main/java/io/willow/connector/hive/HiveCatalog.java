package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.trino.hive.thrift.metastore.Database;
import io.trino.hive.thrift.metastore.Table;
import io.trino.hive.thrift.metastore.ThriftHiveMetastore;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.RegisteredFiles;
import io.willow.format.table.FileCatalog;
import io.willow.plan.file.TableOptions;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.Connector;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.ExternalEntry;
import io.willow.spi.ExternalEntry.Ownership;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.ExternalView;
import io.willow.spi.FileConnector;
import io.willow.spi.JobContext;
import io.willow.spi.PinnedListings;
import io.willow.spi.TableCapability;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.thrift.TException;
import org.jspecify.annotations.Nullable;

/** One metastore, as planning sees it. */
record HiveCatalog(
    Metastore metastore, FileCatalog footers, FileConnector directories, Connector iceberg)
    implements ExternalCatalog {
  private static final int CONCURRENT_DATABASE_COUNT = 8;

  @Override
  public String getName() {
    return metastore.catalog();
  }

  /** Returns the metastore's name of the resolved {@code database}. */
  private static String parseDatabase(String catalog, String database) {
    return !catalog.equals(DEFAULT_NAME)
        ? database.substring(catalog.length() + 1)
        : database.isEmpty() ? "default" : database;
  }

  /** The inverse of {@link #parseDatabase}. */
  static String formatDatabase(String catalog, String database) {
    return !catalog.equals(DEFAULT_NAME)
        ? catalog + "." + database
        : database.equals("default") ? "" : database;
  }

  private static @Nullable TableKey findKey(String catalog, String name) {
    List<String> parts = List.of(name.split("\\.", -1));
    boolean isOwn =
        catalog.equals(DEFAULT_NAME)
            ? parts.size() <= 2
            : parts.size() == 3 && parts.getFirst().equals(catalog);
    return !isOwn
        ? null
        : new TableKey(
            parts.size() == 1 ? "default" : parts.get(parts.size() - 2), parts.getLast());
  }

  static TableKey parseName(String catalog, String name) {
    if (findKey(catalog, name) instanceof TableKey key) {
      return key;
    }
    throw new WillowException(
        ErrorCode.INVALID_QUERY,
        "%s is not a name of the form %s.DATABASE.TABLE".formatted(name, catalog));
  }

  private @Nullable Table findTable(String name) {
    return findKey(getName(), name) instanceof TableKey key ? metastore.findTable(key) : null;
  }

  private Table getTable(String name) {
    if (findTable(name) instanceof Table table) {
      return table;
    }
    throw new WillowException(ErrorCode.TABLE_NOT_FOUND, "Table " + name + " does not exist");
  }

  @Override
  public @Nullable TableSnapshot loadTable(
      String name, Map<String, String> pinnedVersions, PinnedListings listings, JobContext job) {
    Table table = findTable(name);
    if (table == null || ViewEntries.isView(table)) {
      return null;
    }
    if (IcebergEntry.isIceberg(table)) {
      return new IcebergEntry(metastore, iceberg, TableKey.fromTable(table), job)
          .loadTable(
              table,
              pinnedVersions.computeIfAbsent(name, _ -> IcebergEntry.getMetadataLocation(table)));
    }
    return new HiveTable(
        metastore,
        TableLayout.readLayout(table),
        new RegisteredFiles(metastore.store(), footers, job, listings),
        job);
  }

  @Override
  public @Nullable ExternalView findView(String name) {
    return findTable(name) instanceof Table table && ViewEntries.isView(table)
        ? readView(table)
        : null;
  }

  @Override
  public boolean hasUnloadedEntry(String name) {
    return findTable(name) != null;
  }

  /** A rename and a new location keep the time of creation, which is in seconds. */
  @Override
  public @Nullable String findIdentity(String name) {
    return findTable(name) instanceof Table table
        ? table
            .getParameters()
            .getOrDefault(CREATOR_PROPERTY, Integer.toString(table.getCreateTime()))
        : null;
  }

  private ExternalView readView(Table table) {
    return ViewEntries.readView(getName(), table, metastore.store().findDefaultFileSystem());
  }

  @Override
  public boolean storesViews() {
    return true;
  }

  @Override
  public boolean storesDatabases() {
    return true;
  }

  @Override
  public Map<String, ExternalEntry> describeEntries(Collection<String> names) {
    Map<TableKey, String> namesByKey = new HashMap<>();
    names.forEach(
        name ->
            Optional.ofNullable(findKey(getName(), name))
                .ifPresent(key -> namesByKey.put(key, name)));
    Map<String, ExternalEntry> entries = new HashMap<>();
    if (namesByKey.isEmpty()) {
      return entries;
    }
    String warehouse = metastore.findWarehouseLocation();
    namesByKey.keySet().stream()
        .collect(
            Collectors.groupingBy(
                TableKey::database, Collectors.mapping(TableKey::table, Collectors.toList())))
        .entrySet()
        .stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_DATABASE_COUNT,
                tables -> describeTables(tables.getKey(), tables.getValue(), warehouse)))
        .forEach(
            described ->
                described.forEach(
                    (key, entry) -> entries.put(requireNonNull(namesByKey.get(key)), entry)));
    return entries;
  }

  private Map<TableKey, ExternalEntry> describeTables(
      String databaseName, List<String> names, @Nullable String warehouse) {
    Map<TableKey, ExternalEntry> entries = new HashMap<>();
    try {
      Database database = metastore.findDatabase(databaseName);
      Map<String, Table> existing =
          database == null
              ? Map.of()
              : metastore.findTables(databaseName, names).stream()
                  .collect(Collectors.toMap(Table::getTableName, table -> table));
      String defaultDirectory = warehouse == null ? null : warehouse + "/" + databaseName + ".db";
      String directory =
          database == null ? defaultDirectory : Metastore.toUri(database.getLocationUri());
      if (directory == null) {
        return entries;
      }
      for (String name : names) {
        entries.put(
            new TableKey(databaseName, name),
            describeEntry(
                existing.get(name),
                metastore.toStoreLocation(directory + "/" + name),
                metastore.toStoreLocation(
                    requireNonNullElse(defaultDirectory, directory) + "/" + name),
                database == null));
      }
    } catch (WillowException reportedByItsJob) {
      // The jobs that use this database are refused in the same way.
    }
    return entries;
  }

  private ExternalEntry describeEntry(
      @Nullable Table table,
      String defaultLocation,
      String warehouseLocation,
      boolean lacksDatabase) {
    try {
      if (table != null && ViewEntries.isView(table)) {
        return new ExternalEntry(
            readView(table),
            List.of(),
            defaultLocation,
            warehouseLocation,
            null,
            false,
            Ownership.EXTERNAL);
      }
      if (table != null
          && !IcebergEntry.isIceberg(table)
          && TableLayout.findUri(table) instanceof String uri) {
        String location = metastore.toStoreLocation(uri);
        TablePartitions partitions = new TablePartitions(metastore, table);
        Ownership ownership = FileOwnership.getOwnership(metastore, table, () -> defaultLocation);
        return new ExternalEntry(
            null,
            List.of(location),
            ownership == Ownership.MANAGED ? location : defaultLocation,
            warehouseLocation,
            table.getPartitionKeysSize() == 0
                ? null
                : scopes -> partitions.listRelocatedPartitions(location, scopes),
            false,
            ownership);
      }
    } catch (WillowException reportedByItsJob) {
      // A later job may still replace the entry.
    }
    return new ExternalEntry(
        null,
        List.of(),
        defaultLocation,
        warehouseLocation,
        null,
        lacksDatabase,
        Ownership.EXTERNAL);
  }

  @Override
  public List<String> listTables(String database) {
    return listNames(database, (thrift, name) -> thrift.getAllTables(name));
  }

  @Override
  public List<String> listViews(String database) {
    return listNames(database, (thrift, name) -> thrift.getTablesByType(name, "*", "VIRTUAL_VIEW"));
  }

  /** A request for the names in a database. */
  private interface Listing {
    List<String> send(ThriftHiveMetastore.Client thrift, String database) throws TException;
  }

  private List<String> listNames(String database, Listing listing) {
    String name = parseDatabase(getName(), database);
    return metastore
        .client()
        .findObject(name, thrift -> listing.send(thrift, name))
        .orElse(List.of())
        .stream()
        .map(table -> database.isEmpty() ? table : database + "." + table)
        .sorted()
        .toList();
  }

  @Override
  public List<String> listDatabases() {
    return metastore
        .client()
        .runQuery("its databases", ThriftHiveMetastore.Client::getAllDatabases)
        .stream()
        .map(database -> getName().equals(DEFAULT_NAME) ? database : getName() + "." + database)
        .toList();
  }

  @Override
  public TableSpec resolveSpec(String name, TableSpec spec) {
    // Also checks that the database exists.
    String defaultLocation = metastore.getDefaultLocation(parseName(getName(), name));
    Map<String, String> properties = new TreeMap<>(spec.properties());
    String format = spec.format();
    if (!format.equals(IcebergEntry.FORMAT)) {
      if (spec.isBucketed()) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "CLUSTERED BY is not supported in a Hive Metastore, because Willow writes no buckets");
      }
      // LIKE passes on the format of a Hive table, but not the syntax that has declared it.
      if (spec.isHiveTable()
          || format.matches("textfile|opencsv")
          || properties.containsKey(TableOptions.HIVE_PARQUET)
          || properties.containsKey("avro.hive-serde")
          || properties.containsKey("case.insensitive")) {
        String option =
            properties.keySet().stream()
                .filter("fileformat"::equalsIgnoreCase)
                .findFirst()
                .map(properties::remove)
                .orElse("textfile");
        format = format.isEmpty() ? option.toLowerCase(Locale.ROOT) : format;
        properties.put(TableEntries.HIVE_TABLE, "true");
      }
      if (spec.location() == null) {
        if (spec.isExternal()) {
          throw new WillowException(
              ErrorCode.INVALID_QUERY,
              "As in Spark, CREATE EXTERNAL TABLE needs a LOCATION in a Hive Metastore");
        }
        properties.put(TableEntries.MANAGED, "true");
      }
    }
    return new TableSpec(
        spec.schema(),
        spec.partitionFields(),
        format.isEmpty() ? "parquet" : format,
        requireNonNullElse(spec.location(), defaultLocation.replaceFirst("^file:(//)?(?=/)", "")),
        properties,
        spec.hasQuery());
  }

  @Override
  public Set<TableCapability> getCapabilities(TableSpec spec) {
    return spec.format().equals(IcebergEntry.FORMAT) ? iceberg.getCapabilities() : Set.of();
  }

  @Override
  public Transaction beginCreate(String name, TableSpec given, boolean mayReplace, JobContext job) {
    TableKey key = parseName(getName(), name);
    TableSpec spec = given.location() == null ? resolveSpec(name, given) : given;
    Table replaced = mayReplace ? metastore.findTable(key) : null;
    boolean isIceberg = spec.format().equals(IcebergEntry.FORMAT);
    if (replaced != null && !(isIceberg && IcebergEntry.isIceberg(replaced))) {
      return beginReplacement(replaced, spec, job);
    }
    if (isIceberg) {
      return new IcebergEntry(metastore, iceberg, key, job).beginCreate(spec, replaced);
    }
    RegisteredFiles files =
        new RegisteredFiles(metastore.store(), footers, job, directories.restoreListings(""));
    return spec.hasQuery()
        ? beginFill(key, spec, files, job)
        : beginDeclaration(key, spec, files, job);
  }

  /** No request replaces an entry together with its files, so only the rows can change. */
  private Transaction beginReplacement(Table replaced, TableSpec spec, JobContext job) {
    TableKey key = TableKey.fromTable(replaced);
    if (spec.hasQuery()
        && !spec.format().equals(IcebergEntry.FORMAT)
        && !IcebergEntry.isIceberg(replaced)
        && !ViewEntries.isView(replaced)) {
      HiveTable table =
          new HiveTable(
              metastore,
              TableLayout.readLayout(replaced),
              new RegisteredFiles(metastore.store(), footers, job, directories.restoreListings("")),
              job);
      if (table.hasDefinition(TableEntries.createTable(key, spec, "", job))) {
        return table.beginInsert(new WriteMode.Overwrite(Map.of()), Map.of());
      }
    }
    throw new WillowException(
        ErrorCode.UNSUPPORTED,
        "In a Hive Metastore, only an Iceberg table can be replaced by one with another definition, or if it is external and partitioned. Use INSERT OVERWRITE, or drop table %s first"
            .formatted(key));
  }

  private Transaction beginDeclaration(
      TableKey key, TableSpec spec, RegisteredFiles files, JobContext job) {
    TableSpec complete = spec;
    if (spec.schema().size() == 0) {
      TableSnapshot.Metadata inferred =
          directories.loadFiles(spec, job, directories.restoreListings("")).getMetadata();
      complete =
          new TableSpec(
              inferred.schema(),
              inferred.partitionFields(),
              spec.format(),
              spec.location(),
              spec.properties(),
              false);
    }
    // Validates the options and the location.
    var _ = files.loadPartitions(complete, Map.of());
    if (spec.properties().containsKey(TableEntries.MANAGED)
        && files.findFile(requireNonNull(spec.location())).orElse(null) instanceof String file) {
      throw new WillowException(
          ErrorCode.TABLE_ALREADY_EXISTS,
          "The directory of the managed table %s is not empty: it has %s, which DROP TABLE would delete"
              .formatted(key, file));
    }
    return new EntryChanges(metastore, job)
        .beginCreate(TableEntries.createTable(key, complete, metastore.client().getUser(), job));
  }

  private Transaction beginFill(
      TableKey key, TableSpec spec, RegisteredFiles files, JobContext job) {
    Table table = TableEntries.createTable(key, spec, metastore.client().getUser(), job);
    TableLayout layout = TableLayout.readLayout(table);
    // The files are written with the options that readers will find in the entry.
    TableSpec stored = layout.createSpec(requireNonNull(spec.location()), layout.format());
    TableSpec spelled = layout.spellDirectories(stored, List.of());
    List<Field> columns =
        new ArrayList<>(
            spec.schema().fields().subList(0, layout.columns().getDataColumns().size()));
    columns.addAll(spelled.schema().fields().subList(columns.size(), spelled.schema().size()));
    TableSpec filled =
        new TableSpec(
            new Schema(columns),
            spelled.partitionFields(),
            stored.format(),
            stored.location(),
            stored.properties(),
            true);
    return new FileCommit(
        metastore,
        job,
        (ExternalTransaction) directories.beginCreate(key.toString(), filled, false, job),
        (written, _) -> {
          if (metastore.findTable(key) instanceof Table other
              && !Metastore.hasMark(other, job.id())) {
            throw new WillowException(
                ErrorCode.TABLE_ALREADY_EXISTS,
                "Another program has created table " + key + " while the job was running");
          }
          Map<String, String> added = new TreeMap<>();
          if (layout.hasRegisteredPartitions()) {
            written.stream()
                .map(WrittenFile::partitionValues)
                .distinct()
                .map(files.createPathFormatter(filled))
                .forEach(
                    path ->
                        added.put(
                            new TablePartitions(metastore, table).toName(path),
                            layout.uri() + "/" + path));
          }
          new TablePartitions(metastore, table).checkValues(added.keySet());
          return new FileCommit.Plan(
              key.toString(),
              null,
              TableEntries.encodeTable(table),
              new PartitionChanges(added, List.of()),
              !written.isEmpty(),
              null);
        });
  }

  @Override
  public Transaction beginCreateView(String name, ExternalView view, JobContext job) {
    TableKey key = parseName(getName(), name);
    EntryChanges changes = new EntryChanges(metastore, job);
    if (metastore.findTable(key) instanceof Table replaced && ViewEntries.isView(replaced)) {
      return changes.beginAlter(
          replaced, key, changed -> ViewEntries.writeView(getName(), view, changed));
    }
    var _ = metastore.getDefaultLocation(key);
    Table table = TableEntries.createEntry(key, "VIRTUAL_VIEW", metastore.client().getUser(), job);
    ViewEntries.writeView(getName(), view, table);
    return changes.beginCreate(table);
  }

  @Override
  public Transaction beginDrop(String name, JobContext job) {
    return new EntryChanges(metastore, job).beginDrop(getTable(name));
  }

  @Override
  public @Nullable String findDatabaseLocation(String database) {
    return metastore.findDatabase(parseDatabase(getName(), database)) instanceof Database found
        ? metastore.toStoreLocation(Metastore.toUri(found.getLocationUri()))
        : null;
  }

  @Override
  public boolean hasDatabase(String database) {
    return metastore.findDatabase(parseDatabase(getName(), database)) != null;
  }

  @Override
  public Transaction beginCreateDatabase(
      String database, Map<String, String> properties, JobContext job) {
    return new EntryChanges(metastore, job)
        .beginCreateDatabase(parseDatabase(getName(), database), properties);
  }

  @Override
  public Transaction beginDropDatabase(String database, JobContext job) {

    return new EntryChanges(metastore, job).beginDropDatabase(parseDatabase(getName(), database));
  }

  @Override
  public boolean isCommitted(String name, JobContext job) {
    return Metastore.hasMark(findTable(name), job.id());
  }

  /** A staged file is never part of a table, but a restored job's Iceberg files may be. */
  @Override
  public boolean isUncommitted(String name, JobContext job, String directory) {
    return !job.mayBeRestored() || directory.contains("/.willow/");
  }
}

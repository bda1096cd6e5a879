package io.willow.connector.iceberg;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * An outside REST catalog, whose tables are called {@code catalog.namespace.table}. It connects on
 * first use.
 */
final class RestCatalog {
  private static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(
          "rest.client.connection-timeout-ms",
          "10000",
          "rest.client.socket-timeout-ms",
          "60000",
          "rest.client.max-retries",
          "1",
          "rest-metrics-reporting-enabled",
          "false");

  private static final String PLACEHOLDER_COMMENT =
      "Makes a delayed DROP or rename of a Willow job fail. It has no data.";
  private static final int CONCURRENT_LOADS = 8;
  private static final int MAX_SPELLING_COUNT = 64;

  private final String name;
  private final Map<String, String> properties = new HashMap<>(DEFAULT_PROPERTIES);
  private final StoreFileIo io;
  private final SessionCatalog.SessionContext session = SessionCatalog.SessionContext.createEmpty();
  private @Nullable RESTSessionCatalog client;

  RestCatalog(String name, Map<String, String> properties, StoreFileIo io) {
    this.name = name;
    this.properties.putAll(properties);
    this.io = io;
  }

  private synchronized RESTSessionCatalog getClient() {
    if (client == null) {
      RESTSessionCatalog connected =
          new RESTSessionCatalog(
              config ->
                  BranchRequirement.wrapClient(
                      CatalogTransport.installIn(
                          HTTPClient.builder(config)
                              .uri(config.get(CatalogProperties.URI))
                              .withHeaders(RESTUtil.configHeaders(config))
                              .build())),
              (_, _) -> io);
      connected.initialize(name, properties);
      client = connected;
    }
    return client;
  }

  boolean hasName(String table) {
    return table.startsWith(name + ".");
  }

  private TableIdentifier parseName(String table) {
    TableIdentifier identifier = TableIdentifier.of(parseParts(table));
    if (!identifier.hasNamespace()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "Table " + table + " needs a database, as in " + name + ".db." + identifier.name());
    }
    return identifier;
  }

  /** Splits {@code qualifiedName}, which starts with the catalog's name, into the other parts. */
  private String[] parseParts(String qualifiedName) {
    return Stream.of(qualifiedName.substring(name.length() + 1).split("\\.", -1))
        .map(part -> part.replace("%2e", ".").replaceAll("%25(?=2e|25)", "%"))
        .toArray(String[]::new);
  }

  /** The inverse of {@link #parseParts}. A dot within a part is percent-encoded. */
  private String formatName(Stream<String> parts) {
    return parts
        .map(part -> part.replaceAll("%(?=2e|25)", "%25").replace(".", "%2e"))
        .collect(Collectors.joining(".", name + ".", ""));
  }

  private String formatDatabase(Namespace namespace) {
    return formatName(Stream.of(namespace.levels()));
  }

  /** Returns null if the table does not exist. */
  @Nullable TableOperations findOperations(String table) {
    try {
      return getClient().loadTable(session, parseName(table)) instanceof BaseTable loaded
          ? loaded.operations()
          : null;
    } catch (NoSuchTableException | NoSuchNamespaceException absent) {
      return null;
    }
  }

  /** Returns the names of the tables in {@code database}, which starts with the catalog's name. */
  List<String> listTables(String database) {
    return listEntries(database)
        .filter(table -> !table.contains("." + EntryChange.TEMPORARY_PREFIX) || hasUserTable(table))
        .sorted()
        .toList();
  }

  private Stream<String> listEntries(String database) {
    String[] levels = parseParts(database);
    return getClient().listTables(session, Namespace.of(levels)).stream()
        .map(table -> formatName(Stream.concat(Stream.of(levels), Stream.of(table.name()))));
  }

  /** Returns whether {@code table} exists, and was not created by {@link #occupyName}. */
  boolean hasUserTable(String table) {
    return findOperations(table) instanceof TableOperations operations
        && !PLACEHOLDER_COMMENT.equals(operations.current().properties().get("comment"));
  }

  /**
   * Finds the table {@code uuid}, which was called {@code table}, under any name in its database.
   */
  @Nullable TableOperations findByUuid(String table, String uuid) {
    if (findOperations(table) instanceof TableOperations operations
        && uuid.equals(operations.current().uuid())) {
      return operations;
    }
    try {
      return listEntries(table.substring(0, table.lastIndexOf('.')))
          .gather(Gatherers.mapConcurrent(CONCURRENT_LOADS, this::findReadableOperations))
          .flatMap(Optional::stream)
          .filter(operations -> uuid.equals(operations.current().uuid()))
          .findFirst()
          .orElse(null);
    } catch (NoSuchNamespaceException | ForbiddenException unlistable) {
      return null;
    }
  }

  private Optional<TableOperations> findReadableOperations(String table) {
    try {
      return Optional.ofNullable(findOperations(table));
    } catch (ForbiddenException
        | NotFoundException
        | BadRequestException
        | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /**
   * Refuses the lower-case name {@code table} if {@code sql} may spell it as the name of another
   * table. The parser keeps no case, but a catalog may be case-sensitive.
   */
  void checkSpellings(String table, String sql) {
    List<String> spellings = List.of(name);
    for (String part : table.substring(name.length() + 1).split("\\.", -1)) {
      List<String> variants =
          Stream.concat(
                  Stream.of(part),
                  Pattern.compile("(?iu)(?<!\\w)" + Pattern.quote(part) + "(?!\\w)")
                      .matcher(sql)
                      .results()
                      .map(MatchResult::group))
              .distinct()
              .toList();
      spellings =
          spellings.stream()
              .flatMap(prefix -> variants.stream().map(variant -> prefix + "." + variant))
              .limit(MAX_SPELLING_COUNT)
              .toList();
    }
    for (String spelling : spellings.subList(1, spellings.size())) {
      if (findReadableOperations(spelling).orElse(null) instanceof TableOperations other
          && !(findOperations(table) instanceof TableOperations same
              && Objects.equals(same.current().uuid(), other.current().uuid()))) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "The catalog tells %s from %s, and upper-case names are not supported. Rename the table in another engine"
                .formatted(spelling, table));
      }
    }
  }

  List<String> listDatabases() {
    return getClient().listNamespaces(session, Namespace.empty()).stream()
        .map(this::formatDatabase)
        .sorted()
        .toList();
  }

  List<String> listAllDatabases() {
    return streamNamespaces(Namespace.empty()).map(this::formatDatabase).toList();
  }

  private Stream<Namespace> streamNamespaces(Namespace parent) {
    List<Namespace> children;
    try {
      children = getClient().listNamespaces(session, parent);
    } catch (NoSuchNamespaceException | ForbiddenException | BadRequestException unlistable) {
      if (parent.isEmpty()) {
        throw unlistable;
      }
      return Stream.empty();
    }
    // A catalog without nested namespaces may ignore the parent.
    return children.stream()
        .filter(child -> child.length() > parent.length())
        .flatMap(child -> Stream.concat(Stream.of(child), streamNamespaces(child)));
  }

  /** Lets the catalog choose the location and the field ids of a table that stays invisible. */
  BaseTransaction stageTable(
      String table,
      Schema schema,
      PartitionSpec spec,
      @Nullable String location,
      Map<String, String> tableProperties) {
    TableIdentifier identifier = parseName(table);
    createNamespace(identifier.namespace());
    Catalog.TableBuilder builder = getClient().buildTable(session, identifier, schema);
    return (BaseTransaction)
        builder
            .withPartitionSpec(spec)
            .withLocation(location)
            .withProperties(tableProperties)
            .createTransaction();
  }

  private void createNamespace(Namespace namespace) {
    try {
      if (!getClient().namespaceExists(session, namespace)) {
        getClient().createNamespace(session, namespace, new HashMap<>());
      }
    } catch (AlreadyExistsException _) {
      // A concurrent job has created it.
    }
  }

  /** Creates an empty table, so that no other table can be renamed to {@code table}. */
  void occupyName(String table) {
    Schema schema = new Schema(Types.NestedField.optional(1, "unused", Types.IntegerType.get()));
    try {
      getClient()
          .buildTable(session, parseName(table), schema)
          .withProperty("comment", PLACEHOLDER_COMMENT)
          .create();
    } catch (AlreadyExistsException _) {
      // A rename to this name is refused for the same reason.
    }
  }

  void dropTable(String table) {
    getClient().dropTable(session, parseName(table));
  }

  void renameTable(String table, String newName) {
    Namespace namespace = parseName(newName).namespace();
    if (!namespace.equals(parseName(table).namespace())) {
      createNamespace(namespace);
    }
    getClient().renameTable(session, parseName(table), parseName(newName));
  }
}

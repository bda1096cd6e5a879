package io.willow.coordinator.submission;

import static java.util.Objects.requireNonNullElseGet;

import io.willow.api.ApiException;
import io.willow.columnar.WillowException;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.planning.EncodedStatements;
import io.willow.coordinator.planning.NameDefinitions;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.BlobReader;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.ExternalEntry;
import io.willow.spi.ExternalEntry.RelocatedPartition;
import io.willow.spi.RowScope;
import io.willow.spi.TableRecord;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.script.CacheScope;
import io.willow.sql.session.TableScope;
import io.willow.sql.statement.ExternalViews;
import io.willow.sql.statement.SqlPlanner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the tables and locations behind names, including those that queued jobs will define. */
public final class DefinitionLoader {
  /** Avoids parsing the statements that cannot create a stored view, function or partition. */
  private static final Pattern DEFINITION_KEYWORD =
      Pattern.compile("(?i)\\b(?<!\\b(temp|temporary|lateral) )(view|function|add(?!\\s+jar))\\b");

  private record PendingWrite(Job job, Map<String, String> parameters, PendingWriters writers) {
    /** Adds what the job's statement defines to {@code viewInputs} or {@code partitions}. */
    void collectDefinitions(
        BlobReader reader, List<String> viewInputs, List<RelocatedPartition> partitions) {
      try {
        StatementSummary summary = summarizeDefinition(job.spec().statement(), reader);
        if (summary == null || !summary.createsView()) {
          List<RelocatedPartition> added =
              summary == null ? List.of() : summary.targetFiles().addedPartitions();
          partitions.addAll(added);
          writers.excludeView(job.id(), added);
          return;
        }
      } catch (WillowException | IOException formerSyntaxOrExpiredBlob) {
        // The job may create a view.
      }
      viewInputs.addAll(job.spec().inputs());
    }

    private @Nullable StatementSummary summarizeDefinition(
        JobSpec.Statement statement, BlobReader reader) throws IOException {
      return switch (statement) {
        case JobSpec.Sql(String sql) ->
            DEFINITION_KEYWORD.matcher(sql).find()
                ? SqlPlanner.summarizeStatement(sql, parameters)
                : null;
        case JobSpec.Encoded encoded -> EncodedStatements.summarizeStatement(encoded, parameters);
        case JobSpec.StoredSql stored -> summarizeDefinition(stored.readSql(reader), reader);
        default -> null;
      };
    }
  }

  private record Definitions(
      String name,
      @Nullable TableVersion table,
      List<String> storedInputs,
      List<PendingWrite> writes,
      List<RelocatedPartition> addedPartitions,
      Set<String> locations) {}

  private static final int NAMES_PER_TURN = 64;
  private static final int MIN_RETAINED_WRITER_COUNT = 32;

  /** For the names with many unfinished writers. Confined to the event loop. */
  private final Map<String, PendingWriters> writersByName = new HashMap<>();

  private final EventLoopClient access;
  private final ClusterState state;

  private final CatalogManager catalogs;

  public DefinitionLoader(EventLoopClient access, ClusterState state, CatalogManager catalogs) {
    this.state = state;
    this.access = access;
    this.catalogs = catalogs;
  }

  /** Returns {@code job} with the locks of the names and locations that it reaches indirectly. */
  public JobSpec addLocks(JobSpec job, TargetFiles files) {
    List<String> names = new ArrayList<>(job.inputs());
    if (files.keepsLocations()) {
      names.addAll(job.listTargets());
    }
    return loadDefinitions(names).addLocks(job, files);
  }

  /** As above, for a query whose result a client reads. */
  public JobSpec addQueryLocks(JobSpec query) {
    return loadDefinitions(query.inputs()).addQueryLocks(query);
  }

  /**
   * Returns what {@code names}, and the names that they reach through views, may stand for in the
   * local state.
   */
  public NameDefinitions loadDefinitions(Collection<String> names) {

    Map<String, List<String>> viewInputs = new HashMap<>();
    Map<String, List<String>> locations = new HashMap<>();
    Map<String, TableDefinition> storedTables = new HashMap<>();
    Map<String, ExternalEntry> externalEntries = new HashMap<>();
    Map<String, List<RelocatedPartition>> addedPartitions = new HashMap<>();
    List<String> pending = new ArrayList<>(names);
    while (!pending.isEmpty()) {
      List<String> batch = pending.stream().distinct().toList();
      List<Definitions> loaded = access.mapOnLoop(batch, NAMES_PER_TURN, this::findDefinitions);
      // Read second, so that a job that ends meanwhile is seen in one of the two.
      externalEntries.putAll(describeExternalEntries(loaded));
      for (Definitions definitions : loaded) {
        List<String> inputs = new ArrayList<>(definitions.storedInputs());
        for (PendingWrite write : definitions.writes()) {
          write.collectDefinitions(
              state.getJobs().getBlobs().getReader(), inputs, definitions.addedPartitions());
        }
        addedPartitions.put(definitions.name(), definitions.addedPartitions());
        if (externalEntries.get(definitions.name()) instanceof ExternalEntry entry) {
          Optional.ofNullable(entry.view())
              .map(ExternalViews::listInputs)
              .ifPresent(inputs::addAll);
          definitions.locations().addAll(entry.locations());
        }
        viewInputs.put(definitions.name(), inputs);
        locations.put(definitions.name(), List.copyOf(definitions.locations()));
        if (definitions.table() instanceof TableVersion table) {
          storedTables.put(definitions.name(), table.definition());
        }
        pending.addAll(inputs);
      }
      pending.removeIf(viewInputs::containsKey);
    }
    NameDefinitions definitions =
        new NameDefinitions(
            viewInputs,
            locations,
            storedTables,
            location -> catalogs.resolveLocation(TableScope.formatPathName(location)),
            catalogs.getFileConnector().createLinkFinder(),
            catalogs.getFileConnector()::keepsSubdirectories);
    externalEntries.forEach(
        (name, entry) ->
            definitions.defineExternalName(
                name,
                new ExternalEntry(
                    entry.view(),
                    entry.locations(),
                    entry.managedLocation(),
                    entry.warehouseLocation(),
                    entry.partitionFinder() instanceof ExternalEntry.PartitionFinder finder
                        ? scopes -> listRelocatedPartitions(finder, scopes)
                        : null,
                    entry.lacksDatabase(),
                    entry.ownership())));
    addedPartitions.forEach(definitions::defineAddedPartitions);
    return definitions;
  }

  private static List<RelocatedPartition> listRelocatedPartitions(
      ExternalEntry.PartitionFinder finder, Set<RowScope> scopes) {
    try {
      return finder.listRelocatedPartitions(scopes);
    } catch (WillowException reportedByItsJob) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw new ApiException(ApiException.Kind.UNAVAILABLE, String.valueOf(e.getMessage()), e);
    }
  }

  public CacheScope.NameKind findNameKind(String name) {
    return access.callOnLoop(
        () -> {
          if (!(state.getCatalog().findTable(name) instanceof TableVersion table)) {
            return CacheScope.NameKind.UNKNOWN;
          }
          if (table.definition() instanceof TableDefinition.View view) {
            return state.getJobs().hasUnfinishedWriter(name)
                ? CacheScope.NameKind.UNKNOWN
                : CacheScope.NameKind.createView(view.referencedTables());
          }
          return findDefinitions(name).locations().isEmpty()
              ? CacheScope.NameKind.TABLE
              : CacheScope.NameKind.DIRECTORY;
        });
  }

  private Map<String, ExternalEntry> describeExternalEntries(List<Definitions> loaded) {
    Map<String, ExternalEntry> entries = new HashMap<>();
    for (ExternalCatalog catalog : catalogs.listCatalogs()) {
      try {
        entries.putAll(
            catalog.describeEntries(
                loaded.stream()
                    .filter(definitions -> definitions.table() == null)
                    .map(Definitions::name)
                    .filter(name -> catalog.equals(catalogs.findCatalog(name)))
                    .toList()));
      } catch (UncheckedIOException e) {
        throw new ApiException(ApiException.Kind.UNAVAILABLE, String.valueOf(e.getMessage()), e);
      }
    }
    return entries;
  }

  private Definitions findDefinitions(String name) {
    Set<String> locations = new TreeSet<>();
    if (state.getCatalog().findRecord(name) instanceof TableRecord record) {
      locations.addAll(catalogs.getFileConnector().listLocations(record));
    }
    locations.addAll(getWriters(name).listLocations());
    List<String> storedInputs = new ArrayList<>();
    List<PendingWrite> writes = new ArrayList<>();
    List<RelocatedPartition> partitions = new ArrayList<>();
    for (String source :
        Catalog.expandViews(List.of(name), target -> getWriters(target).listRenameSources())) {
      storedInputs.addAll(state.getCatalog().getViewInputs(source));
      PendingWriters writers = getWriters(source);
      for (Job job : writers.listViewCandidates()) {
        writes.add(new PendingWrite(job, state.getJobs().getRun(job).spec().parameters(), writers));
      }
      partitions.addAll(writers.listAddedPartitions());
    }
    return new Definitions(
        name, state.getCatalog().findTable(name), storedInputs, writes, partitions, locations);
  }

  private PendingWriters getWriters(String name) {
    JobTable jobs = state.getJobs();
    PendingWriters writers =
        requireNonNullElseGet(writersByName.get(name), () -> new PendingWriters(jobs, name));
    writers.update();
    if (writers.getVisitedCount() >= MIN_RETAINED_WRITER_COUNT
        && writersByName.putIfAbsent(name, writers) == null) {
      writersByName.keySet().removeIf(retained -> !jobs.hasUnfinishedWriter(retained));
    }
    return writers;
  }
}

package io.willow.spi;

import io.willow.plan.file.TableOptions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The connector of plain directories, which also reads and writes paths without a table. */
public interface FileConnector extends Connector {
  /** Starts the name of a subdirectory in which Hive has written a part of a partition. */
  String UNION_DIRECTORY_PREFIX = "HIVE_UNION_SUBDIR_";

  /** The connector's name in stored records. */
  String NAME = "hive";

  /** The format of a {@link TableSpec} whose properties are the options of {@code table attach}. */
  String ATTACHED_FORMAT = "$attached";

  /** {@code text} is a result of {@link PinnedListings#encodeListings}, or empty for a new job. */
  PinnedListings restoreListings(String text);

  /** Returns the files of {@code spec} as a table without a catalog entry. */
  TableSnapshot loadFiles(TableSpec spec, JobContext job, PinnedListings listings);

  /**
   * Returns the value of the option {@link TableOptions#LISTING} with which {@link #loadFiles}
   * skips the files that arrive at the location of {@code spec} from now on. Null if it has too
   * many.
   */
  @Nullable String encodeListing(TableSpec spec);

  /** Begins INSERT OVERWRITE DIRECTORY. */
  default Transaction beginDirectoryWrite(TableSpec spec, JobContext job) {
    return beginDirectoryWrite(spec, DirectoryMode.OVERWRITE, job);
  }

  /** Throws TABLE_ALREADY_EXISTS if {@code mode} needs an empty directory and there are files. */
  Transaction beginDirectoryWrite(TableSpec spec, DirectoryMode mode, JobContext job);

  /** Begins an export to a directory that is new or empty. */
  Transaction beginExport(TableSpec spec, JobContext job);

  /** Returns the files, directories and globs of a table of this connector; none for another's. */
  List<String> listLocations(TableRecord record);

  /**
   * Returns true only if an overwrite keeps the plain subdirectories of the table's partitions,
   * other than those of {@link #UNION_DIRECTORY_PREFIX}.
   */
  boolean keepsSubdirectories(TableRecord record);

  /** Returns a caching search for the targets of the links through which a location has rows. */
  LinkFinder createLinkFinder();

  /** Describes the columns of a table that may be meant as another type. */
  List<String> listWarnings(TableRecord record);

  /** Returns the warnings that attaching {@code location} would give. */
  List<String> listWarnings(String location, Map<String, String> options);
}

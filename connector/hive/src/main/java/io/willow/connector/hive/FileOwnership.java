package io.willow.connector.hive;

import io.trino.hive.thrift.metastore.Table;
import io.willow.spi.ExternalEntry.Ownership;
import java.util.function.Supplier;

/** Decides whether a statement may delete or move a table's files without replacing its rows. */
final class FileOwnership {
  /** Metastore 4 stores a managed table as an external one with this and {@link #PURGE}. */
  static final String TRANSLATED = "TRANSLATED_TO_EXTERNAL";

  static final String PURGE = "external.table.purge";

  private FileOwnership() {}

  static boolean ownsFiles(Metastore metastore, Table table) {
    return ownsFiles(
        metastore, table, () -> metastore.getDefaultLocation(TableKey.fromTable(table)));
  }

  /**
   * A translated table elsewhere than at its {@code defaultLocation} may have copied its parameters
   * from another one.
   */
  static boolean ownsFiles(Metastore metastore, Table table, Supplier<String> defaultLocation) {
    return !IcebergEntry.isIceberg(table)
        && (isManaged(table)
            || (isTranslated(table)
                && isSet(table, PURGE)
                && isAtLocation(metastore, table, defaultLocation.get())));
  }

  /**
   * Metastore 4 also deletes the files of a dropped table that asks for it; earlier ones do not.
   */
  static Ownership getOwnership(
      Metastore metastore, Table table, Supplier<String> defaultLocation) {
    if (ownsFiles(metastore, table, defaultLocation)) {
      return Ownership.MANAGED;
    }
    return isSet(table, PURGE) && !isTranslated(table) && !IcebergEntry.isIceberg(table)
        ? Ownership.PURGED
        : Ownership.EXTERNAL;
  }

  /**
   * Metastore 2.3 keeps the type if the parameter is not in upper case, but honors the parameter.
   */
  static boolean isManaged(Table table) {
    return table.getTableType().equals("MANAGED_TABLE") && !isSet(table, "EXTERNAL");
  }

  static boolean isAtLocation(Metastore metastore, Table table, String location) {
    return TableLayout.findUri(table) instanceof String uri
        && metastore.isSameLocation(uri, location);
  }

  /** Keeps metastore 4 from moving the files when it applies the entry {@code renamed}. */
  static void preventMove(Table renamed) {
    if (isTranslated(renamed)) {
      // Alone, this would look like the user's request to delete the files with the table.
      renamed.getParameters().remove(PURGE);
    }
    renamed.getParameters().remove(TRANSLATED);
  }

  private static boolean isTranslated(Table table) {
    return isSet(table, TRANSLATED);
  }

  private static boolean isSet(Table table, String parameter) {
    return Boolean.parseBoolean(table.getParameters().get(parameter));
  }
}

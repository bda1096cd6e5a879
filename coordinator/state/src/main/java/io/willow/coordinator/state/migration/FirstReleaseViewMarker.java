package io.willow.coordinator.state.migration;

import io.willow.coordinator.state.Catalog;

/**
 * Formats 4 to 6 read the views of version 0.1 under their own rules, which then stay. This marks
 * the views that such a release has seen. The texts are part of the stored format.
 */
public final class FirstReleaseViewMarker {
  private static final String MARK = "SET willow.firstReleaseRules=false; ";

  private boolean areViewsMarked;

  public void onSnapshotRestored(Catalog catalog, int formatVersion) {
    areViewsMarked = false;
    onEntryApplied(catalog, formatVersion);
  }

  public void onEntryApplied(Catalog catalog, int formatVersion) {
    if (formatVersion >= 4 && formatVersion <= 6 && !areViewsMarked) {
      areViewsMarked = true;
      catalog.rewriteViews(
          sql ->
              sql.startsWith(MARK) || sql.contains("SET willow.firstReleaseView=false;")
                  ? sql
                  : MARK + sql);
    }
  }
}

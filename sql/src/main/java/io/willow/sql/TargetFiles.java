package io.willow.sql;

import java.util.List;

/**
 * What a statement does with the files of its target, if that is a directory table or a path.
 *
 * @param locations those that the statement gives to its target, as written
 * @param keepsLocations whether the target may still have its earlier locations, or its earlier
 *     definition as a view, afterwards
 * @param isWrite whether the statement changes files; otherwise it may read them
 */
public record TargetFiles(List<String> locations, boolean keepsLocations, boolean isWrite) {
  public static final TargetFiles NONE = new TargetFiles(List.of(), false, false);

  public static final TargetFiles OF_INSERT = new TargetFiles(List.of(), true, true);
}

package io.willow.spi;

import io.willow.plan.file.TableTarget;
import java.util.List;

/** One job's change of one table. Beginning it has no effect that readers can see. */
public interface Transaction {
  /** Returns where and how the job's tasks write files, equally for every driver of the job. */
  TableTarget getTarget();

  /** Returns the directories of a new table, if its catalog may choose them only at this point. */
  default List<String> listNewDirectories() {
    return List.of();
  }
}

package io.willow.spi;

import io.willow.plan.file.TableTarget;

/** One job's change of one table. Beginning it has no effect that readers can see. */
public interface Transaction {
  /** Returns where and how the job's tasks write files, equally for every driver of the job. */
  TableTarget getTarget();
}

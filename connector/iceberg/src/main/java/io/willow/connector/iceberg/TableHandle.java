package io.willow.connector.iceberg;

import io.willow.spi.CommitLog;
import io.willow.spi.JobContext;
import io.willow.spi.Transaction;
import org.apache.iceberg.TableOperations;

/** One job's access to a table's entry in a catalog. */
interface TableHandle {
  String getName();

  JobContext getJob();

  StoreFileIo getIo();

  /** Returns operations on the current state, through which only the job's driver can commit. */
  TableOperations openOperations(CommitLog log);

  Transaction beginRename(String newName, String tableUuid);
}

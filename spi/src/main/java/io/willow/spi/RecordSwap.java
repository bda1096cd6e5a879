package io.willow.spi;

import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction that only creates, replaces or drops an entry of Willow's catalog. */
public record RecordSwap(@Nullable TableRecord replacement) implements ExternalTransaction {
  @Override
  public TableTarget getTarget() {
    return TableTarget.STORE;
  }

  @Override
  public void commit(List<WrittenFile> files, CommitLog log) {
    TableRecord current;
    do {
      current = log.readRecord();
    } while (!log.trySwapRecord(current, replacement));
  }

  @Override
  public void deleteWrittenFiles() {}
}

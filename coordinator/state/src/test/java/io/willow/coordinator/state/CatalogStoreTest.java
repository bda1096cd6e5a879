package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CatalogStoreTest {
  private static final int BUFFER_BYTES = 1_024;

  @Test
  @ExpectedToFail(
      value = "Nothing stops commits while the store cannot be written",
      withExceptions = AssertionError.class)
  void bufferIsBoundedWhileTheDiskFails() {
    CatalogStore store =
        new CatalogStore(
            new DiskStore.Options(DiskStore.Options.HEAP_ONLY.opener(), BUFFER_BYTES),
            CatalogStore.Snapshot.EMPTY);
    var table = new CatalogStore.Table<>(9, CatalogStore.Change.class);
    for (int id = 0; id < 1_000; id++) {
      store.putRecord(table, id, new CatalogStore.Change(id, new byte[BUFFER_BYTES]));
      store.flushIfFull();
    }
    store.close();

    assertThat(store.createSnapshot().changes().size()).isLessThan(100);
  }
}

package io.willow.tests.hive;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Metastore 4.0 stores each managed table as an external one. */
@EnabledIfSystemProperty(named = "willow.metastores", matches = ".+")
class Metastore4Test extends MetastoreReleaseFixture {
  @Override
  int getRelease() {
    return 4;
  }

  @Test
  void insertKeepsAConcurrentChange() {
    assertInsertKeepsAConcurrentChange();
  }
}

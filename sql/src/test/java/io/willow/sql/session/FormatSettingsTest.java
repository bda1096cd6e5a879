package io.willow.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Has every such setting of Spark 4.1.2, and those of its ORC 2.2, Avro and Hive serializers. */
class FormatSettingsTest {
  private static final String ACCEPTED =
      """
      spark.sql.orc.mergeSchema spark.sql.hive.convertMetastoreOrc spark.sql.hive.convertMetastoreParquet
      spark.sql.orc.compression.codec spark.sql.orc.impl spark.sql.orc.enableVectorizedReader
      spark.sql.orc.columnarReaderBatchSize spark.sql.orc.columnarWriterBatchSize spark.sql.orc.filterPushdown
      spark.sql.orc.enableNestedColumnVectorizedReader spark.sql.orc.aggregatePushdown
      spark.sql.avro.compression.codec spark.sql.avro.deflate.level spark.sql.avro.xz.level
      spark.sql.avro.zstandard.level spark.sql.avro.zstandard.bufferPool.enabled
      spark.sql.avro.filterPushdown.enabled spark.sql.avro.datetimeRebaseModeInWrite
      spark.sql.hive.convertCTAS spark.sql.hive.convertMetastoreParquet.mergeSchema
      spark.sql.hive.convertInsertingPartitionedTable spark.sql.hive.convertInsertingUnpartitionedTable
      spark.sql.hive.convertMetastoreCtas spark.sql.hive.convertMetastoreInsertDir
      spark.sql.hive.convertMetastoreAsNullable
      orc.stripe.size orc.stripe.row.count orc.block.size orc.create.index orc.row.index.stride
      orc.compress.size orc.base.delta.ratio orc.block.padding orc.compress orc.write.format
      orc.buffer.size.enforce orc.encoding.strategy orc.compression.strategy orc.compression.zstd.level
      orc.compression.zstd.windowlog orc.compression.zstd.strategy orc.block.padding.tolerance
      orc.bloom.filter.fpp orc.default.bloom.fpp orc.use.zerocopy orc.skip.corrupt.data orc.memory.pool
      orc.dictionary.key.threshold orc.dictionary.early.check orc.dictionary.implementation
      orc.bloom.filter.columns orc.bloom.filter.write.version orc.kryo.sarg.buffer
      orc.rows.between.memory.checks orc.overwrite.output.file orc.schema.evolution.case.sensitive
      orc.sarg.to.filter orc.filter.use.selected orc.filter.plugin.allowlist
      orc.write.variable.length.blocks orc.column.encoding.direct orc.max.disk.range.chunk.limit
      orc.min.disk.seek.size orc.min.disk.seek.size.tolerance orc.key.provider orc.row.batch.size
      orc.row.child.limit avro.schema.namespace avro.schema.name avro.schema.doc avro.output.codec
      spark.sql.orc.splits.include.file.footer spark.sql.orc.cache.stripe.details.size
      spark.sql.orc.copyBatchToSpark spark.hadoop.orc.split.strategy
      orc.force.positional.evolution
      """;

  private static final String REFUSED =
      """
      orc.tolerate.missing.schema orc.max.file.length orc.mapred.input.schema orc.mapred.output.schema
      orc.mapred.map.output.key.schema orc.mapred.map.output.value.schema orc.include.columns
      orc.kryo.sarg orc.sarg.column.names orc.filter.plugin
      orc.force.positional.evolution.level orc.encrypt orc.mask orc.proleptic.gregorian
      orc.proleptic.gregorian.default avro.mapred.ignore.inputs.without.extension avro.schema.literal
      avro.schema.url avro.serde.schema avro.schema.retriever parquet.column.index.access
      hive.lazysimple.extended_boolean_literal textinputformat.record.delimiter
      spark.sql.orc.mergeSchemas
      """;

  @Test
  void acceptsTheSettingsThatAreAppliedOrChangeNoRows() {
    for (String name : ACCEPTED.strip().split("\\s+")) {
      assertThatCode(() -> SessionSettings.checkSetting(name, "true")).doesNotThrowAnyException();
    }
  }

  @Test
  void acceptsAClusterDefaultThatSparkIgnores() {
    assertThatCode(() -> SessionSettings.checkClusterDefault("spark.sql.orc.unknown", "true"))
        .doesNotThrowAnyException();
    assertThatCode(() -> Variables.checkSettings(Map.of("spark.sql.orc.unknown", "true")))
        .doesNotThrowAnyException();
    assertThatThrownBy(
            () ->
                SessionSettings.checkClusterDefault("spark.sql.avro.datetimeRebaseModeInRead", "x"))
        .hasMessageContaining("datetimeRebaseModeInRead");
  }

  @Test
  void appliesAHadoopPrefixOnlyAsADefault() {
    String name = "spark.hadoop.orc.force.positional.evolution";

    SessionSettings.checkClusterDefault(name, "true");

    assertThat(new SessionSettings(Map.of(name, "true")).matchesOrcColumnsByPosition()).isTrue();
    assertThatThrownBy(() -> SessionSettings.checkSetting(name, "true"))
        .hasMessageContaining("only when it starts");
  }

  @Test
  void refusesAllOthersByName() {
    for (String name : REFUSED.strip().split("\\s+")) {
      String value = name.equals("orc.tolerate.missing.schema") ? "false" : "true";
      for (String key : List.of(name, "spark.hadoop." + name)) {
        assertThatThrownBy(() -> SessionSettings.checkSetting(key, value))
            .hasMessageContaining(key);
      }
    }
  }
}

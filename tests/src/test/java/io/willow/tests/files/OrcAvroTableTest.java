package io.willow.tests.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.tests.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrcAvroTableTest {
  private final TestCluster cluster = TestCluster.getShared();

  private Path getPath(String name) {
    return cluster.getFilesDirectory().resolve("formats_" + name);
  }

  private Path writeFiles(String name, String format, String query) {
    cluster.queryRows(
        "INSERT OVERWRITE DIRECTORY '%s' USING %s %s".formatted(getPath(name), format, query));
    return getPath(name);
  }

  private static String formatRecord(String fields) {
    return ("{'type': 'record', 'name': 'r', 'fields': [" + fields + "]}").replace('\'', '"');
  }

  @Test
  void refusesAnOrcBinaryColumnThatIsDeclaredAsString() {
    Path directory = writeFiles("binary_as_string", "orc", "SELECT X'6162' AS b");
    cluster.queryRows(
        "CREATE TABLE formats_binary_as_string (b STRING) USING orc LOCATION '" + directory + "'");

    assertThatThrownBy(() -> cluster.queryRows("TABLE formats_binary_as_string"))
        .hasMessageContainingAll(directory.toString(), "a BINARY column cannot be read as");
  }

  @ParameterizedTest
  @ValueSource(strings = {"orc", "avro"})
  void writesPartitionsAndAttachesThem(String format) {
    String name = "formats_parts_" + format;
    cluster.queryRows(
        "CREATE TABLE %s USING %s PARTITIONED BY (part) LOCATION '%s' AS SELECT id, named_struct('a', id * 2) AS pair, id %% 3 AS part FROM range(30)"
            .formatted(name, format, getPath(name)));
    cluster.attachTable(name + "_attached", getPath(name));

    assertThat(
            cluster.queryRows(
                "SELECT count(*), sum(pair.a), count(DISTINCT input_file_name()) FROM "
                    + name
                    + "_attached WHERE part = 1"))
        .containsExactly(List.of("10", "290", "1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"orc", "avro"})
  void exportsATableWithOrWithoutRows(String format) {
    for (int rowCount : new int[] {0, 5}) {
      String name = "formats_export_" + format + rowCount;
      cluster.queryRows("CREATE TABLE %s AS SELECT id FROM range(%d)".formatted(name, rowCount));

      cluster.runCommand("table", "export", name, getPath(name), "--format", format);

      assertThat(
              cluster.queryRows("SELECT count(id) FROM %s.`%s`".formatted(format, getPath(name))))
          .containsExactly(List.of(Integer.toString(rowCount)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"orc", "avro"})
  void namesATruncatedFile(String format) throws IOException {
    Path directory = writeFiles("truncated_" + format, format, "SELECT id FROM range(1000)");
    Path file;
    try (Stream<Path> files = Files.list(directory)) {
      file = files.filter(path -> path.toString().endsWith(format)).findFirst().orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 9));

    assertThatThrownBy(
            () -> cluster.queryRows("SELECT sum(id) FROM %s.`%s`".formatted(format, directory)))
        .hasMessageContainingAll("Cannot read " + file, "truncated");
  }

  @Test
  void appliesADefaultOnlyToTheColumnsThatAnOldHiveFileLacks() {
    Path directory = writeFiles("positions", "orc", "SELECT 1 AS _col0");
    cluster.queryRows(
        "CREATE TABLE formats_positions (id INT DEFAULT 5, added INT DEFAULT 6) USING orc LOCATION '%s'"
            .formatted(directory));

    assertThat(cluster.queryRows("SELECT added, id FROM formats_positions"))
        .containsExactly(List.of("6", "1"));
  }

  @Test
  void followsTheAvroSchemaAtItsUrl() throws IOException {
    Path schema =
        Files.writeString(getPath("schema.avsc"), formatRecord("{'name': 'id', 'type': 'int'}"));
    cluster.queryRows(
        "CREATE EXTERNAL TABLE formats_url PARTITIONED BY (part STRING) STORED AS AVRO LOCATION '%s' TBLPROPERTIES ('avro.schema.url' = 'file://%s')"
            .formatted(getPath("url"), schema));
    cluster.queryRows("INSERT INTO formats_url VALUES (1, 'a')");
    Files.writeString(
        schema,
        formatRecord(
            "{'name': 'key', 'aliases': ['id'], 'type': 'long'}, {'name': 'name', 'type': 'string', 'default': 'none'}"));
    cluster.queryRows("INSERT INTO formats_url VALUES (2, 'two', 'b')");

    assertThat(cluster.queryRows("SELECT * FROM formats_url ORDER BY key"))
        .containsExactly(List.of("1", "none", "a"), List.of("2", "two", "b"));
    Files.delete(schema);
    assertThatThrownBy(() -> cluster.queryRows("SELECT * FROM formats_url"))
        .hasMessageContaining(schema + " does not exist");
    cluster.queryRows("DROP TABLE formats_url");
  }

  @Test
  void changesTheColumnsWithTheAvroSchemaLiteral() {
    String property = "TBLPROPERTIES ('avro.schema.literal' = '%s')";
    Path directory = writeFiles("literal", "avro", "SELECT 1 AS id");
    cluster.queryRows(
        "CREATE EXTERNAL TABLE formats_literal STORED AS AVRO LOCATION '"
            + directory
            + "' "
            + property.formatted(formatRecord("{'name': 'id', 'type': 'int'}")));
    cluster.queryRows(
        "ALTER TABLE formats_literal SET "
            + property.formatted(
                formatRecord(
                    "{'name': 'flag', 'type': 'boolean', 'default': true}, {'name': 'id', 'type': 'int'}")));

    assertThat(cluster.queryRows("SELECT * FROM formats_literal"))
        .containsExactly(List.of("true", "1"));
    assertThatThrownBy(
            () -> cluster.queryRows("ALTER TABLE formats_literal SET " + property.formatted("{")))
        .hasMessageContaining("the schema is invalid");
  }

  @Test
  void rejectsWhatAvroCannotStoreBeforeItWrites() {
    assertThatThrownBy(() -> writeFiles("keys", "avro", "SELECT map(1, 2) AS m"))
        .hasMessageContaining("needs STRING keys");
    assertThatThrownBy(() -> writeFiles("names", "avro", "SELECT 1 AS `a b`"))
        .hasMessageContaining("a b");
  }

  @Test
  void refusesASubdirectoryThatHivesOrcReaderWouldRead() {
    writeFiles("union/day=1/HIVE_UNION_SUBDIR_1", "orc", "SELECT 1 AS id");
    cluster.queryRows(
        "CREATE TABLE formats_union (id INT) PARTITIONED BY (day INT) STORED AS ORC LOCATION '%s'"
            .formatted(getPath("union")));

    assertThatThrownBy(
            () ->
                cluster.queryRows(
                    "SET spark.sql.hive.convertMetastoreOrc=false; TABLE formats_union"))
        .hasMessageContaining("HIVE_UNION_SUBDIR_1");
    assertThatThrownBy(
            () ->
                cluster.queryRows(
                    "CREATE TABLE formats_union_copy LIKE formats_union LOCATION '%s'; SET spark.sql.hive.convertMetastoreOrc=false; TABLE formats_union_copy"
                        .formatted(getPath("union"))))
        .hasMessageContaining("HIVE_UNION_SUBDIR_1");
    assertThat(
            cluster.queryRows(
                "SET spark.sql.hive.convertMetastoreParquet=false; TABLE formats_union"))
        .isEmpty();
  }

  @Test
  void skipsASubdirectoryOfADataSourceWhateverHivesReaderIs() {
    writeFiles("source", "orc", "SELECT 1 AS id");
    writeFiles("source/archive", "orc", "SELECT 9 AS id");

    assertThat(
            cluster.queryRows(
                "CREATE TABLE formats_source (id INT) USING orc LOCATION '%s'; SET spark.sql.hive.convertMetastoreOrc=false; TABLE formats_source"
                    .formatted(getPath("source"))))
        .containsExactly(List.of("1"));
    assertThat(
            cluster.queryRows(
                "CREATE TABLE formats_source_copy LIKE formats_source LOCATION '%s'; SET spark.sql.hive.convertMetastoreOrc=false; TABLE formats_source_copy"
                    .formatted(getPath("source"))))
        .containsExactly(List.of("1"));
  }

  @Test
  void mergesSchemasByTheSettingOfTheirFormat() {
    writeFiles("merged/p=1", "orc", "SELECT 1 AS a");
    writeFiles("merged/p=2", "orc", "SELECT 2 AS a, 3 AS b");
    String query = "SET spark.sql.%s.mergeSchema=false; SELECT * FROM orc.`%s` WHERE p = 2";

    assertThat(cluster.queryRows(query.formatted("parquet", getPath("merged"))))
        .containsExactly(List.of("2", "3", "2"));
    assertThat(cluster.queryRows(query.formatted("orc", getPath("merged"))))
        .containsExactly(List.of("2", "2"));
  }

  @Test
  void refusesAPropertyThatChangesRowsUntilItIsRemoved() {
    String property = "TBLPROPERTIES ('orc.proleptic.gregorian.default' = 'true')";
    String create =
        "CREATE TABLE formats_property USING orc LOCATION '%s' "
            .formatted(writeFiles("property", "orc", "SELECT 1 AS a"));

    assertThatThrownBy(() -> cluster.queryRows(create + property))
        .hasMessageContaining("orc.proleptic.gregorian.default");
    cluster.queryRows(create + "; ALTER TABLE formats_property SET " + property);
    assertThatThrownBy(() -> cluster.queryRows("TABLE formats_property"))
        .hasMessageContaining("orc.proleptic.gregorian.default");
    cluster.queryRows(
        "ALTER TABLE formats_property UNSET TBLPROPERTIES ('orc.proleptic.gregorian.default')");
    assertThat(cluster.queryRows("TABLE formats_property")).containsExactly(List.of("1"));
  }

  @Test
  void matchesTheUnnamedColumnsOfOlderOrcFilesByPosition() {
    writeFiles("unnamed/p=1", "orc", "SELECT 1 AS _col0, 100 AS _col1");
    cluster.attachTable("formats_unnamed", getPath("unnamed"));
    writeFiles("unnamed/p=2", "orc", "SELECT 2 AS id, 20 AS amount");

    assertThat(cluster.queryRows("SELECT * FROM orc.`%s` ORDER BY p".formatted(getPath("unnamed"))))
        .containsExactly(List.of("1", "100", "1"), List.of("2", "20", "2"));
    for (String filter : List.of("", " WHERE p = 1")) {
      assertThatThrownBy(() -> cluster.queryRows("SELECT id FROM formats_unnamed" + filter))
          .hasMessageContaining("Define the table again");
    }
    assertThat(cluster.queryRows("SELECT _col1 FROM formats_unnamed WHERE p = 1"))
        .containsExactly(List.of("100"));
  }

  @Test
  void positionalSettingIsTheDefaultOfEachOrcTable() {
    Path path = writeFiles("positional", "orc", "SELECT 1 AS a, 2 AS b");
    cluster.queryRows(
        """
        CREATE TABLE formats_swapped (b INT, a INT) USING orc LOCATION '%1$s';
        CREATE TABLE formats_named (b INT, a INT) USING orc OPTIONS ('orc.force.positional.evolution' 'false') LOCATION '%1$s'
        """
            .formatted(path));
    String query = "SELECT s.b, n.b FROM formats_swapped s, formats_named n";

    assertThat(cluster.queryRows("SET orc.force.positional.evolution=true; " + query))
        .containsExactly(List.of("1", "2"));
    assertThat(cluster.queryRows(query)).containsExactly(List.of("2", "2"));
  }

  @Test
  void appliesTheStringLengthsOfAHiveTablesAvroSchema() {
    String type = "{'type': 'string', 'logicalType': 'char', 'maxLength': 4}";
    String create =
        "CREATE TABLE formats_%1$s STORED AS AVRO LOCATION '%2$s' TBLPROPERTIES ('avro.schema.literal' = '%3$s')";
    cluster.queryRows(
        create.formatted(
            "char", getPath("char"), formatRecord("{'name': 'c', 'type': " + type + "}")));
    cluster.queryRows(
        create.formatted(
            "chars",
            getPath("chars"),
            formatRecord("{'name': 'c', 'type': {'type': 'array', 'items': " + type + "}}")));
    cluster.queryRows("INSERT INTO formats_char VALUES ('ab')");

    assertThat(cluster.queryRows("SELECT length(c) FROM formats_char WHERE c = 'ab'"))
        .containsExactly(List.of("4"));
    assertThatThrownBy(() -> cluster.queryRows("INSERT INTO formats_char VALUES ('abcde')"))
        .hasMessageContaining("4");
    assertThatThrownBy(() -> cluster.queryRows("INSERT INTO formats_chars VALUES (array('abcde'))"))
        .hasMessageContaining("inside a nested type");
  }

  @Test
  void padsANestedCharOfAHiveTablesAvroSchema() {
    cluster.queryRows(
        "CREATE TABLE formats_nested_char STORED AS AVRO LOCATION '%s' TBLPROPERTIES ('avro.schema.literal' = '%s')"
            .formatted(
                writeFiles("nested_char", "avro", "SELECT array('ab') AS c"),
                formatRecord(
                    "{'name': 'c', 'type': {'type': 'array', 'items': {'type': 'string', 'logicalType': 'char', 'maxLength': 4}}}")));

    assertThat(cluster.queryRows("SELECT length(c[0]) FROM formats_nested_char"))
        .containsExactly(List.of("4"));
  }

  @Test
  void refusesAvroFilesThatNumberTheRecordsOfAUnionDifferently() {
    String member = "{'type': 'record', 'name': '%s', 'fields': [{'name': 'n', 'type': 'int'}]}";
    for (String names : List.of("payment_refund", "payment_fee_refund")) {
      String union = String.join(",", Stream.of(names.split("_")).map(member::formatted).toList());
      writeAvroRow(
          getPath("members/" + names + ".avro"),
          formatRecord("{'name': 'event', 'type': [" + union + "]}"));
    }

    assertThatThrownBy(
            () ->
                cluster.queryRows(
                    "SELECT sum(event.member1.n) FROM avro.`%s`".formatted(getPath("members"))))
        .hasMessageContainingAll("event.member1 is the record", "refund", "fee");
  }

  /** Writes a row of the second member of a union, whose only field is 1. */
  private static void writeAvroRow(Path file, String schemaText) {
    Schema schema = new Schema.Parser().parse(schemaText);
    try (DataFileWriter<Object> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      Files.createDirectories(file.getParent());
      writer.create(schema, file.toFile()).appendEncoded(ByteBuffer.wrap(new byte[] {2, 2}));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Asia/Tokyo", "UTC"})
  void dropsTheSameTimestampPartitionForEverySessionZone(String zone) {
    String name = "formats_zone_" + zone.length();
    cluster.queryRows(
        """
        SET TIME ZONE '%3$s';
        CREATE TABLE %1$s USING orc PARTITIONED BY (t) LOCATION '%2$s' AS SELECT id, make_timestamp(2026, 1, 1, id, 0, 0) AS t FROM range(3, 22, 9);
        ALTER TABLE %1$s DROP PARTITION (t = '2026-01-01 12:00:00')
        """
            .formatted(name, getPath(name), zone));
    String query = "SET TIME ZONE '%s'; SELECT id FROM " + name + " ORDER BY id";

    for (String readerZone : List.of("Asia/Tokyo", "UTC")) {
      assertThat(cluster.queryRows(query.formatted(readerZone)))
          .containsExactly(List.of("3"), List.of("21"));
    }
    cluster.queryRows(
        "SET TIME ZONE 'Europe/Paris'; ALTER TABLE %s ADD PARTITION (t = '2026-01-01 12:00:00')"
            .formatted(name));
    assertThat(cluster.queryRows(query.formatted(zone))).hasSize(3);
  }

  @Test
  void keepsAnOrcTimestampBesideATransitionBefore1900() {
    assertThat(
            cluster.queryRows(
                """
                CREATE TABLE formats_1883 USING orc OPTIONS (orc.timezone 'America/Los_Angeles') LOCATION '%s' AS SELECT TIMESTAMP '1883-11-18 20:03:00' AS t;
                SELECT string(t) FROM formats_1883
                """
                    .formatted(getPath("1883"))))
        .containsExactly(List.of("1883-11-18 20:03:00"));
  }

  @Test
  void delimitedTextHasTheSessionsZoneUnlessItsTableNamesOne() {
    String statements =
        """
        SET TIME ZONE '+05:17';
        INSERT OVERWRITE DIRECTORY '%1$s' STORED AS TEXTFILE SELECT timestamp_seconds(0);
        CREATE TABLE formats_text_raw (t STRING) STORED AS TEXTFILE LOCATION '%1$s';
        CREATE TABLE formats_text_local (t TIMESTAMP) STORED AS TEXTFILE LOCATION '%1$s';
        CREATE TABLE formats_text_fixed (t TIMESTAMP) STORED AS TEXTFILE LOCATION '%1$s' TBLPROPERTIES ('serialization.timezone' = '+05:16');
        SELECT r.t, unix_seconds(l.t), unix_seconds(f.t) FROM formats_text_raw r, formats_text_local l, formats_text_fixed f
        """
            .formatted(getPath("text_zone"));

    assertThat(cluster.queryRows(statements))
        .containsExactly(List.of("1970-01-01 05:17:00", "0", "60"));
  }

  @Test
  void readsAnExistingTableWithTheProlepticProperty() {
    cluster.queryRows(
        "CREATE TABLE formats_proleptic USING orc LOCATION '%s' AS SELECT DATE '2026-01-01' AS d; ALTER TABLE formats_proleptic SET TBLPROPERTIES ('orc.proleptic.gregorian' = 'true')"
            .formatted(getPath("proleptic")));

    assertThat(cluster.queryRows("TABLE formats_proleptic")).containsExactly(List.of("2026-01-01"));
  }

  @Test
  void readsUnnamedOrcColumnsAfterAddColumns() {
    cluster.queryRows(
        "CREATE TABLE formats_added USING orc LOCATION '%s'; ALTER TABLE formats_added ADD COLUMNS (extra INT); INSERT INTO formats_added VALUES (2, 3)"
            .formatted(writeFiles("added", "orc", "SELECT 1 AS _col0")));

    assertThat(cluster.queryRows("SELECT sum(_col0), sum(extra) FROM formats_added"))
        .containsExactly(List.of("3", "3"));
  }

  @Test
  void parsesDelimitedTextAsHiveDoes() throws IOException {
    Path directory = Files.createDirectories(getPath("lazy"));
    Files.writeString(
        directory.resolve("data"),
        "2026-02-30,2026-03-01 24:00:00, 1.5,.5\n2026-03,2026-03-01,1.5,-.5\n");
    Files.writeString(directory.resolve("_batch=1"), "hidden\n");
    cluster.queryRows(
        "CREATE TABLE formats_lazy (a DATE, b TIMESTAMP, c DECIMAL(2, 1), d INT) ROW FORMAT DELIMITED FIELDS TERMINATED BY ',' LOCATION '%s' TBLPROPERTIES ('serialization.timezone' = 'UTC')"
            .formatted(directory));

    assertThat(cluster.queryRows("SELECT string(struct(*)) FROM formats_lazy ORDER BY 1"))
        .containsExactly(
            List.of("{2026-03-02, 2026-03-02 00:00:00, null, 0}"), List.of("{null, null, 1.5, 0}"));
  }
}

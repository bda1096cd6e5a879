package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.filesystem.minicluster.HdfsTestCluster;
import io.willow.tests.TestCluster;
import io.willow.tests.random.SparkOracle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/** A metastore and HDFS that both need Kerberos, shared with Spark. */
@EnabledIfSystemProperty(named = "willow.spark.python", matches = ".+")
class SecureMetastoreTest {
  private static final String SERVICE_PRINCIPAL = "hdfs/localhost@EXAMPLE.COM";

  @TempDir static Path directory;
  @AutoClose static HdfsTestCluster hdfs;
  @AutoClose static MetastoreServer metastore;
  @AutoClose static TestCluster cluster;
  @AutoClose static SparkOracle spark;

  @BeforeAll
  static void startServices() throws Exception {
    hdfs =
        new HdfsTestCluster(
            directory.resolve("hdfs"),
            "kerberos=true",
            "data-nodes=1",
            "hadoop.proxyuser.hdfs.hosts=127.0.0.1",
            "hadoop.proxyuser.hdfs.users=willow");
    Map<String, String> hadoopSettings = readHadoopSettings();
    hadoopSettings.putAll(
        Map.of(
            "hive.metastore.sasl.enabled",
            "true",
            "hive.metastore.kerberos.principal",
            SERVICE_PRINCIPAL));
    Map<String, String> serverSettings = new HashMap<>(hadoopSettings);
    serverSettings.putAll(
        Map.of(
            "hive.metastore.kerberos.keytab.file",
            directory.resolve("hdfs/hdfs.keytab").toString(),
            "fs.permissions.umask-mode",
            "000"));
    String kerberosOption = "-Djava.security.krb5.conf=" + hdfs.getKerberosConfiguration();
    metastore =
        new MetastoreServer(
            directory, HdfsTestCluster.ROOT + "/warehouse", serverSettings, kerberosOption);

    List<String> options =
        new ArrayList<>(
            List.of(
                "--workers=1",
                "--coordinators=1",
                "--worker-memory=384m",
                "--allow-path=" + HdfsTestCluster.ROOT));
    hdfs.getNodeSettings().forEach((key, value) -> options.add("--set=" + key + "=" + value));
    options.addAll(listCatalogOptions("spark_catalog", HdfsTestCluster.PRINCIPAL));
    options.addAll(listCatalogOptions("unknown_user", "nobody@EXAMPLE.COM"));
    cluster = TestCluster.start(options.toArray(String[]::new));

    Map<String, String> sparkSettings = new HashMap<>(metastore.getSparkSettings());
    hadoopSettings.forEach((key, value) -> sparkSettings.put("spark.hadoop." + key, value));
    sparkSettings.putAll(
        Map.of(
            "spark.driver.extraClassPath",
            hdfs.getConfigurationDirectory().toString(),
            "spark.kerberos.principal",
            HdfsTestCluster.PRINCIPAL,
            "spark.kerberos.keytab",
            hdfs.getKeytab().toString(),
            "spark.driver.defaultJavaOptions",
            kerberosOption,
            "spark.hadoop.hive.metastore.uris",
            "thrift://localhost:" + metastore.getPort(),
            "spark.security.credentials.hive.enabled",
            "false",
            "spark.security.credentials.hadoopfs.enabled",
            "false"));
    spark = new SparkOracle(System.getProperty("willow.spark.python"), 1, directory, sparkSettings);
  }

  private static List<String> listCatalogOptions(String name, String principal) {
    return Stream.of(
            "uri=" + metastore.getUri(),
            "kerberos.service-principal=" + SERVICE_PRINCIPAL,
            "kerberos.principal=" + principal,
            "kerberos.keytab=" + hdfs.getKeytab(),
            "kerberos.config=" + hdfs.getKerberosConfiguration())
        .map(setting -> "--set=catalog." + name + "." + setting)
        .toList();
  }

  private static Map<String, String> readHadoopSettings() throws Exception {
    Map<String, String> settings = new HashMap<>();
    try (Stream<Path> files = Files.list(hdfs.getConfigurationDirectory())) {
      for (Path file : files.filter(path -> path.toString().endsWith("-site.xml")).toList()) {
        NodeList properties =
            DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(file.toFile())
                .getElementsByTagName("property");
        for (int index = 0; index < properties.getLength(); index++) {
          Element property = (Element) properties.item(index);
          settings.put(
              property.getElementsByTagName("name").item(0).getTextContent(),
              property.getElementsByTagName("value").item(0).getTextContent());
        }
      }
    }
    return settings;
  }

  private static List<String> querySpark(String statement) {
    SparkOracle.Answer answer = spark.runQuery(Map.of(), statement);
    assertThat(answer.error()).as(statement).isNull();
    return MetastoreFixture.formatRows(answer.rows());
  }

  @Test
  void runsJobsOnSparksTablesAcrossANameNodeFailover() {
    querySpark(
        "CREATE TABLE events STORED AS PARQUET PARTITIONED BY (day) AS SELECT id, concat('2026-03-0', id % 2 + 1) AS day FROM range(10)");
    querySpark("CREATE TABLE totals (total BIGINT) PARTITIONED BY (day STRING) STORED AS PARQUET");
    cluster.queryRows(
        "INSERT OVERWRITE totals PARTITION (day='2026-03-01') SELECT sum(id) FROM events WHERE day = '2026-03-01'");
    hdfs.failOver();
    cluster.queryRows(
        "CREATE TABLE report AS SELECT total + 1 AS result FROM totals; DROP TABLE events");
    assertThat(querySpark("SELECT * FROM totals, report")).containsExactly("20|2026-03-01|21");
  }

  @Test
  void namesAFailedLogin() {
    assertThatThrownBy(() -> cluster.queryRows("SELECT * FROM unknown_user.default.totals"))
        .hasMessageContaining("Kerberos authentication")
        .hasMessageContaining("willow.keytab");
  }
}

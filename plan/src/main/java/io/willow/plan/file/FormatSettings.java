package io.willow.plan.file;

import static java.util.Map.entry;

import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The settings that Spark passes to the libraries of ORC, Avro, Parquet and Hive's serializers,
 * from a session or a table. Each is applied, has no effect on rows, or allows only its default.
 */
public final class FormatSettings {
  private static final String ANY = "(?s).*";
  private static final String OFF = "(?i)false";
  private static final String ON = "(?i)true";
  private static final String UNSET = "";

  /** A session's setting with such a name is refused unless this class lists it. */
  private static final Pattern NAMESPACE =
      Pattern.compile("(spark\\.sql\\.)?(orc|avro)\\..*|spark\\.sql\\.hive\\.convert.*");

  private static final Pattern APPLIED =
      Pattern.compile(
          "spark\\.sql\\.(orc\\.mergeschema|hive\\.convertmetastore(orc|parquet)|avro\\.datetimerebasemodeinread)");

  /** These choose Spark's implementation, or the layout or compression of written files. */
  private static final Pattern WITHOUT_EFFECT =
      Pattern.compile(
          """
          spark\\.sql\\.orc\\.(compression\\.codec | impl | enable\\w*vectorizedreader | enabled
            | char\\.enabled | columnar(reader|writer)batchsize | (filter|aggregate)pushdown
            | copybatchtospark | (splits|cache)\\..*)
          | spark\\.sql\\.avro\\.(compression\\.codec | (deflate|xz|zstandard)\\..*
            | filterpushdown\\.enabled | datetimerebasemodeinwrite)
          | spark\\.sql\\.hive\\.convert(ctas | inserting(un)?partitionedtable
            | metastore(ctas|insertdir|asnullable|parquet\\.mergeschema))
          | orc\\.((stripe|block|bloom|dictionary|row|rows|buffer|memory|min\\.disk|max\\.disk|write)\\..*
            | compress(ion)?(\\..*)? | create\\.index | base\\.delta\\.ratio | encoding\\.strategy
            | default\\.bloom\\.fpp | use\\.zerocopy | skip\\.corrupt\\.data | kryo\\.sarg\\.buffer
            | overwrite\\.output\\.file | schema\\.evolution\\.case\\.sensitive | sarg\\.to\\.filter
            | filter\\.(use\\.selected|plugin\\.allowlist) | column\\.encoding\\.direct | key\\.provider)
          | orc\\.(splits?|cache)\\..*
          | parquet\\.(compression(\\..*)? | (block|page|dictionary\\.page)\\.size | enable\\.dictionary)
          | avro\\.(output\\.codec | schema\\.(name|namespace|doc)
            | mapred\\.(sync\\.interval|(deflate|xz|zstd)\\..*))
          """,
          Pattern.COMMENTS);

  /** The patterns of the values with which a setting changes no rows. */
  private static final Map<String, String> RESTRICTED =
      Map.ofEntries(
          entry("orc.proleptic.gregorian", OFF),
          entry("orc.proleptic.gregorian.default", OFF),
          entry("orc.force.positional.evolution.level", "1"),
          entry("orc.tolerate.missing.schema", ON),
          entry("orc.filter.plugin", OFF),
          entry("orc.max.file.length", UNSET),
          entry("orc.include.columns", UNSET),
          entry("orc.kryo.sarg", UNSET),
          entry("orc.encrypt", UNSET),
          entry("orc.mask", UNSET),
          entry("avro.mapred.ignore.inputs.without.extension", OFF),
          entry("avro.schema.retriever", UNSET),
          entry("parquet.crypto.factory.class", UNSET),
          entry("parquet.column.index.access", OFF),
          entry("hive.lazysimple.extended_boolean_literal", OFF),
          entry("hive.serialization.decode.binary.as.base64", ON));

  private FormatSettings() {}

  /**
   * Returns the pattern of the supported values of a table's property, or null if any value is
   * supported. Unlike a session, a table also has arbitrary metadata of other programs.
   */
  public static @Nullable String findPropertyValues(String name) {
    return RESTRICTED.get(name.toLowerCase(Locale.ROOT));
  }

  public static boolean isWithoutEffect(String name) {
    return WITHOUT_EFFECT.matcher(name.toLowerCase(Locale.ROOT)).matches();
  }

  /** Returns whether {@code name} is in Spark's own namespaces, but not one of its settings. */
  public static boolean isIgnoredBySpark(String name) {
    return name.startsWith("spark.sql.") && getSettingValues(name).equals(UNSET);
  }

  /** Returns the pattern of the supported values of a session's setting. */
  public static String getSettingValues(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    if (RESTRICTED.get(key) instanceof String pattern) {
      return pattern;
    }
    if (key.equals(TableOptions.ORC_POSITIONAL)) {
      return OFF + "|" + ON;
    }
    return !NAMESPACE.matcher(key).matches()
            || APPLIED.matcher(key).matches()
            || isWithoutEffect(key)
        ? ANY
        : UNSET;
  }
}

package io.willow.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The values of a script's parameters and variables. */
final class SubstitutionOptions {
  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "The value of :NAME and $${NAME}. It stays text, and cannot add syntax.")
  Map<String, String> parameters = new LinkedHashMap<>();

  @Option(
      names = {"-d", "--define", "--hivevar", "--hiveconf"},
      paramLabel = "NAME=VALUE",
      description = "A setting, or SQL text that replaces $${NAME} unchanged, as in spark-sql.")
  Map<String, String> variables = new LinkedHashMap<>();
}

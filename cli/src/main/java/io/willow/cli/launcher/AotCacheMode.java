package io.willow.cli.launcher;

import java.io.IOException;
import java.util.List;

/**
 * How nodes use the JVM's ahead-of-time cache of linked classes and method profiles. It holds no
 * compiled code, but lets the compilers skip profiling. See journal/jit-compilation.md.
 */
public enum AotCacheMode {
  ON,
  OFF,
  /** Each node writes a cache into its own directory when it exits. */
  RECORD;

  static final String RECORDED_FILE = "recorded.aot";

  static AotCacheMode parse(String value) {
    return switch (value) {
      case "on" -> ON;
      case "off" -> OFF;
      case "record" -> RECORD;
      default ->
          throw new IllegalArgumentException(
              "aot-cache must be on, off or record, got '" + value + "'");
    };
  }

  List<String> listFlags(NodeProgram program) throws IOException {
    if (this == RECORD) {
      return List.of("-XX:AOTCacheOutput=" + RECORDED_FILE);
    }
    return this == ON && program.hasCurrentAotCache()
        ? List.of("-XX:AOTCache=" + program.getAotCacheFile())
        : List.of();
  }
}

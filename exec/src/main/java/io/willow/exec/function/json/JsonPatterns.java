package io.willow.exec.function.json;

import io.willow.columnar.DataType;
import io.willow.exec.function.datetime.DatePattern;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import io.willow.plan.function.ScalarFunction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The datetime patterns of a JSON function, from its arguments 1 to 3. */
final class JsonPatterns {
  private static final List<DataType> TYPES =
      List.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMP_NTZ);
  private static final List<String> WRITE_DEFAULTS =
      List.of("yyyy-MM-dd", "yyyy-MM-dd'T'HH:mm:ss.SSSXXXXX", "yyyy-MM-dd'T'HH:mm:ss.SSS");

  private final BoundCall bound;
  private final Map<DataType, DatePattern> patterns = new HashMap<>();
  private boolean isLoaded;

  JsonPatterns(BoundCall bound) {
    this.bound = bound;
  }

  /** Reads the arguments, which are constants, on the first call. */
  void loadPatterns(Invocation call) {
    for (int index = 0; !isLoaded && index < TYPES.size(); index++) {
      DataType type = TYPES.get(index);
      String text = index + 1 < call.getArgumentCount() ? call.getString(index + 1) : "";
      if (bound.function() == ScalarFunction.TO_JSON) {
        patterns.put(
            type,
            DatePattern.forFormatting(
                text.isEmpty()
                    ? WRITE_DEFAULTS
                        .get(index)
                        .replace("XXXXX", bound.mode().usesLegacyPatterns() ? "XXX" : "XXXXX")
                    : text,
                type,
                bound));
      } else if (!text.isEmpty()) {
        patterns.put(type, DatePattern.forParsing(text, type, bound));
      }
    }
    isLoaded = true;
  }

  /** Returns null if values of {@code type} have the text of a cast. */
  @Nullable DatePattern findPattern(DataType type) {
    return type.isDatetime() ? patterns.get(type) : null;
  }
}

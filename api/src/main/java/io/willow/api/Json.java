package io.willow.api;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonDeserializer;
import com.google.gson.JsonParseException;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON mapping of the API: snake_case fields, lowercase enum constants, explicit nulls. */
public final class Json {
  public static final Gson GSON =
      new GsonBuilder()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .serializeNulls()
          .disableHtmlEscaping()
          .registerTypeHierarchyAdapter(
              Enum.class,
              (JsonSerializer<Enum<?>>)
                  (value, type, context) -> new JsonPrimitive(formatEnum(value)))
          .registerTypeHierarchyAdapter(
              Enum.class,
              (JsonDeserializer<Enum<?>>)
                  (json, type, context) -> parseEnum(json.getAsString(), (Class<?>) type))
          .registerTypeAdapterFactory(new BackupRequestDefaults())
          .create();

  private Json() {}

  public static String formatEnum(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static Enum<?> parseEnum(String text, Class<?> type) {
    for (Object constant : type.getEnumConstants()) {
      if (constant instanceof Enum<?> value && value.name().equalsIgnoreCase(text)) {
        return value;
      }
    }
    throw new JsonParseException("unknown " + type.getSimpleName() + " '" + text + "'");
  }

  /** Returns the entries of the optional object {@code name}, which must all have a value. */
  static Map<String, String> copyStrings(@Nullable Map<String, String> values, String name) {
    if (values == null) {
      return Map.of();
    }
    values.forEach((key, value) -> requireField(value, name + "." + key));
    return Map.copyOf(values);
  }

  /** Gson passes null for an absent field, whatever the record declares. */
  static void requireField(@Nullable Object value, String name) {
    if (value == null) {
      throw new ApiException(
          ApiException.Kind.INVALID_REQUEST, "the request lacks the field '" + name + "'");
    }
  }
}

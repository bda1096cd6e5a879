package io.willow.api;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import com.google.gson.TypeAdapter;
import com.google.gson.TypeAdapterFactory;
import com.google.gson.reflect.TypeToken;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Makes {@code verify} true in the JSON of a backup that omits it. Gson's default is false. */
final class BackupRequestDefaults implements TypeAdapterFactory {
  @Override
  public <T> @Nullable TypeAdapter<T> create(Gson gson, TypeToken<T> type) {
    if (type.getRawType() != BackupRequest.class) {
      return null;
    }
    TypeAdapter<T> delegate = gson.getDelegateAdapter(this, type);
    return new TypeAdapter<>() {
      @Override
      public void write(JsonWriter output, T request) throws IOException {
        delegate.write(output, request);
      }

      @Override
      public T read(JsonReader input) throws IOException {
        JsonElement json = gson.getAdapter(JsonElement.class).read(input);
        if (json instanceof JsonObject request
            && !request.has("verify")
            && request.get("kind") instanceof JsonPrimitive kind) {
          request.addProperty(
              "verify", kind.getAsString().equalsIgnoreCase(BackupRequest.Kind.BACKUP.name()));
        }
        return delegate.fromJsonTree(json);
      }
    };
  }
}

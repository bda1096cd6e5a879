package io.willow.cli;

import io.willow.api.Json;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** Chooses between text for people and JSON for scripts. */
final class JsonOption {
  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  <T> void printValue(T value, Consumer<T> textPrinter) {
    if (json) {
      System.out.println(Json.GSON.toJson(value));
    } else {
      textPrinter.accept(value);
    }
  }
}

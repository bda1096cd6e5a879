package io.willow.format;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;

/** The formats on the class path. */
public final class Formats {
  private static final List<Format> FORMATS =
      ServiceLoader.load(Format.class, Format.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  private Formats() {}

  public static List<Format> listFormats() {
    return FORMATS;
  }

  /** {@code name} is a value of the option {@code format}. */
  public static Format getFormat(String name) {
    for (Format format : FORMATS) {
      if (format.getNames().contains(name)) {
        return format;
      }
    }
    throw new WillowException(
        ErrorCode.UNSUPPORTED, "The file format " + name + " is not supported");
  }

  public static Format getFormat(FileFormat format) {
    return getFormat(format.getName());
  }

  /** Hive and Impala write Parquet files without an extension. */
  static String detectName(DataFile file) {
    return FORMATS.stream()
        .map(format -> format.detectName(file.location()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(FileFormat.PARQUET.getName());
  }
}

package io.willow.codegen;

import freemarker.template.Configuration;
import freemarker.template.TemplateDirectiveModel;
import freemarker.template.TemplateException;
import freemarker.template.TemplateExceptionHandler;
import freemarker.template.TemplateMethodModelEx;
import freemarker.template.TemplateModelException;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Expands every {@code *.java.ftl} FreeMarker template at build time, so that type-specific kernels
 * are monomorphic and their logic is written once.
 *
 * <p>{@code a/B.java.ftl} produces {@code a/B.java}. A template produces further files in the same
 * package with {@code <@file name="C.java">...</@file>}. Other {@code *.ftl} files are includes.
 */
public final class TemplateExpander {
  /** Lets a template iterate over the methods of a JDK interface. */
  private static final TemplateMethodModelEx LOAD_CLASS =
      arguments -> {
        try {
          return Class.forName(arguments.getFirst().toString());
        } catch (ClassNotFoundException failure) {
          throw new TemplateModelException(failure);
        }
      };

  private TemplateExpander() {}

  /** Takes the template directory and the output directory. */
  public static void main(String[] arguments) throws IOException, TemplateException {
    Path templateDirectory = Path.of(arguments[0]);
    Configuration configuration = new Configuration(Configuration.VERSION_2_3_34);
    configuration.setDirectoryForTemplateLoading(templateDirectory.toFile());
    configuration.setNumberFormat("computer");
    configuration.setTemplateExceptionHandler(TemplateExceptionHandler.RETHROW_HANDLER);
    for (String name : listTemplates(templateDirectory)) {
      Path outputFile = Path.of(arguments[1], name.replaceFirst("\\.ftl$", ""));
      TemplateDirectiveModel fileDirective =
          (_, parameters, _, body) -> {
            StringWriter source = new StringWriter();
            body.render(source);
            writeSource(
                outputFile.resolveSibling(String.valueOf(parameters.get("name"))),
                source.toString());
          };
      StringWriter source = new StringWriter();
      configuration
          .getTemplate(name)
          .process(Map.of("file", fileDirective, "loadClass", LOAD_CLASS), source);
      writeSource(outputFile, source.toString());
    }
  }

  private static List<String> listTemplates(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .map(path -> directory.relativize(path).toString())
          .filter(name -> name.endsWith(".java.ftl"))
          .toList();
    }
  }

  /** Leaves an unchanged file alone, so that the module is not recompiled. */
  private static void writeSource(Path file, String source) throws IOException {
    if (source.isBlank() || (Files.exists(file) && Files.readString(file).equals(source))) {
      return;
    }
    Files.createDirectories(file.getParent());
    Files.writeString(file, source);
  }
}

package io.willow.cli.launcher;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * A file of JIT commands that keep each kernel, a method with a counted loop, out of its callers.
 * Otherwise a caller can exhaust its inlining budget on several kernels, whose loops then call even
 * the memory accessors. See journal/jit-compilation.md.
 */
public final class KernelCompileCommands {
  /** Row functions are left out, because their loops run per row. */
  private static final Pattern KERNEL_CLASS_FILE =
      Pattern.compile(
          "io/willow/(columnar|exec/(?!function)|exec/function/.*Kernel"
              + "|format/parquet/(read|write)|worker/shuffle).*\\.class");

  private KernelCompileCommands() {}

  private static Path getFile() {
    return NodeProgram.getLibraryDirectory().resolve("kernels.compile-commands");
  }

  static List<String> listFlags() {
    return Files.exists(getFile()) ? List.of("-XX:CompileCommandFile=" + getFile()) : List.of();
  }

  /** Writes the file for the installed worker. */
  public static void writeFile() throws IOException {
    writeFile(NodeProgram.WORKER.getJarDirectory(), getFile());
  }

  /** Replaces {@code file} atomically, because the workers of another cluster may be reading it. */
  static void writeFile(Path jarDirectory, Path file) throws IOException {
    Set<String> commands = new TreeSet<>();
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(jarDirectory, "willow-*.jar")) {
      for (Path jar : jars) {
        addCommands(jar, commands);
      }
    }
    Path temporaryFile = Path.of(file + ".new");
    Files.writeString(temporaryFile, "quiet\n" + String.join("\n", commands) + "\n");
    ClusterDirectory.syncPath(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void addCommands(Path jar, Set<String> commands) throws IOException {
    try (ZipFile archive = new ZipFile(jar.toFile())) {
      for (ZipEntry entry : Collections.list(archive.entries())) {
        if (KERNEL_CLASS_FILE.matcher(entry.getName()).matches()) {
          try (InputStream classFile = archive.getInputStream(entry)) {
            commands.addAll(listCommands(classFile.readAllBytes()));
          }
        }
      }
    }
  }

  static List<String> listCommands(byte[] classFile) {
    ClassModel model = ClassFile.of().parse(classFile);
    String className = model.thisClass().asInternalName().replace('/', '.');
    return model.methods().stream()
        .filter(method -> !method.methodName().stringValue().startsWith("<"))
        .filter(method -> method.code().filter(KernelCompileCommands::hasCountedLoop).isPresent())
        .map(method -> "dontinline," + className + "::" + method.methodName().stringValue())
        .toList();
  }

  private static boolean hasCountedLoop(CodeModel code) {
    Set<Label> earlierLabels = new HashSet<>();
    boolean hasBackwardBranch = false;
    boolean hasIncrement = false;
    for (CodeElement element : code) {
      switch (element) {
        case LabelTarget target -> earlierLabels.add(target.label());
        case BranchInstruction branch ->
            hasBackwardBranch |= earlierLabels.contains(branch.target());
        case IncrementInstruction _ -> hasIncrement = true;
        default -> {}
      }
    }
    return hasBackwardBranch && hasIncrement;
  }
}

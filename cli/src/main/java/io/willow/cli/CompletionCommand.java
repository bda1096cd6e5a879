package io.willow.cli;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "completion",
    description = "Print a completion script for bash and zsh: source <(willow completion)")
final class CompletionCommand implements Runnable {
  @Spec @Nullable CommandSpec specification;

  @Override
  public void run() {
    System.out.println(
        AutoComplete.bash("willow", requireNonNull(specification).root().commandLine()));
  }
}

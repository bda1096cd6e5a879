package io.willow.coordinator.driver.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PreparedStageTest {
  /** The keys of the stored stage profiles were made with this pattern. */
  private static final String LITERAL_PATTERN = "'[^']*'|(?<![#\\d])\\d+";

  @Test
  void descriptionLosesItsLiteralsAsInEarlierReleases() {
    Random random = new Random(1);
    for (int count = 0; count < 5_000; count++) {
      String description =
          random
              .ints(12, 0, 6)
              .mapToObj(index -> "'#09a\n".substring(index, index + 1))
              .collect(Collectors.joining());
      PreparedStage stage =
          new PreparedStage(
              0,
              new byte[0],
              description,
              PreparedStage.Output.SINGLE,
              List.of(),
              List.of(),
              List.of(),
              _ -> 0,
              false,
              false,
              false,
              null);

      assertThat(stage.descriptionWithoutLiterals())
          .as(description)
          .isEqualTo(description.replaceAll(LITERAL_PATTERN, ""));
    }
  }
}

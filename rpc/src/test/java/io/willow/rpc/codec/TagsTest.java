package io.willow.rpc.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.Tag;
import org.junit.jupiter.api.Test;

class TagsTest {
  private enum OldColor {
    RED
  }

  private enum NewColor {
    @Tag("RED")
    CRIMSON
  }

  private sealed interface OldShape {}

  private record Circle(OldColor color) implements OldShape {}

  private sealed interface NewShape {}

  @Tag("Circle")
  private record Disk(NewColor color) implements NewShape {}

  @Test
  void renamedAlternativesKeepTheirEncoding() {
    byte[] bytes = RecordCodec.of(OldShape.class).encode(new Circle(OldColor.RED));
    RecordCodec<NewShape> codec = RecordCodec.of(NewShape.class);
    assertThat(codec.decode(bytes)).isEqualTo(new Disk(NewColor.CRIMSON));
    assertThat(codec.encode(new Disk(NewColor.CRIMSON))).isEqualTo(bytes);
  }
}

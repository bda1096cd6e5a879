package io.willow.columnar;

/** A named column or struct member. Every field is nullable. */
public record Field(String name, DataType type) {
  @Override
  public String toString() {
    return name + " " + type;
  }
}

package io.willow.rpc.codec;

import io.willow.columnar.Tag;

/** The names whose hash codes tag variants and enum constants. */
public final class Tags {
  private static final ClassValue<String> VARIANT_TAGS =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> variant) {
          Tag tag = variant.getAnnotation(Tag.class);
          return tag == null ? variant.getSimpleName() : tag.value();
        }
      };

  private Tags() {}

  public static String getTag(Class<?> variant) {
    return VARIANT_TAGS.get(variant);
  }

  public static String getTag(Enum<?> constant) {
    try {
      Tag tag = constant.getDeclaringClass().getField(constant.name()).getAnnotation(Tag.class);
      return tag == null ? constant.name() : tag.value();
    } catch (NoSuchFieldException e) {
      throw new LinkageError("Enum constant " + constant + " has no field", e);
    }
  }
}

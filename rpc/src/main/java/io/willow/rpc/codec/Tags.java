package io.willow.rpc.codec;

import io.willow.columnar.Since;
import io.willow.columnar.Tag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;

/** The names whose hash codes tag variants and enum constants, and their feature levels. */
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
    Tag tag = getField(constant).getAnnotation(Tag.class);
    return tag == null ? constant.name() : tag.value();
  }

  /** Returns the feature level that added a variant or a record component, or 0. */
  public static int getLevel(AnnotatedElement declaration) {
    Since since = declaration.getAnnotation(Since.class);
    return since == null ? 0 : since.value();
  }

  public static int getLevel(Enum<?> constant) {
    return getLevel(getField(constant));
  }

  private static Field getField(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException e) {
      throw new LinkageError("Enum constant " + constant + " has no field", e);
    }
  }
}

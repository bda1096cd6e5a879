package io.willow.columnar;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The feature level that added a record component, a variant or an enum constant to messages and to
 * the replicated log. Bytes of a lower level omit such a component, and decode it as 0, false, an
 * empty collection or null. Encoding any other value at a lower level fails.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();
}

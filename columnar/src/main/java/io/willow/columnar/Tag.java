package io.willow.columnar;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Pins the tag of a variant or an enum constant in messages and in the replicated log, so that it
 * can be renamed. Without this annotation the tag is its simple name.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
  String value();
}

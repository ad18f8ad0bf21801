package dev.skipline.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Sets the number that identifies a record component, an enum constant or a permitted subclass in
 * messages. Without it, the number is that of the previous member plus one, starting at 1. A
 * released number keeps its meaning for good: add members last, and after removing or moving one,
 * annotate its successor.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD, ElementType.TYPE})
public @interface Tag {
  /**
   * Record components from this number on are hints, which a node that does not know them skips. It
   * refuses any other unknown number, since ignoring a filter, say, would change an answer.
   */
  int FIRST_HINT = 1000;

  int value();
}

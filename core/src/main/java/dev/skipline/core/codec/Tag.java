package dev.skipline.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Sets the number that identifies an enum constant, a permitted subclass or a record component in
 * messages. Constants and subclasses must have one. A component without it has the number of its
 * predecessor plus one, starting at 1: add components last, and after removing or moving one,
 * annotate its successor. A released number never changes its meaning.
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

package dev.skipline.core.codec;

import static com.google.common.base.Preconditions.checkArgument;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A record component, an enum constant's field or a permitted subclass, with its {@link Tag}. */
public record TaggedMember(int number, AnnotatedElement declaration) {
  /**
   * Returns the members of a record, enum or sealed type in class file order. The JDK does not
   * promise that order for constants and subclasses, so {@code WireSchemaTest} pins the result.
   */
  public static List<TaggedMember> listMembers(Class<?> type) {
    AnnotatedElement[] declarations =
        type.isRecord()
            ? type.getRecordComponents()
            : type.isEnum()
                ? Arrays.stream(type.getFields())
                    .filter(Field::isEnumConstant)
                    .toArray(Field[]::new)
                : type.getPermittedSubclasses();
    List<TaggedMember> members = new ArrayList<>();
    Set<Integer> numbers = new HashSet<>();
    int number = 0;
    for (AnnotatedElement declaration : declarations) {
      Tag tag = declaration.getAnnotation(Tag.class);
      number = tag == null ? number + 1 : tag.value();
      checkArgument(
          number > 0 && numbers.add(number), "%s has the invalid tag %s", declaration, number);
      members.add(new TaggedMember(number, declaration));
    }
    return members;
  }
}

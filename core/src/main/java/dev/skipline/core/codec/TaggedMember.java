package dev.skipline.core.codec;

import static com.google.common.base.Preconditions.checkArgument;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A record component, an enum constant's field or a permitted subclass, with its {@link Tag}. */
public record TaggedMember(int number, AnnotatedElement declaration) {
  /**
   * Returns the members of a record, enum or sealed type in class file order. Throws if a constant
   * or subclass has no {@link Tag}, or if two members have the same number. A library's enum cannot
   * have tags, so its constants are numbered in order, as record components are.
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
    Map<Integer, AnnotatedElement> declarationsByNumber = new HashMap<>();
    boolean requiresTags = !type.isRecord() && type.getName().startsWith("dev.skipline.");
    int number = 0;
    for (AnnotatedElement declaration : declarations) {
      Tag tag = declaration.getAnnotation(Tag.class);
      checkArgument(tag != null || !requiresTags, "%s has no @Tag", declaration);
      number = tag == null ? number + 1 : tag.value();
      checkArgument(number > 0, "%s has the non-positive number %s", declaration, number);
      AnnotatedElement other = declarationsByNumber.put(number, declaration);
      checkArgument(other == null, "%s and %s both have the number %s", other, declaration, number);
      members.add(new TaggedMember(number, declaration));
    }
    return members;
  }
}

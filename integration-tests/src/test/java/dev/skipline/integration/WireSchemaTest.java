package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.skipline.core.codec.TaggedMember;
import dev.skipline.rpc.RpcMethod;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Pins the name of every call between nodes, and the number and type of every message member. */
class WireSchemaTest {
  private static final Path SCHEMA_FILE = Path.of("src/test/resources/wire-schema.txt");

  private final Set<String> lines = new TreeSet<>();
  private final Set<Class<?>> visitedTypes = new HashSet<>();

  @Test
  void keepsEveryPinnedNumber() throws Exception {
    for (JavaClass owner :
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.skipline")) {
      for (JavaField field : owner.getFields()) {
        if (field.getRawType().isEquivalentTo(RpcMethod.class)) {
          addMethod(field.reflect());
        }
      }
    }
    addType(Class.forName("dev.skipline.rpc.Frame$TaskHeader"));
    addType(Class.forName("dev.skipline.rpc.Frame$Failure"));
    Set<String> pinnedLines = new TreeSet<>(Files.readAllLines(SCHEMA_FILE));

    assertThat(Sets.difference(pinnedLines, lines))
        .as("changed or removed members; see docs/development.md#messages")
        .isEmpty();
    if (Boolean.getBoolean("skipline.pinSchema")) {
      Files.write(SCHEMA_FILE, lines);
    } else {
      assertThat(Sets.difference(lines, pinnedLines))
          .as("new members; pin them with -Dskipline.pinSchema=true")
          .isEmpty();
    }
  }

  private void addMethod(Field field) throws IllegalAccessException {
    if (Modifier.isStatic(field.getModifiers())) {
      field.setAccessible(true);
      RpcMethod<?, ?> method = (RpcMethod<?, ?>) field.get(null);
      lines.add(
          "call %s %s %s"
              .formatted(
                  method.name(), addType(method.requestType()), addType(method.responseType())));
    }
  }

  /** Adds the members of the types within {@code type}, and returns its name without packages. */
  private String addType(Type type) {
    if (type instanceof ParameterizedType generic) {
      for (Type argument : generic.getActualTypeArguments()) {
        addType(argument);
      }
    } else if (type instanceof Class<?> plain && plain.isArray()) {
      addType(plain.getComponentType());
    } else if (type instanceof Class<?> plain
        && plain.getName().startsWith("dev.skipline")
        && (plain.isRecord() || plain.isEnum() || plain.isSealed())
        && visitedTypes.add(plain)) {
      for (TaggedMember member : TaggedMember.listMembers(plain)) {
        String description =
            switch (member.declaration()) {
              case RecordComponent component ->
                  component.getName() + " " + addType(component.getGenericType());
              case Field constant -> constant.getName();
              default -> addType((Class<?>) member.declaration());
            };
        lines.add("%s %d %s".formatted(addType(plain), member.number(), description));
      }
    }
    return type.getTypeName().replaceAll("[a-z]+\\.", "");
  }
}

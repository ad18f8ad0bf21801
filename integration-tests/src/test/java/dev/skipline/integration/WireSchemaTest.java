package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import com.google.common.io.MoreFiles;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.skipline.core.codec.TaggedMember;
import dev.skipline.rpc.RpcMethod;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Pins the number of every call between nodes, and the number and type of every message member, in
 * one file for each package.
 */
class WireSchemaTest {
  private static final Path SCHEMA_DIRECTORY = Path.of("src/test/resources/wire-schema");

  /** A class literal in code that calls one of these names the root type of a message. */
  private static final Set<String> CODEC_USERS =
      Set.of(
          "dev.skipline.core.codec.RecordCodec",
          "dev.skipline.core.codec.FieldOutput",
          "dev.skipline.rpc.RpcMethod",
          "dev.skipline.storage.warmup.WarmUp");

  private final SetMultimap<String, String> linesByFile = TreeMultimap.create();
  private final Map<Integer, Field> methodsByNumber = new HashMap<>();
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
      owner.getCodeUnits().forEach(this::addRootTypes);
    }
    SetMultimap<String, String> pinnedLines = readPinnedLines();

    assertThat(Sets.difference(Set.copyOf(pinnedLines.values()), Set.copyOf(linesByFile.values())))
        .as("changed or removed members; see docs/internals/development.md#messages")
        .isEmpty();
    if (Boolean.getBoolean("skipline.pinSchema")) {
      for (String fileName : Sets.difference(pinnedLines.keySet(), linesByFile.keySet())) {
        Files.delete(SCHEMA_DIRECTORY.resolve(fileName));
      }
      for (String fileName : linesByFile.keySet()) {
        Files.write(SCHEMA_DIRECTORY.resolve(fileName), linesByFile.get(fileName));
      }
    } else {
      assertThat(Sets.symmetricDifference(linesByFile.entries(), pinnedLines.entries()))
          .as("new or moved members; pin them with -Dskipline.pinSchema=true")
          .isEmpty();
    }
  }

  private static SetMultimap<String, String> readPinnedLines() throws IOException {
    SetMultimap<String, String> pinnedLines = TreeMultimap.create();
    for (Path file : MoreFiles.listFiles(SCHEMA_DIRECTORY)) {
      pinnedLines.putAll(file.getFileName().toString(), Files.readAllLines(file));
    }
    return pinnedLines;
  }

  private void addLine(Class<?> owner, String line) {
    linesByFile.put(owner.getPackageName().replace("dev.skipline.", "") + ".txt", line);
  }

  private void addRootTypes(JavaCodeUnit code) {
    if (code.getCallsFromSelf().stream()
        .anyMatch(call -> CODEC_USERS.contains(call.getTargetOwner().getName()))) {
      code.getReferencedClassObjects().forEach(literal -> addType(literal.getValue().reflect()));
    }
  }

  private void addMethod(Field field) throws IllegalAccessException {
    if (Modifier.isStatic(field.getModifiers())) {
      field.setAccessible(true);
      RpcMethod<?, ?> method = (RpcMethod<?, ?>) field.get(null);
      assertThat(methodsByNumber.put(method.getFrameType(), field))
          .as("another call with the number of %s", field)
          .isNull();
      addLine(
          field.getDeclaringClass(),
          "call %s %d %s %s"
              .formatted(
                  method.name(),
                  method.getFrameType(),
                  addType(method.requestType()),
                  addType(method.responseType())));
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
        && (plain.isEnum()
            || (plain.getName().startsWith("dev.skipline")
                && (plain.isRecord() || plain.isSealed())))
        && visitedTypes.add(plain)) {
      for (TaggedMember member : TaggedMember.listMembers(plain)) {
        String description =
            switch (member.declaration()) {
              case RecordComponent component ->
                  component.getName() + " " + addType(component.getGenericType());
              case Field constant -> constant.getName();
              default -> addType((Class<?>) member.declaration());
            };
        addLine(plain, "%s %d %s".formatted(addType(plain), member.number(), description));
      }
    }
    return type.getTypeName().replaceAll("[a-z]+\\.", "");
  }
}

package dev.skipline.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TaggedMemberTest {
  enum OriginalOrder {
    @Tag(1)
    FIRST,
    @Tag(2)
    SECOND
  }

  enum ChangedOrder {
    @Tag(100)
    ADDED,
    @Tag(2)
    SECOND,
    @Tag(1)
    FIRST
  }

  enum UntaggedConstant {
    @Tag(1)
    FIRST,
    SECOND
  }

  sealed interface UntaggedVariant {
    @Tag(1)
    record First() implements UntaggedVariant {}

    record Second() implements UntaggedVariant {}
  }

  sealed interface DuplicateNumber {
    @Tag(7)
    record First() implements DuplicateNumber {}

    @Tag(7)
    record Second() implements DuplicateNumber {}
  }

  @Test
  void ignoresDeclarationOrder() {
    assertThat(
            RecordCodec.decode(
                ChangedOrder.class, RecordCodec.encode(OriginalOrder.class, OriginalOrder.FIRST)))
        .isEqualTo(ChangedOrder.FIRST);
  }

  @Test
  void rejectsMissingNumbers() {
    assertThatThrownBy(() -> RecordCodec.encode(UntaggedConstant.class, UntaggedConstant.FIRST))
        .hasMessageContaining("SECOND has no @Tag");
    assertThatThrownBy(() -> RecordCodec.encode(UntaggedVariant.class, new UntaggedVariant.First()))
        .hasMessageContaining("Second has no @Tag");
  }

  @Test
  void rejectsDuplicateNumbers() {
    assertThatThrownBy(() -> RecordCodec.encode(DuplicateNumber.class, new DuplicateNumber.First()))
        .hasMessageContainingAll("First", "Second", "both have the number 7");
  }
}

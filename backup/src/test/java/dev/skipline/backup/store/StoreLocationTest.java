package dev.skipline.backup.store;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.skipline.backup.store.StoreLocation.S3Access;
import org.junit.jupiter.api.Test;

class StoreLocationTest {
  @Test
  void refusesCredentialsThatTheHttpClientWouldQuoteInAnError() {
    String credential = "confidential\nline";
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new S3Access("http://127.0.0.1", "region", credential, "secret", null))
        .withMessageNotContaining("confidential");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new S3Access("http://127.0.0.1", "region", "key", "secret", credential))
        .withMessageNotContaining("confidential");
  }
}

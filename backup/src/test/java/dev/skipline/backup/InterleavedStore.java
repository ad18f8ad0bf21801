package dev.skipline.backup;

import com.google.common.base.Throwables;
import dev.skipline.backup.store.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Runs {@code action} once, before the first call such as {@code "list files/"} that matches. */
final class InterleavedStore implements ObjectStore {
  interface Action {
    void run() throws Exception;
  }

  private final ObjectStore delegate;
  private final String callPattern;
  private final Action action;
  private final AtomicBoolean hasRunAction = new AtomicBoolean();

  InterleavedStore(ObjectStore delegate, String callPattern, Action action) {
    this.delegate = delegate;
    this.callPattern = callPattern;
    this.action = action;
  }

  private void interceptCall(String call) {
    if (call.matches(callPattern) && !hasRunAction.getAndSet(true)) {
      try {
        action.run();
      } catch (Exception failure) {
        Throwables.throwIfUnchecked(failure);
        throw new IllegalStateException(failure);
      }
    }
  }

  @Override
  public void putObject(String key, long byteCount, Supplier<InputStream> openContent)
      throws IOException {
    interceptCall("put " + key);
    delegate.putObject(key, byteCount, openContent);
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    interceptCall("open " + key);
    return delegate.openObject(key);
  }

  @Override
  public List<Entry> listObjects(String directoryKey) throws IOException {
    interceptCall("list " + directoryKey);
    return delegate.listObjects(directoryKey);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    interceptCall("delete " + key);
    delegate.deleteObject(key);
  }
}

package dev.skipline.broker.admission;

/** The right to run admitted work. Closing it more than once has no effect. */
public interface Permit extends AutoCloseable {
  Permit NONE = () -> {};

  @Override
  void close();
}

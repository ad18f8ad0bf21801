package dev.skipline.rpc;

/** A request or response with no content. */
public record Empty() {
  public static final Empty INSTANCE = new Empty();
}

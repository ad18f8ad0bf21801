package dev.skipline.rpc;

import dev.skipline.core.codec.EncodedMessage;
import dev.skipline.core.codec.MessagePrefix;

/**
 * The encoded request of a method that is registered as a task.
 *
 * @param ownBytes the bytes of {@code message} that it shares with no other request
 */
public record TaskRequest<R>(RpcMethod<?, R> method, EncodedMessage message, long ownBytes) {
  public static <Q, R> TaskRequest<R> encode(RpcMethod<Q, R> method, Q request) {
    return encode(method, request, MessagePrefix.EMPTY);
  }

  public static <Q, R> TaskRequest<R> encode(
      RpcMethod<Q, R> method, Q request, MessagePrefix prefix) {
    EncodedMessage message = prefix.encodeMessage(method.requestType(), request);
    return new TaskRequest<>(method, message, message.byteCount() - prefix.getByteCount());
  }
}

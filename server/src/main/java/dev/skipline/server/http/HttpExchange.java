package dev.skipline.server.http;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One request and its response, with blocking methods for the handler's thread. The body is not
 * received until the handler asks for it, so a client without credentials holds little memory.
 */
final class HttpExchange {
  private static final int MAX_BODY_BYTES = 8 << 20;

  /** How the client finds the end of a response that is sent in pieces. */
  enum Framing {
    /** No header has been sent. */
    UNDECIDED,
    CHUNKS,
    CONTENT_LENGTH
  }

  final HttpRequest request;
  final HttpHeaders responseHeaders = new DefaultHttpHeaders();
  final InetAddress clientAddress;

  /** Completes if the connection closes before the response is complete. */
  final CompletableFuture<Boolean> disconnect = new CompletableFuture<>();

  /** The type of a response that is sent in pieces. */
  String streamContentType = HttpService.JSON_TYPE;

  /** Whether a chunked response ends with its error, if any, after a zero byte. */
  boolean hasErrorTrailer;

  /** The statement to which an error's position refers. */
  String sql = "";

  private final Channel channel;
  private final BooleanSupplier finisher;
  private final CompletableFuture<byte[]> body = new CompletableFuture<>();
  private Framing framing = Framing.UNDECIDED;

  // Confined to the event loop.
  private final ByteArrayOutputStream receivedBody = new ByteArrayOutputStream();
  private boolean isBodyRequested;

  /** {@code finisher} runs on the event loop at the end, and tells whether to stay connected. */
  HttpExchange(Channel channel, HttpRequest request, BooleanSupplier finisher) {
    this.channel = channel;
    this.request = request;
    this.finisher = finisher;
    clientAddress = requireNonNull((InetSocketAddress) channel.remoteAddress()).getAddress();
  }

  /** Called on the event loop. */
  void appendBody(HttpContent content) {
    if (body.isDone()) {
      return;
    }
    if (content.decoderResult().isFailure()) {
      request.setDecoderResult(content.decoderResult());
      body.completeExceptionally(
          new SqlException(SqlState.PROTOCOL_VIOLATION, "the request body is not valid HTTP"));
    } else if (content.content().readableBytes() > MAX_BODY_BYTES - receivedBody.size()) {
      body.completeExceptionally(
          new HttpError(
              413,
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the request body exceeds " + MAX_BODY_BYTES + " bytes"));
    } else {
      receivedBody.writeBytes(ByteBufUtil.getBytes(content.content()));
      if (content instanceof LastHttpContent) {
        body.complete(receivedBody.toByteArray());
      }
    }
    channel.config().setAutoRead(isBodyRequested || body.isDone());
  }

  void markDisconnected() {
    body.completeExceptionally(
        new SqlException(SqlState.CONNECTION_FAILURE, "the client disconnected"));
    disconnect.complete(true);
  }

  long getMaxBodyBytes() {
    return Math.min(MAX_BODY_BYTES, HttpUtil.getContentLength(request, (long) MAX_BODY_BYTES));
  }

  byte[] readBody() throws IOException {
    if (HttpUtil.is100ContinueExpected(request)) {
      writeMessage(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    channel
        .eventLoop()
        .execute(() -> {
          isBodyRequested = true;
          channel.config().setAutoRead(true);
        });
    return SqlException.joinFuture(body);
  }

  Framing getFraming() {
    return framing;
  }

  void sendResponse(int status, String contentType, byte[] content) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(content));
    setHeaders(response, contentType);
    HttpUtil.setContentLength(response, content.length);
    writeLastMessage(response);
  }

  /** Sends status 200 for a body of unknown length. Requires {@link #supportsChunks}. */
  void beginChunkedBody() throws IOException {
    framing = Framing.CHUNKS;
    HttpResponse response = createStreamHeader();
    HttpUtil.setTransferEncodingChunked(response, true);
    writeMessage(response);
  }

  /** Sends status 200 for a body of {@code contentLength} bytes. */
  void beginSizedBody(long contentLength) throws IOException {
    framing = Framing.CONTENT_LENGTH;
    HttpResponse response = createStreamHeader();
    HttpUtil.setContentLength(response, contentLength);
    writeMessage(response);
  }

  private HttpResponse createStreamHeader() {
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    setHeaders(response, streamContentType);
    return response;
  }

  /** Sends a piece of the body, and waits until the socket has taken it. */
  void writeContent(byte[] content) throws IOException {
    writeMessage(new DefaultHttpContent(Unpooled.wrappedBuffer(content)));
  }

  void writeLastContent(byte[] content) {
    writeLastMessage(new DefaultLastHttpContent(Unpooled.wrappedBuffer(content)));
  }

  void closeConnection() {
    var _ = channel.close();
  }

  /** Chunks and persistent connections both begin with HTTP/1.1. */
  boolean supportsChunks() {
    return request.decoderResult().isSuccess()
        && request.protocolVersion().compareTo(HttpVersion.HTTP_1_1) >= 0;
  }

  private boolean keepsAlive() {
    return supportsChunks() && HttpUtil.isKeepAlive(request);
  }

  private void setHeaders(HttpResponse response, String contentType) {
    response.headers().set(responseHeaders).set(HttpHeaderNames.CONTENT_TYPE, contentType);
    HttpUtil.setKeepAlive(response, keepsAlive());
  }

  private void writeMessage(Object message) throws IOException {
    ChannelFuture write = channel.writeAndFlush(message).awaitUninterruptibly();
    if (!write.isSuccess()) {
      throw new IOException("cannot write to " + clientAddress, write.cause());
    }
  }

  /** One event loop task, so that the client's next request finds this exchange finished. */
  private void writeLastMessage(LastHttpContent message) {
    channel
        .eventLoop()
        .execute(() -> {
          boolean staysOpen = finisher.getAsBoolean() && keepsAlive();
          var _ =
              channel
                  .writeAndFlush(message)
                  .addListener(
                      staysOpen
                          ? ChannelFutureListener.CLOSE_ON_FAILURE
                          : ChannelFutureListener.CLOSE);
        });
  }
}

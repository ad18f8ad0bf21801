package dev.skipline.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The requests of one connection, one at a time, and their timeouts. It runs on the channel's event
 * loop, which keeps reading while a request is served and thus sees a disconnect at once.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  private final Duration requestTimeout;
  private final Duration responseTimeout;
  private final Consumer<HttpExchange> dispatcher;
  private @Nullable HttpExchange exchange;
  private @Nullable Future<?> closeTask;
  private boolean hasPipelinedRequest;

  HttpConnection(
      Duration requestTimeout, Duration responseTimeout, Consumer<HttpExchange> dispatcher) {
    this.requestTimeout = requestTimeout;
    this.responseTimeout = responseTimeout;
    this.dispatcher = dispatcher;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    scheduleClose(context, requestTimeout);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request) {
      // A client repeats the pipelined requests that a closed connection left unanswered.
      hasPipelinedRequest |= exchange != null;
      if (!hasPipelinedRequest) {
        scheduleClose(context, requestTimeout);
        exchange = new HttpExchange(context.channel(), request, () -> finishExchange(context));
        dispatcher.accept(exchange);
      }
    }
    if (message instanceof HttpContent content && exchange != null && !hasPipelinedRequest) {
      exchange.appendBody(content);
      if (content instanceof LastHttpContent) {
        scheduleClose(context, responseTimeout);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    cancelClose();
    if (exchange != null) {
      exchange.markDisconnected();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOGGER.debug("Closing the HTTP connection of {}", context.channel().remoteAddress(), failure);
    var _ = context.close();
  }

  /** Returns whether the connection can take another request. Any unread body is discarded. */
  private boolean finishExchange(ChannelHandlerContext context) {
    exchange = null;
    context.channel().config().setAutoRead(true);
    if (context.channel().isActive()) {
      scheduleClose(context, requestTimeout);
    }
    return !hasPipelinedRequest;
  }

  private void scheduleClose(ChannelHandlerContext context, Duration timeout) {
    cancelClose();
    Runnable close =
        () -> {
          var _ = context.close();
        };
    closeTask = context.executor().schedule(close, timeout.toNanos(), NANOSECONDS);
  }

  private void cancelClose() {
    if (closeTask != null) {
      closeTask.cancel(false);
    }
  }
}

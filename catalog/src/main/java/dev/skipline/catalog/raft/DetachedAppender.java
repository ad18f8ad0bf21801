package dev.skipline.catalog.raft;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/**
 * A log appender that reports having stopped at once. A Ratis leader steps down under the server's
 * lock and waits there up to 5 s for its appenders, during which the member cannot vote.
 */
record DetachedAppender(LogAppender delegate) implements InvocationHandler {
  static LogAppender wrapAppender(LogAppender delegate) {
    return (LogAppender)
        Proxy.newProxyInstance(
            LogAppender.class.getClassLoader(),
            new Class<?>[] {LogAppender.class},
            new DetachedAppender(delegate));
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("equals")) {
      // A failed delegate asks the leader to remove it, by its own identity.
      Object other = arguments[0];
      return other instanceof Proxy
          ? equals(Proxy.getInvocationHandler(other))
          : delegate.equals(other);
    }
    try {
      Object result = method.invoke(delegate, arguments);
      return method.getName().equals("stopAsync")
          ? CompletableFuture.completedFuture(null)
          : result;
    } catch (InvocationTargetException failure) {
      throw failure.getTargetException();
    }
  }
}

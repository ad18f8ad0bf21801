package dev.skipline.integration;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a {@code @Test} that shows a known issue of the manual. It passes only if it throws an
 * {@link AssertionError}, so it reports both a fixed bug and any other exception.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
  /** The bug's ID in journal/bugs. */
  String value();

  /** Inverts the test's outcome. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      String bugId = call.getExecutable().getAnnotation(ExpectedFailure.class).value();
      try {
        invocation.proceed();
      } catch (AssertionError failure) {
        System.out.println("Expected failure of " + bugId + ": " + failure.getMessage());
        return;
      }
      throw new AssertionError(
          bugId + " no longer fails: remove @ExpectedFailure and its row in docs/known-issues.md");
    }
  }
}

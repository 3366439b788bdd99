package io.syncline.storage;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that shows an open bug. A failure counts as skipped, and a pass fails the test, so
 * the bug's fix must remove the annotation.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
  /** The bug's id, which names its file in {@code known-issues/}. */
  String value();

  /** Reports the outcome of an annotated test. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> method,
        ExtensionContext context) {
      String bugId = method.getExecutable().getAnnotation(ExpectedFailure.class).value();
      try {
        invocation.proceed();
      } catch (Throwable failure) {
        String verdict = failure instanceof AssertionError ? "broken" : "error";
        String report = verdict + " (listed) " + bugId + ": " + failure;
        System.out.println(report);
        throw new TestAbortedException(report, failure);
      }
      throw new AssertionError("the test of " + bugId + " passes; remove @ExpectedFailure");
    }
  }
}

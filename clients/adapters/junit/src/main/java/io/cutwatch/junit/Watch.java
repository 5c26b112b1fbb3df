package io.cutwatch.junit;

import io.cutwatch.api.Verdict;
import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Repeatable;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Fails a test if the condition could have held in it, or if that cannot be decided. On a class, it
 * applies to each test, nested ones included. Each test is a run of its own.
 *
 * <pre>
 * &#64;Test
 * &#64;Watch(name = "split-brain", condition = "leader&#64;a AND leader&#64;b")
 * void failsOver(&#64;ProbeFor("a") Probe a, &#64;ProbeFor("b") Probe b) { ... }
 * </pre>
 *
 * <p>A test, and the methods that run before and after each, may also take the {@link TestRun}.
 */
@Documented
@Inherited
@Repeatable(Watch.List.class)
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.METHOD})
@ExtendWith(CutwatchExtension.class)
public @interface Watch {
  String name();

  String condition();

  /** Give {@link Verdict#DETECTED} in a test that shows that the watch can catch its bug. */
  Verdict expect() default Verdict.NEVER_HELD;

  /** What the compiler makes of several watches in one place. */
  @Documented
  @Inherited
  @Retention(RetentionPolicy.RUNTIME)
  @Target({ElementType.TYPE, ElementType.METHOD})
  @ExtendWith(CutwatchExtension.class)
  @interface List {
    Watch[] value();
  }
}

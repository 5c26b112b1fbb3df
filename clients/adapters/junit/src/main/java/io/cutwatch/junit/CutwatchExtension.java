package io.cutwatch.junit;

import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.WatchSpec;
import java.lang.reflect.AnnotatedElement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolutionException;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.platform.commons.support.AnnotationSupport;
import org.opentest4j.AssertionFailedError;
import org.opentest4j.TestAbortedException;

/** Starts a run before each test that has a {@link Watch}, and judges it afterwards. */
final class CutwatchExtension implements BeforeEachCallback, AfterEachCallback, ParameterResolver {
  private static final ExtensionContext.Namespace NAMESPACE =
      ExtensionContext.Namespace.create(CutwatchExtension.class);

  private record Watched(TestRun run, Map<String, Verdict> expected) {}

  @Override
  public void beforeEach(ExtensionContext context) {
    List<AnnotatedElement> places = new ArrayList<>();
    // Outermost first. JUnit has getEnclosingTestClasses only since 5.12.
    context
        .getRequiredTestInstances()
        .getAllInstances()
        .forEach(test -> places.add(test.getClass()));
    places.add(context.getRequiredTestMethod());

    List<WatchSpec> watches = new ArrayList<>();
    Map<String, Verdict> expected = new HashMap<>();
    for (AnnotatedElement place : places) {
      for (Watch declared : AnnotationSupport.findRepeatableAnnotations(place, Watch.class)) {
        WatchSpec watch =
            io.cutwatch.watch.Watch.parse(declared.name(), declared.condition(), place.toString())
                .spec();
        watches.add(watch);
        expected.put(watch.name(), declared.expect());
      }
    }
    context.getStore(NAMESPACE).put(Watched.class, new Watched(TestRun.start(watches), expected));
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == TestRun.class
        || parameter.isAnnotated(ProbeFor.class);
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    Watched watched = context.getStore(NAMESPACE).get(Watched.class, Watched.class);
    if (watched == null) {
      throw new ParameterResolutionException(
          "each test is a run of its own, so take its probes in the test or in @BeforeEach");
    }
    return parameter
        .findAnnotation(ProbeFor.class)
        .<Object>map(process -> watched.run().probe(process.value()))
        .orElse(watched.run());
  }

  @Override
  public void afterEach(ExtensionContext context) {
    Watched watched = context.getStore(NAMESPACE).remove(Watched.class, Watched.class);
    if (watched == null) {
      return;
    }
    try (TestRun run = watched.run()) {
      // A test that failed is judged all the same, since a detection may be why.
      if (!(context.getExecutionException().orElse(null) instanceof TestAbortedException)) {
        judge(run, watched.expected());
      }
    }
  }

  private static void judge(TestRun run, Map<String, Verdict> expected) {
    List<String> surprises = new ArrayList<>();
    for (WatchReport watch : run.finish().watches()) {
      Verdict wanted = expected.get(watch.name());
      if (watch.verdict() != wanted) {
        surprises.add("watch %s: %s, expected %s".formatted(watch.name(), watch.verdict(), wanted));
      }
    }
    if (!surprises.isEmpty()) {
      throw new AssertionFailedError(String.join("; ", surprises) + "\n\n" + run.explain());
    }
  }
}

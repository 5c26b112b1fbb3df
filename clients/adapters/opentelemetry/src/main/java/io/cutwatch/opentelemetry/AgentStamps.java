package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stamps what the OpenTelemetry Java agent propagates context with. The agent ignores the
 * application's propagators, so it must load this jar as an extension.
 *
 * <pre>{@code
 * // java -javaagent:opentelemetry-javaagent.jar -Dotel.javaagent.extensions=THIS_JAR ...
 * AgentStamps.attach(probe);
 * }</pre>
 *
 * <p>It has the limits of {@link StampPropagator}: it covers no response.
 */
public final class AgentStamps {
  static final String SET_UP =
      "start the JVM with the OpenTelemetry Java agent and with"
          + " -Dotel.javaagent.extensions=PATH_OF_THE_cutwatch-opentelemetry_JAR, and call"
          + " AgentStamps.attach(probe) first";

  private static final @Nullable Class<?> AGENT = findAgent();

  private static volatile boolean attached;

  private AgentStamps() {}

  /**
   * Gives the agent this JVM's probe, in place of any earlier one. If no run is configured, it does
   * nothing.
   *
   * @throws IllegalStateException if the agent is absent, or does not use the extension
   */
  public static void attach(Probe probe) {
    attach(probe, UnseenSignals.DOUBTED);
  }

  /** As {@link #attach(Probe)}, with a choice of what to assume of responses and Kafka records. */
  public static void attach(Probe probe, UnseenSignals unseen) {
    if (!probe.isEnabled()) {
      return;
    }
    if (AGENT == null) {
      throw new IllegalStateException("no agent is running: " + SET_UP);
    }
    Supplier<String> stamp = unseen.stamps(probe);
    Consumer<@Nullable String> accept = probe::acceptText;
    Runnable acceptLost = probe::acceptLost;
    Runnable expectUnseen = unseen.expectation(probe);
    try {
      ClassLoader extensions =
          (ClassLoader) AGENT.getMethod("getExtensionsClassLoader").invoke(null);
      // By name, since the application's own copy of the class is not the agent's.
      attached =
          (Boolean)
              Class.forName("io.cutwatch.opentelemetry.AgentPropagator", true, extensions)
                  .getMethod(
                      "attach", Supplier.class, Consumer.class, Runnable.class, Runnable.class)
                  .invoke(null, stamp, accept, acceptLost, expectUnseen);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("the agent has not loaded the extension: " + SET_UP, e);
    }
    if (!attached) {
      throw new IllegalStateException(
          "the agent has loaded the extension but does not propagate with it: enable its SDK, and"
              + " configure it by properties or variables, not by a declarative file");
    }
    if (KafkaBatches.areHeardByTheAgent() || KafkaBatches.areHeardByTheLibrary()) {
      expectUnseen.run();
    }
  }

  static boolean isAgentRunning() {
    return AGENT != null;
  }

  static boolean isAttached() {
    return attached;
  }

  private static @Nullable Class<?> findAgent() {
    try {
      return Class.forName("io.opentelemetry.javaagent.bootstrap.AgentInitializer", false, null);
    } catch (ClassNotFoundException absent) {
      return null;
    }
  }
}

package io.cutwatch.opentelemetry;

import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.sdk.autoconfigure.spi.AutoConfigurationCustomizer;
import io.opentelemetry.sdk.autoconfigure.spi.AutoConfigurationCustomizerProvider;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigProperties;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigurablePropagatorProvider;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Adds {@link AgentPropagator} to the agent's propagators. Public only for the Java agent. */
public final class AgentExtension
    implements AutoConfigurationCustomizerProvider, ConfigurablePropagatorProvider {
  private static final String NAME = "cutwatch";
  private static final String PROPAGATORS = "otel.propagators";

  @Override
  public void customize(AutoConfigurationCustomizer configuration) {
    // With no agent, an SDK that configures itself finds this class too.
    if (AgentStamps.isAgentRunning()) {
      configuration.addPropertiesCustomizer(AgentExtension::withOurPropagator);
    }
  }

  private static Map<String, String> withOurPropagator(ConfigProperties settings) {
    Set<String> names =
        new LinkedHashSet<>(settings.getList(PROPAGATORS, List.of("tracecontext", "baggage")));
    names.remove("none");
    names.add(NAME);
    return Map.of(PROPAGATORS, String.join(",", names));
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public TextMapPropagator getPropagator(ConfigProperties settings) {
    return AgentPropagator.use();
  }
}

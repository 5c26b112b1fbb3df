package io.cutwatch.simulation;

import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Puts every test of the module under the {@link WorkLimit}, also those that play no seeds. */
public final class LimitedWork implements BeforeEachCallback {
  @Override
  public void beforeEach(ExtensionContext test) {
    WorkLimit.start(test.getUniqueId());
  }
}

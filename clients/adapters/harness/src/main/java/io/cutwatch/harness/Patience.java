package io.cutwatch.harness;

import io.cutwatch.probe.ownership.Handovers;

/**
 * The build lets tests wait a minute for each stamp of a handover, so that a busy machine makes no
 * doubt. A step that must outlast a silent server asks for the real limit here.
 */
public final class Patience {
  public interface Step {
    void run() throws Exception;
  }

  private Patience() {}

  public static void real(Step step) throws Exception {
    String lengthened = System.clearProperty(Handovers.TEST_PATIENCE);
    try {
      step.run();
    } finally {
      if (lengthened != null) {
        System.setProperty(Handovers.TEST_PATIENCE, lengthened);
      }
    }
  }
}

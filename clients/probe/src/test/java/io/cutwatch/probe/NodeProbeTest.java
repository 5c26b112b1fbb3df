package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Holds the Node.js probe's spools to the shipper's reader, and runs its own tests. */
class NodeProbeTest extends PuppetTests {
  @Override
  Application language() {
    return Application.NODE;
  }

  @Test
  @Tag("slow")
  void itsOwnTestsPass() throws IOException {
    install();
    assertThat(shell("cd node && npm test")).containsPattern("pass [1-9]");
  }

  @Test
  void aStackOverflowInsideACallEndsTheHistoryWithAGap() throws Exception {
    start();

    assertThat(tell("overflow")).isEqualTo("_w");
    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().count("gap")).isOne();
      assertThat(shipment.shipAll().last(1)).containsExactly("closed");
      assertThat(shipment.shipAll().trueFlags).isEmpty();
    }
  }

  static void install() throws IOException {
    assumeTrue(Application.isInstalled("npm"), "npm is not installed");
    shell("node/test/install");
  }
}

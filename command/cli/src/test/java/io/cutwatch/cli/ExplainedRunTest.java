package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.probe.Probe;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code explain RUN} goes through each watch in turn. */
class ExplainedRunTest {
  @Test
  void aDetectionWithNoEvidenceDoesNotHideTheOtherWatches(@TempDir Path root) {
    Path spool = root.resolve("spool");
    try (var node = EmbeddedNode.shipping(root.resolve("node"), spool, "r")) {
      var watches =
          List.of(new WatchSpec("first", "f@a", null), new WatchSpec("next", "g@a", null));
      node.startRun("r", RunStart.watching(watches));
      try (Probe a = Probe.builder("a").run("r").spool(spool).open()) {
        a.flag("f").set(true);
        a.flag("g").set(false);
      }
      node.finishRun("r", RunFinish.of(List.of("a")));
      assertThat(node.awaitVerdicts("r", Duration.ofMinutes(1))).isTrue();

      assertThatCode(() -> ReportWriter.printExplained(withNoEvidence(node), node.report("r", 1)))
          .doesNotThrowAnyException();
    }
  }

  /** Refuses as a node does for a detection that was trimmed with no evidence. */
  private static Debugger withNoEvidence(Debugger node) {
    return (Debugger)
        Proxy.newProxyInstance(
            Debugger.class.getClassLoader(),
            new Class<?>[] {Debugger.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("explainDetection")) {
                throw new BadInputException("the history of that detection has been trimmed");
              }
              return method.invoke(node, arguments);
            });
  }
}

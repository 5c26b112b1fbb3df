package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.cli.console.FirstDetection;
import io.cutwatch.cli.console.LiveDetections;
import io.cutwatch.cli.console.VerdictWait;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.probe.Probe;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A wait ends only for what it was waiting for. */
@Timeout(120)
class WaitingTest {
  @TempDir Path root;

  @Test
  void aRemovedWatchsDetectionIsNotTheFirst() throws Exception {
    Path spool = root.resolve("spool");
    try (var node = EmbeddedNode.shipping(root.resolve("node"), spool, "r")) {
      node.startRun("r", RunStart.watching(List.of(new WatchSpec("w", "noisy@a", null))));
      try (Probe a = Probe.builder("a").run("r").spool(spool).open()) {
        a.flag("noisy").set(true);
        awaitDetection(node, 1);
        node.removeWatch("r", "w");
        node.addWatches("r", List.of(new WatchSpec("w", "real@a", null)));
        assertThat(FirstDetection.exists(node, "r", null)).isFalse();
        assertThat(FirstDetection.skipRemoved(node, "r", 0)).isOne();

        a.flag("real").set(true);
        awaitDetection(node, 2);
        assertThat(FirstDetection.exists(node, "r", null)).isTrue();
        assertThat(FirstDetection.skipRemoved(node, "r", 0)).isOne();
      }
    }
  }

  @Test
  void aProgressLineThatNoNodeAnswersDoesNotEndTheWait() {
    var asked = new AtomicBoolean();
    InvocationHandler away =
        (proxy, method, arguments) -> {
          if (method.getName().equals("awaitVerdicts")) {
            Thread.sleep(10);
            return asked.get();
          }
          asked.set(true);
          throw new DebuggerException("no node could answer", null);
        };
    var debugger =
        (Debugger)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Debugger.class}, away);

    assertThat(VerdictWait.await(debugger, "r", VerdictWait.FOR_EVER, false).settled()).isTrue();
  }

  @Test
  void theSeenRosterWaitsForTheHostsListsAndForNoWatch() throws Exception {
    Path spool = root.resolve("spool");
    try (var node = EmbeddedNode.shipping(root.resolve("node"), spool, "r")) {
      node.startRun("r", RunStart.watching(List.of(new WatchSpec("w", "busy@a", null))));
      Probe.builder("a").run("r").spool(spool).open().close();
      node.finishRun("r", RunFinish.of(null));
      InvocationHandler neverSettled =
          (proxy, method, arguments) ->
              method.getName().equals("awaitVerdicts") ? false : method.invoke(node, arguments);
      var slow =
          (Debugger)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {Debugger.class}, neverSettled);

      assertThat(SeenRoster.awaitLists(slow, "r").failed()).isFalse();

      assertThat(node.runs().get(0).awaitedHosts()).isEmpty();
      assertThat(SeenRoster.of(slow, "r")).contains(List.of("a"));
    }
  }

  @Test
  void aFollowersLastPageIsNotThatOfARestoredCluster() {
    var cluster = new RestoredCluster(List.of("old"), List.of("first", "second"));
    List<Reported> printed = new ArrayList<>();
    try (var live = new LiveDetections(cluster.debugger(), "r", 0, false, printed::add)) {
      assertThatThrownBy(live::drain).hasMessageContaining("restored");
    }
    assertThat(printed).extracting(each -> each.detection().watch()).containsExactly("old");
  }

  @Test
  void aFollowerNoticesARestoreThatFindsItsLastDetectionAgain() {
    var cluster = new RestoredCluster(List.of("old", "same"), List.of("new", "same"));
    try (var live = new LiveDetections(cluster.debugger(), "r", 0, false, each -> {})) {
      assertThatThrownBy(live::drain).hasMessageContaining("restored");
    }
  }

  private static void awaitDetection(Debugger node, long sequence) throws InterruptedException {
    while (node.detections("r", null, sequence - 1, 1).isEmpty()) {
      Thread.sleep(1);
    }
  }
}

package io.cutwatch.cli.notify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Json;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.cli.RestoredCluster;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

@Timeout(120)
class NotifierTest {
  @Test
  void allIsDeliveredThoughEachDetectionFillsAPage(@TempDir Path root) throws Exception {
    Path spool = root.resolve("spool");
    List<byte[]> delivered = new ArrayList<>();
    try (var node = EmbeddedNode.shipping(root.resolve("node"), spool, "r")) {
      node.startRun("r", RunStart.watching(List.of(new WatchSpec("w", "lock[$k]@a", null))));
      try (Probe probe = Probe.builder("a").run("r").spool(spool).open()) {
        IntStream.range(0, 3).forEach(key -> probe.keyedFlag("lock").set(key, true));
      }
      node.finishRun("r", RunFinish.of(List.of("a")));

      new Notifier(withPagesOfOne(node), "r", delivered::add, Cursors.open(null)).run();
    }
    assertThat(delivered).hasSize(3);
  }

  @Test
  void aStopWithADetectionUndeliveredIsNoSuccess() throws Exception {
    var notifier = new AtomicReference<Notifier>();
    Hook failing =
        json -> {
          notifier.get().stop();
          throw new IOException("refused");
        };
    notifier.set(new Notifier(having("w").debugger(), "r", failing, Cursors.open(null)));

    assertThat(notifier.get().run()).isFalse();
    assertThat(new Notifier(having("w").debugger(), "r", json -> {}, Cursors.open(null)).run())
        .isTrue();
  }

  @Test
  void aRestoreJustBeforeAPageIsReadSkipsNothing() throws Exception {
    assertThat(deliveredFrom(new RestoredCluster(List.of("old"), List.of("first", "second")), null))
        .containsExactly("old", "first", "second");
  }

  @Test
  void aRestoreThatFindsTheLastDetectionAgainSkipsNothing() throws Exception {
    var cluster = new RestoredCluster(List.of("old", "same"), List.of("new", "same"));

    assertThat(deliveredFrom(cluster, null)).containsExactly("old", "same", "new", "same");
  }

  @Test
  void aRestartRepeatsNothingUnlessAnEarlierDetectionIsAnother(@TempDir Path root)
      throws Exception {
    Path state = root.resolve("state");
    assertThat(deliveredFrom(having("old", "same"), state)).containsExactly("old", "same");

    assertThat(deliveredFrom(having("old", "same", "next"), state)).containsExactly("next");
    assertThat(deliveredFrom(having("new", "same", "next"), state))
        .containsExactly("new", "same", "next");
    assertThat(deliveredFrom(having("new", "same", "next"), state)).isEmpty();
  }

  @Test
  void aStateOfTheFirstVersionRepeatsNothingAndThenNoticesARestore(@TempDir Path root)
      throws Exception {
    Path state = root.resolve("state");
    CheckedFile.write(state, "{\"version\":1,\"delivered\":{\"r\":2}}".getBytes(UTF_8));

    assertThat(deliveredFrom(having("old", "same"), state)).isEmpty();
    assertThat(deliveredFrom(having("new", "same"), state)).containsExactly("new", "same");
  }

  @Test
  void aRestoreIsNoticedThoughTheListOfRunsIsAsBefore() throws Exception {
    var cluster = new RestoredCluster(List.of("old", "same"), List.of("new", "same"));
    BlockingQueue<String> delivered = new LinkedBlockingQueue<>();
    var notifier = new Notifier(cluster.debugger(), null, watchesTo(delivered), Cursors.open(null));
    var running =
        new FutureTask<>(
            () -> {
              notifier.run();
              return true;
            });
    new Thread(running).start();
    try {
      assertThat(delivered.take()).isEqualTo("new");
    } finally {
      notifier.stop();
    }
    running.get();
  }

  @Test
  @StdIo
  void thePauseGrowsOnlyWhileNothingGetsThrough(StdErr told) throws Exception {
    List<String> watches = List.of("a", "b", "c");
    var cluster = new RestoredCluster(watches, watches);
    var accepts = List.of(false, false, true, false, true, false, true).iterator();
    Hook hook =
        body -> {
          if (!accepts.next()) {
            throw new IOException("429");
          }
        };

    new Notifier(cluster.debugger(), "r", hook, Cursors.open(null)).run();

    assertThat(told.capturedLines())
        .filteredOn(line -> line.contains("429"))
        .extracting(line -> line.replaceFirst(".* in ", ""))
        .containsExactly("500 ms", "1000 ms", "500 ms", "500 ms");
  }

  private static RestoredCluster having(String... watches) {
    return new RestoredCluster(List.of(watches), List.of(watches));
  }

  private static List<String> deliveredFrom(RestoredCluster cluster, @Nullable Path state)
      throws InterruptedException {
    List<String> delivered = new ArrayList<>();
    new Notifier(cluster.debugger(), "r", watchesTo(delivered), Cursors.open(state)).run();
    return delivered;
  }

  private static Hook watchesTo(Collection<String> delivered) {
    return body -> delivered.add(Json.MAPPER.readTree(body).findValue("watch").asText());
  }

  private static Debugger withPagesOfOne(Debugger node) {
    return (Debugger)
        Proxy.newProxyInstance(
            Debugger.class.getClassLoader(),
            new Class<?>[] {Debugger.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("detections")) {
                arguments[3] = 1;
              }
              return method.invoke(node, arguments);
            });
  }
}

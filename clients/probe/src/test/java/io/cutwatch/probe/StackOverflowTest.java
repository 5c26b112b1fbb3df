package io.cutwatch.probe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.internal.RecordingProbe;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An application that calls its probe with every amount of stack left, and survives the errors. */
class StackOverflowTest {
  private static final int OVERFLOWS = 300;

  /** Deeper than any call of the probe goes. */
  private static final int FRAMES_THAT_CALL = 200;

  @TempDir Path root;
  private Probe probe;
  private Probe peer;
  private KeyedFlag visiting;
  private byte[] news;
  private final Hold[] holds = new Hold[FRAMES_THAT_CALL];

  @ParameterizedTest
  @CsvSource({"DIRECT,false", "DIRECT,true", "VECTOR,false"})
  void theHistoryStaysSoundAndLaterCallsAreRecorded(StampKind kind, boolean racing)
      throws Exception {
    Process application =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                StackOverflowTest.class.getName(),
                root.toString(),
                kind.name(),
                Boolean.toString(racing))
            .start();
    String log = new String(application.getErrorStream().readAllBytes(), UTF_8);
    assertThat(application.waitFor()).as(log).isZero();
    assertThat(log).doesNotContain("is full");

    try (Shipment own = new Shipment(root, "a");
        Shipment peers = new Shipment(root, "b")) {
      DecodedHistory history = own.shipAll();
      assertThat(history.trueFlags).containsExactly("leader");
      assertThat(history.last(1)).containsExactly("closed");
      assertThat(history.heard).containsEntry(peers.entry.id(), (long) OVERFLOWS);
      assertThat(peers.shipAll().heard).containsEntry(own.entry.id(), history.time);
    }
  }

  /** In a JVM of its own, where no other test has initialized a class, nor suffers a broken one. */
  public static void main(String[] arguments) throws Exception {
    new StackOverflowTest()
        .play(
            Path.of(arguments[0]),
            StampKind.valueOf(arguments[1]),
            Boolean.parseBoolean(arguments[2]));
  }

  private void play(Path spool, StampKind kind, boolean racing) throws Exception {
    probe = Shipment.probe(spool, "a", kind).open();
    peer = Shipment.probe(spool, "b", kind).open();
    visiting = probe.keyedFlag("visiting");
    if (racing) {
      ((RecordingProbe) probe).startRacing();
    }
    FutureTask<Void> work = new FutureTask<>(this::serve, null);
    Thread server = new Thread(null, work, "server", 200 << 10);
    server.setDaemon(true);
    server.start();
    work.get(2, TimeUnit.MINUTES);
  }

  private void serve() {
    for (int request = 0; request < OVERFLOWS; request++) {
      peer.flag("busy").set(request % 2 == 0);
      news = peer.stamp();
      descend();
      descendHolding();
      for (Hold hold : holds) {
        if (hold != null) {
          hold.close();
        }
      }
    }
    for (int height = 0; height < FRAMES_THAT_CALL; height++) {
      visiting.set(keyAt(height), false);
    }
    probe.flag("leader").set(true);
    peer.accept(probe.stamp());
    peer.close();
    probe.close();
  }

  /** Returns how many frames there were above this one. */
  private int descend() {
    int height = 0;
    try {
      height = descend() + 1;
      if (height < FRAMES_THAT_CALL) {
        visiting.set(keyAt(height), true);
        probe.accept(news);
        visiting.set(keyAt(height), false);
      }
    } catch (StackOverflowError expected) {
      // As a web server does.
    }
    return height;
  }

  /** Only the holds that it is given can be closed afterwards. */
  private int descendHolding() {
    int height = 0;
    try {
      height = descendHolding() + 1;
      if (height < FRAMES_THAT_CALL) {
        holds[height] = visiting.hold(height % 2);
        visiting.mark(height % 3);
      }
    } catch (StackOverflowError expected) {
      // Likewise.
    }
    return height;
  }

  private static String keyAt(int height) {
    return (height % 3 == 0 ? "e\u0301" : "").concat(Integer.toString(height, Character.MAX_RADIX));
  }
}

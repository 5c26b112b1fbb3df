package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.probe.internal.RecordingProbe;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a call was to end stays ended, though an error cut it short. */
class CutShortTest {
  enum Mode {
    DIRECT,
    RACING,
    VECTOR
  }

  @TempDir Path root;
  private Probe probe;
  private Shipment shipment;
  private boolean heapIsFull;

  @AfterEach
  void close() {
    probe.close();
    shipment.close();
  }

  @ParameterizedTest
  @EnumSource
  void aFlagAHoldAndAValueEndBeforeTheNextStamp(Mode mode) throws IOException {
    open(mode);
    probe.flag("other").set(true);
    probe.flag("up").set(true);
    probe.keyedFlag("lock").hold(1);
    Hold hold = probe.keyedFlag("lock").hold(2);
    probe.gauge("depth").set(5);
    probe.gauge("gone").set(5);

    cutShort(() -> probe.flag("up").set(false));
    cutShort(hold::close);
    cutShort(() -> probe.gauge("depth").set(0));
    cutShort(() -> probe.gauge("gone").clear());
    probe.stamp();

    assertThat(shipment.shipAll().last(6))
        .containsExactly(
            "gap", "skip", "raise other", "set depth (gauge) 0", "raise lock[1]", "resume");
  }

  @ParameterizedTest
  @EnumSource
  void noKeyIsKnownOfAFlagThatMayHaveLostOne(Mode mode) throws IOException {
    open(mode);
    probe.keyedFlag("other").set(1, true);
    probe.keyedFlag("lock").set(1, true);
    probe.keyedFlag("lock").mark(1);
    probe.keyedFlag("row").set("東京", true);
    probe.keyedGauge("depth").set("k", 5);

    cutShort(() -> probe.keyedFlag("lock").set(1, false));
    cutShort(() -> probe.keyedFlag("row").set("東京", false));
    cutShort(() -> probe.keyedGauge("depth").clear("k"));
    probe.stamp();

    assertThat(shipment.shipAll().last(4))
        .containsExactly("gap", "skip", "raise other[1]", "keys missing");
  }

  @ParameterizedTest
  @EnumSource
  void theGapComesThoughNoCallFollows(Mode mode) throws Exception {
    open(mode);
    Hold hold = probe.flag("up").hold();

    cutShort(hold::close);

    Shipment.await(() -> shipment.shipAll().count("resume") > 0);
    assertThat(shipment.shipAll().trueFlags).isEmpty();
  }

  private void open(Mode mode) throws IOException {
    StampKind kind = mode == Mode.VECTOR ? StampKind.VECTOR : StampKind.DIRECT;
    probe = Shipment.probe(root, "a", kind).context(this::context).open();
    shipment = new Shipment(root, "a");
    if (mode == Mode.RACING) {
      ((RecordingProbe) probe).startRacing();
    }
  }

  private String context() {
    if (heapIsFull) {
      throw new OutOfMemoryError();
    }
    return null;
  }

  private void cutShort(Runnable call) {
    heapIsFull = true;
    assertThatThrownBy(call::run).isInstanceOf(OutOfMemoryError.class);
    heapIsFull = false;
  }
}

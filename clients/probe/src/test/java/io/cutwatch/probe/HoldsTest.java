package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HoldsTest {
  private final ScriptedProbe script = ScriptedProbe.open("run", "a", 1, StampKind.DIRECT, 0);
  private final KeyedFlag lock = script.probe().keyedFlag("lock");

  @Test
  void aKeyIsTheSameHoweverItIsSpelled() {
    lock.set("-7", true);
    lock.mark(-7);
    lock.set(-7, false);
    lock.set("e\u0301", true);
    lock.mark("\u00e9");
    lock.set("\u00e9", false);
    assertThat(events()).containsExactly("up", "1", "-1", "down", "up", "1", "-1", "down");
  }

  @Test
  void aHoldOfAnEarlierLifeEndsNothing() {
    Hold old = lock.hold(7);
    script.restart();
    lock.hold(7);
    old.close();
    assertThat(events()).containsExactly("up", "up");
  }

  @Test
  void aHoldOfAKeyThatMayBeTrueButForgottenIsOneGap() {
    IntStream.range(0, 40_000).forEach(key -> lock.set(key, true));
    script.probe().keyedFlag("other").mark(1);
    lock.mark(1);
    assertThat(events()).doesNotContain("gap");
    lock.mark(39_999);
    lock.mark(39_998);
    assertThat(events()).containsOnlyOnce("gap");
  }

  @Test
  void threadsThatHoldAndSetOneKeyLeaveEachHoldItsTwoRecords() {
    ((RecordingProbe) script.probe()).startRacing();
    IntStream.range(0, 30_000)
        .parallel()
        .forEach(
            call -> {
              if (call % 3 == 2) {
                lock.mark(7);
              } else {
                lock.set(7, call % 3 == 0);
              }
            });
    lock.set(7, false);
    Set<Long> open = new HashSet<>();
    int begun = 0;
    for (String event : events()) {
      assertThat(open.isEmpty()).isEqualTo(event.equals("up"));
      if (event.equals("down")) {
        assertThat(open).hasSize(1);
        open.clear();
      } else if (event.equals("up") || Long.parseLong(event) > 0) {
        assertThat(open.add(open.isEmpty() ? 0 : Long.parseLong(event))).isTrue();
        begun++;
      } else {
        assertThat(open.remove(-Long.parseLong(event))).isTrue();
      }
    }
    assertThat(open).isEmpty();
    assertThat(begun).isGreaterThan(10_000);
  }

  private List<String> events() {
    var record = new HistoryDecoder();
    record.feed(script.bytes(), 0, (int) script.length());
    List<String> events = new ArrayList<>();
    for (int type = record.next(); type != HistoryDecoder.INCOMPLETE; type = record.next()) {
      if (type == HistoryFormat.RAISE_KEY) {
        events.add(record.hasValue() ? Long.toString(record.value()) : "up");
      } else if (type == HistoryFormat.LOWER_KEY) {
        events.add("down");
      } else if (type == HistoryFormat.GAP) {
        events.add("gap");
      }
    }
    return events;
  }
}

package io.cutwatch.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxTest {
  private final Inbox inbox = new Inbox();

  private void add(long tick, int value) {
    inbox.add(tick, Frames.wrap(new byte[] {(byte) value}), 0, 1);
  }

  private List<Integer> readThrough(long tick) {
    List<Integer> read = new ArrayList<>();
    inbox.readThrough(
        tick,
        frames -> {
          while (frames.hasRemaining()) {
            read.add((int) frames.get());
          }
        });
    return read;
  }

  @Test
  void framesComeOnceInOrderAndNeverEarlyThoughTheWheelGrows() {
    assertThat(readThrough(5)).isEmpty();
    add(12, 3);
    add(2, 1);
    add(1_000, 5);
    add(6, 2);
    add(12, 4);
    assertThat(readThrough(11)).containsExactly(1, 2);
    assertThat(readThrough(999)).containsExactly(3, 4);
    assertThat(readThrough(5_000)).containsExactly(5);
  }
}

package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FramesTest {
  @Test
  void messagesAreTheSameWhereverTheBytesAreCut() {
    List<Message> script =
        List.of(new Message.AllTold(1), new Message.Ship("host"), new Message.Refusal("no"));
    ByteBuffer all = ByteBuffer.allocate(100);
    script.forEach(message -> all.put(Frames.pulse()).put(Frames.write(message, new Encoder())));
    int size = all.position();

    for (int first = 0; first <= size; first++) {
      for (int second = first; second <= size; second++) {
        List<Message> heard = new ArrayList<>();
        Frames frames = new Frames(heard::add);
        frames.read(ByteBuffer.wrap(all.array(), 0, first));
        frames.read(ByteBuffer.wrap(all.array(), first, second - first));
        frames.read(ByteBuffer.wrap(all.array(), second, size - second));
        assertThat(heard).as("cut at %d and %d", first, second).isEqualTo(script);
      }
    }
  }
}

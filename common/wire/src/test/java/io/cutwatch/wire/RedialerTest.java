package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RedialerTest implements Clock {
  private static final List<Address> STORE = List.of(new Address("store", 1));

  private final List<Long> dials = new ArrayList<>();
  private long nowMillis;

  private final class Call extends DialledLink {
    Call(Address address) {
      super((to, handler) -> new SilentLink(), address);
      dials.add(nowMillis);
    }

    @Override
    public void received(Message message) {
      markAnswered();
    }

    @Override
    protected void ended() {}
  }

  private static final class SilentLink implements Link {
    @Override
    public void send(Message message) {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}
  }

  @Test
  void hostsThatAreRefusedTogetherSpreadOutAndSlowDown() {
    for (int host = 0; host < 1_000; host++) {
      Redialer<Call> redialer = new Redialer<>("host-" + host, this, Call::new);
      for (nowMillis = 0; nowMillis < 6_000; nowMillis += 10) {
        redialer.keep(STORE);
        redialer.links().get(0).closed();
      }
    }

    Map<Long, Long> dialsByTenth =
        dials.stream()
            .filter(at -> at >= 3_000)
            .collect(Collectors.groupingBy(at -> at / 100, Collectors.counting()));
    assertThat(dialsByTenth.values()).hasSize(30).allMatch(count -> count > 50 && count < 250);
  }

  @Test
  void anAnswerMakesTheNextWaitShortAgain() {
    Redialer<Call> redialer = new Redialer<>("host", this, Call::new);
    for (; nowMillis < 5_000 || dials.get(dials.size() - 1) < 4_990; nowMillis += 10) {
      redialer.links().forEach(Call::closed);
      redialer.keep(STORE);
    }
    redialer.links().get(0).received(new Message.Welcome("cluster", "n1"));
    assertThat(redialer.upTo(STORE.get(0))).isNotNull();
    int before = dials.size();

    redialer.links().get(0).closed();
    redialer.keep(STORE);
    nowMillis += 200;
    redialer.keep(STORE);

    assertThat(dials).hasSize(before + 1);
  }

  @Test
  void aLinkThatIsNoLongerWantedIsClosed() {
    Redialer<Call> redialer = new Redialer<>("host", this, Call::new);
    redialer.keep(STORE);
    Call call = redialer.links().get(0);

    redialer.keep(List.of());

    assertThat(call.isClosed()).isTrue();
    assertThat(redialer.links()).isEmpty();
  }

  @Override
  public long millis() {
    return nowMillis;
  }

  @Override
  public long wallMicros() {
    return 0;
  }
}

package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TcpLinkTest implements Link.Handler {
  private final TcpLink link = new TcpLink(new FrameCodec(), new LinkThread(Runnable::run, true));
  private final EmbeddedChannel channel = new EmbeddedChannel(link);

  @BeforeEach
  void attach() {
    link.attach(channel, this);
  }

  @Test
  void onlyAnIdleLinkSendsPulses() {
    link.send(new Message.Ship("host"));
    seconds(1);
    assertThat(channel.outboundMessages()).hasSize(1);

    seconds(2);
    assertThat(channel.outboundMessages()).hasSize(3);
  }

  @Test
  void silenceClosesALinkAndAPulsePutsThatOff() {
    seconds(4);
    channel.writeInbound(Unpooled.EMPTY_BUFFER);
    seconds(5);
    assertThat(channel.isOpen()).isTrue();

    seconds(1);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aLinkThatIsNotReadIsNotSilent() {
    link.setReading(false);
    seconds(20);
    link.setReading(true);
    seconds(1);

    assertThat(channel.isOpen()).isTrue();
  }

  private void seconds(int count) {
    for (int i = 0; i < count; i++) {
      link.checkLiveness();
    }
  }

  @Override
  public void received(Message message) {}

  @Override
  public void closed() {}
}

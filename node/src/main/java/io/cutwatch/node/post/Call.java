package io.cutwatch.node.post;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.DialledLink;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Transport;
import java.util.function.Consumer;

/** One life of a lane's link to another node's indexer. {@link Visit} is the other end. */
final class Call extends DialledLink {
  private final Message.Welcome expected;
  private final Transport transport;
  private final Dispatch dispatch;
  private final Consumer<byte[]> replies;

  Call(
      String run,
      Message.Welcome expected,
      Transport transport,
      Dispatch dispatch,
      Consumer<byte[]> replies) {
    super(transport, Address.parse(expected.member()).store());
    this.expected = expected;
    this.transport = transport;
    this.dispatch = dispatch;
    this.replies = replies;
    link.send(new Message.Correspond(run));
  }

  /** The letter waits while the link is opening, and is dropped once it has closed. */
  void send(byte[] letter) {
    dispatch.send(letter);
  }

  @Override
  public void received(Message message) {
    if (isUp() && message instanceof Message.Letter letter) {
      replies.accept(letter.bytes());
    } else if (message.equals(expected)) {
      markAnswered();
      dispatch.open(link, transport);
    } else {
      throw new MalformedException(
          "it does not answer as " + expected.member() + " of this cluster");
    }
  }

  @Override
  protected void ended() {
    dispatch.close();
  }
}

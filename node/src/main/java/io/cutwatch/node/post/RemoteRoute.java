package io.cutwatch.node.post;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Transport;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One life of the link to another node, which all lanes share. {@link Visit} is the other end. */
final class RemoteRoute implements Route, Link.Handler {
  /** A node that is down is dialled no more often than this. */
  private static final long REDIAL_MILLIS = 200;

  private final Message.Welcome expected;
  private final Transport transport;
  private final Dispatch dispatch;
  private final Map<Long, Consumer<byte[]>> boxes = new ConcurrentHashMap<>();
  private final AtomicLong lastBox = new AtomicLong();
  private @Nullable Link link;
  private volatile boolean spent;

  RemoteRoute(Message.Welcome expected, Transport transport, Dispatch dispatch) {
    this.expected = expected;
    this.transport = transport;
    this.dispatch = dispatch;
    Address port = Address.parse(expected.member()).store();
    transport.execute(
        () -> {
          link = transport.dial(port, this);
          link.send(new Message.Correspond());
        });
  }

  /** The link has closed, and it is time for a new route. */
  boolean isSpent() {
    return spent;
  }

  @Override
  public Line open(String run, Consumer<byte[]> replies) {
    long box = lastBox.incrementAndGet();
    boxes.put(box, replies);
    dispatch.announce(new Message.OpenBox(box, run));
    return new Line() {
      @Override
      public void send(byte[] letter) {
        dispatch.post(box, letter);
      }

      @Override
      public boolean isBroken() {
        return spent;
      }

      @Override
      public void close() {
        boxes.remove(box);
        dispatch.announce(new Message.CloseBox(box));
      }
    };
  }

  @Override
  public void received(Message message) {
    if (message instanceof Message.Letters batch) {
      for (Message.Letter letter : batch.letters()) {
        Consumer<byte[]> box = boxes.get(letter.box());
        if (box != null) {
          box.accept(letter.bytes());
        }
      }
    } else if (message.equals(expected)) {
      dispatch.open(Objects.requireNonNull(link));
    } else {
      throw new MalformedException(
          "it does not answer as " + expected.member() + " of this cluster");
    }
  }

  @Override
  public void closed() {
    dispatch.close();
    transport.after(REDIAL_MILLIS, () -> spent = true);
  }
}

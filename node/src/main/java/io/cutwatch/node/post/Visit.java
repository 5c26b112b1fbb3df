package io.cutwatch.node.post;

import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import org.agrona.collections.Long2ObjectHashMap;

/** A link on which another node's lanes write to this node's indexers. For its thread alone. */
final class Visit implements Link.Handler {
  private static final int MAX_BOXES = 1 << 16;

  private final Route desks;
  private final Dispatch replies;
  private final Long2ObjectHashMap<Route.Line> lines = new Long2ObjectHashMap<>();

  Visit(Route desks, Dispatch replies) {
    this.desks = desks;
    this.replies = replies;
  }

  @Override
  public void received(Message message) {
    if (message instanceof Message.Letters batch) {
      batch.letters().forEach(letter -> line(letter.box()).send(letter.bytes()));
    } else if (message instanceof Message.OpenBox open) {
      if (lines.size() >= MAX_BOXES || lines.containsKey(open.box())) {
        throw new MalformedException("a box is opened twice, or there are too many");
      }
      lines.put(open.box(), desks.open(open.run(), reply -> replies.post(open.box(), reply)));
    } else if (message instanceof Message.CloseBox close) {
      line(close.box()).close();
      lines.remove(close.box());
    } else {
      throw new MalformedException(message.getClass().getSimpleName() + " is not for an indexer");
    }
  }

  private Route.Line line(long box) {
    Route.Line line = lines.get(box);
    if (line == null) {
      throw new MalformedException("box " + box + " is not open");
    }
    return line;
  }

  @Override
  public void closed() {
    replies.close();
    lines.values().forEach(Route.Line::close);
  }
}

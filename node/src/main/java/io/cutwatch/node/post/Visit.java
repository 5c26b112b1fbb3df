package io.cutwatch.node.post;

import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Transport;

/**
 * A link from another node's lane. It stays with the store's thread, unanswered, until the run's
 * indexer is ready to take it over.
 */
final class Visit implements Link.Handler {
  private final Desk desk;
  private final long asker;
  private final Link accepted;
  private final Message.Welcome welcome;
  private final Dispatch replies;

  Visit(Desk desk, Link accepted, Message.Welcome welcome, Dispatch replies) {
    this.desk = desk;
    this.accepted = accepted;
    this.welcome = welcome;
    this.replies = replies;
    asker = desk.admit(replies::send);
  }

  void moveTo(Transport indexers) {
    indexers.adopt(
        accepted,
        link -> {
          link.send(welcome);
          replies.open(link, indexers);
          return this;
        });
  }

  @Override
  public void received(Message message) {
    if (!(message instanceof Message.Letter letter)) {
      throw new MalformedException(message.getClass().getSimpleName() + " is not for an indexer");
    }
    desk.put(asker, letter.bytes());
  }

  /** May be called more than once, on any thread. */
  @Override
  public void closed() {
    replies.close();
    desk.dismiss(asker);
    desk.forget(this);
  }
}

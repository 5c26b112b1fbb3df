package io.cutwatch.wire;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The handler of an accepted link, until its first message shows which should have it. */
public final class Undecided implements Link.Handler {
  private final Function<Message, Link.@Nullable Handler> choose;
  private Link.@Nullable Handler chosen;

  /** {@code choose} deals with the first message. It returns null if it has closed the link. */
  public Undecided(Function<Message, Link.@Nullable Handler> choose) {
    this.choose = choose;
  }

  @Override
  public void received(Message message) {
    if (chosen == null) {
      chosen = choose.apply(message);
    } else {
      chosen.received(message);
    }
  }

  @Override
  public void closed() {
    if (chosen != null) {
      chosen.closed();
    }
  }
}

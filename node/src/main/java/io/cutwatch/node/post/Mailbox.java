package io.cutwatch.node.post;

import io.cutwatch.checker.Post;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One lane's end of the post. For that lane's thread alone. */
public final class Mailbox implements Post, AutoCloseable {
  /** How often a lane that waits looks whether it has been called off. */
  private static final long LOOK_NANOS = 50_000_000;

  private final PostOffice office;
  private final String run;
  private final Tray<Letter> arrived;
  private final Runnable bell;
  private final BooleanSupplier calledOff;
  private final Map<String, Route.Line> lines = new HashMap<>();
  private volatile @Nullable Thread receiver;

  Mailbox(
      PostOffice office,
      String run,
      Tray<Letter> arrived,
      Runnable bell,
      BooleanSupplier calledOff) {
    this.office = office;
    this.run = run;
    this.arrived = arrived;
    this.bell = bell;
    this.calledOff = calledOff;
  }

  @Override
  public List<String> nodes() {
    return office.nodes();
  }

  @Override
  public List<String> holders(long history) {
    return office.holders(history);
  }

  @Override
  public void send(String node, byte[] letter) {
    Route.Line line = lines.get(node);
    if (line == null || line.isBroken()) {
      line = office.routeTo(node).open(run, reply -> deliver(new Letter(node, reply)));
      lines.put(node, line);
    }
    line.send(PostOffice.checkLength(letter));
  }

  /** Called on other threads. */
  private void deliver(Letter letter) {
    if (arrived.offer(letter, letter.bytes().length)) {
      Thread waiting = receiver;
      if (waiting == null) {
        bell.run();
      } else {
        LockSupport.unpark(waiting);
      }
    }
  }

  /** Look here before waiting for the bell, which is not rung for a lane that is receiving. */
  public boolean hasLetters() {
    return arrived.size() > 0;
  }

  @Override
  public @Nullable Letter receive(long waitNanos) {
    long startNanos = System.nanoTime();
    receiver = Thread.currentThread();
    try {
      while (!calledOff.getAsBoolean()) {
        Letter letter = arrived.poll();
        long leftNanos = letter == null ? waitNanos - (System.nanoTime() - startNanos) : 0;
        if (leftNanos <= 0) {
          return letter;
        }
        LockSupport.parkNanos(Math.min(leftNanos, LOOK_NANOS));
      }
      throw new CancellationException("the lane has been stopped");
    } finally {
      receiver = null;
    }
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public void close() {
    lines.values().forEach(Route.Line::close);
    arrived.close();
  }
}

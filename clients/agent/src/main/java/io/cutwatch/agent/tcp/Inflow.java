package io.cutwatch.agent.tcp;

import io.cutwatch.agent.tcp.Inbox.Heard;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Accepts the stamps of what a connection reads, from notices or from frames. */
final class Inflow implements FrameReader.Listener {
  private final Connection connection;
  private final Connection.Shared shared;

  /** Any thread may ask what is available, even during a read. */
  private final ReentrantLock reading = new ReentrantLock();

  private volatile @Nullable FrameReader frames;
  private long read;
  private long acceptedAt = -1;
  private boolean hasHeardEnd;
  private boolean isClosed;

  Inflow(Connection connection) {
    this.connection = connection;
    shared = connection.shared;
  }

  /** Whether the agent must make the program's read, and this is not its own. */
  boolean takesOver() {
    return frames != null && !reading.isHeldByCurrentThread();
  }

  /** As {@link FrameReader#read}. */
  int read(ByteBuffer into, boolean mayWait) throws IOException {
    reading.lock();
    try {
      return Objects.requireNonNull(frames).read(into, mayWait);
    } finally {
      reading.unlock();
    }
  }

  /**
   * To learn that bytes have come is to hear of them. A close waits, as it frees the descriptor.
   */
  synchronized int available(int inKernel) throws IOException {
    FrameReader reader = frames;
    if (reader == null) {
      if (inKernel > 0) {
        record(connection.mailbox.hearUpTo(connection.inbox, read + inKernel));
      }
      return inKernel;
    }
    if (isClosed || !reading.tryLock()) {
      return 0;
    }
    try {
      return reader.available(connection.stream.available());
    } finally {
      reading.unlock();
    }
  }

  synchronized void close() {
    isClosed = true;
  }

  /** Some call of the kernel has read these. */
  void afterRead(int count) {
    if (frames == null) {
      readRaw(count);
    }
  }

  @Override
  public void readRaw(int count) {
    read += count;
    record(connection.mailbox.hearUpTo(connection.inbox, read));
    Notice offer = connection.inbox.offer();
    if (offer != null
        && offer.start() > acceptedAt
        && offer.start() >= read
        && shared.mayFrame().get()) {
      accept(offer);
    }
  }

  private void accept(Notice offer) {
    FrameReader reader = frames != null ? frames : new FrameReader(connection.stream, this);
    if (reader.canExpect()) {
      reader.expect(offer.start() - read, offer.stamp());
      acceptedAt = offer.start();
      frames = reader;
      connection.send(Notice.Kind.ACCEPTANCE, 0, acceptedAt, acceptedAt, offer.stamp());
    }
  }

  @Override
  public boolean isWithdrawn() {
    connection.mailbox.collect();
    Notice offer = connection.inbox.offer();
    return offer != null && offer.start() > acceptedAt;
  }

  @Override
  public void readFramed(ByteBuffer stamp, int hops) {
    shared.probe().accept(stamp);
    shared.news().add(hops);
  }

  void readEnd() {
    if (!hasHeardEnd) {
      hasHeardEnd = true;
      record(connection.mailbox.hearEnd(connection.inbox, false));
    }
  }

  void failed() {
    record(connection.mailbox.hearEnd(connection.inbox, true));
  }

  private void record(Heard heard) {
    if (heard.stamp() != null) {
      shared.probe().accept(heard.stamp());
    }
    if (!heard.isWhole()) {
      shared.probe().acceptLost();
    }
    shared.news().add(heard.hops());
  }
}

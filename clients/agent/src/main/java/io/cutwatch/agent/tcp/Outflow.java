package io.cutwatch.agent.tcp;

import io.cutwatch.agent.tcp.Notice.Kind;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Stamps what a connection writes: at first with notices, and with frames once it has proved busy.
 *
 * <p>It offers to begin frames at a later offset, and does so only if the reader's agent has
 * accepted by then. Otherwise it offers an offset that is further off. Neither end ever waits.
 */
final class Outflow implements FrameWriter.Stamps {
  private static final int WRITES_BEFORE_OFFER = 32;

  /** How many writes like the present one the answer to a first offer may take. */
  private static final int WRITES_OF_MARGIN = 16;

  private final Connection connection;
  private final Connection.Shared shared;
  private long written;
  private long announcedUntil;
  private long toldEdition;
  private long stampedEdition;

  private int writes;
  private byte @Nullable [] token;
  private long offeredAt;
  private long margin;
  private @Nullable FrameWriter frames;
  private boolean isWritingFrames;

  Outflow(Connection connection) {
    this.connection = connection;
    shared = connection.shared;
  }

  boolean hasFrames() {
    return frames != null;
  }

  /** Whether the present call of the kernel is the agent's own. */
  boolean isWritingFrames() {
    return isWritingFrames;
  }

  /**
   * Returns true if the agent must make this write. If not, the program makes it.
   *
   * @param canBeDivided whether the first frame may begin within it
   */
  boolean beforeWrite(long length, boolean canBeDivided) {
    boolean hasNews = shared.news().edition() != toldEdition;
    if (hasNews && (frames == null ? written < announcedUntil : frames.isInFrame())) {
      // The stamp of a short write still covers these bytes, and the reader cannot tell.
      shared.probe().sendLost();
    }
    if (frames != null || beginsFrames(length, canBeDivided)) {
      return true;
    }
    if (hasNews
        || announcedUntil == 0
        || (connection.hasAudience() && shared.budget().spend(System.nanoTime()))) {
      announce(Kind.BYTES, length);
    }
    return false;
  }

  private boolean beginsFrames(long length, boolean canBeDivided) {
    if (token == null ? ++writes < WRITES_BEFORE_OFFER : written + length <= offeredAt) {
      return false;
    }
    if (token != null && canBeDivided && shared.mayFrame().get()) {
      connection.mailbox.collect();
      if (connection.inbox.hasAccepted(token)) {
        announce(Kind.BYTES, offeredAt - written);
        frames = new FrameWriter(offeredAt - written, token, this);
        return true;
      }
    }
    token = new byte[Frames.TOKEN_BYTES];
    ThreadLocalRandom.current().nextBytes(token);
    margin = Math.max(2 * margin, WRITES_OF_MARGIN * length);
    offeredAt = written + length + margin;
    if (shared.mayFrame().get()) {
      connection.send(Kind.OFFER, 0, offeredAt, offeredAt, token);
    }
    return false;
  }

  /** Returns how many bytes were written, or 0 if that would block. */
  long writeFrames(FrameWriter.Offer offer, long length) throws IOException {
    isWritingFrames = true;
    try {
      return Objects.requireNonNull(frames).write(offer, length);
    } finally {
      isWritingFrames = false;
    }
  }

  /** Returns how many bytes of a file the program may send behind the head. */
  long openFrame(long length) throws IOException {
    isWritingFrames = true;
    try {
      return Objects.requireNonNull(frames).open(connection.stream.offer(0), length);
    } finally {
      isWritingFrames = false;
    }
  }

  /** The program's own call has written these. */
  void wrote(long count) {
    if (frames == null) {
      written += count;
    } else if (!isWritingFrames) {
      frames.passed(count);
    }
  }

  void announce(Kind kind, long length) {
    long edition = shared.news().edition(); // Before the stamp, which then has all its news.
    if (connection.hasAudience()) {
      connection.send(kind, hopsLeft(), written, written + length, stamp());
    }
    if (length > 0) {
      toldEdition = edition;
      announcedUntil = Math.max(announcedUntil, written + length);
    }
  }

  private int hopsLeft() {
    return Math.max(0, shared.news().hopsSince(toldEdition) - 1);
  }

  @Override
  public int hops() {
    stampedEdition = shared.news().edition();
    return stampedEdition == toldEdition ? 0 : hopsLeft();
  }

  @Override
  public byte[] stamp() {
    return shared.probe().stamp();
  }

  @Override
  public void committed() {
    toldEdition = stampedEdition;
  }
}

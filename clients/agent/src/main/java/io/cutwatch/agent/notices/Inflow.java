package io.cutwatch.agent.notices;

/** Accepts the stamp of each signal that the program has from a connection, or else doubts it. */
final class Inflow {
  private static final int READS_OF_A_STRANGER = 16;

  private final Connection connection;
  private final Network network;
  private long read = Notice.OPENED;
  private long settledUntil;
  private long nextSequence;
  private boolean awaitsOpening;
  private int readsBeforeANotice;

  Inflow(Connection connection, Network network) {
    this.connection = connection;
    this.network = network;
  }

  /** Whether the peer seems to have no agent that can be heard. A stale answer does no harm. */
  boolean isFromAStranger() {
    return readsBeforeANotice == READS_OF_A_STRANGER && connection.inbox().agent() == null;
  }

  /** The connect has succeeded, or the program has accepted it. */
  synchronized void opened() {
    if (settledUntil == 0 && !awaitsOpening) {
      hearOpening(/* mustSettle= */ false);
      if (settledUntil == 0) {
        awaitsOpening = true;
        network.doubts.awaitOpening(connection);
      }
    }
  }

  synchronized void hearOpening(boolean mustSettle) {
    if (settledUntil == 0) {
      boolean isEarly =
          connection.expectsMemory() && connection.line != null && !connection.line.isPaired();
      boolean isHeard = !isEarly && hear(notices(), Notice.OPENED);
      if (isHeard || mustSettle) {
        settle(Notice.OPENED, isHeard);
      }
    }
  }

  synchronized void read(long count) {
    read += count;
    reach(read);
  }

  /** To learn that bytes have come is to hear of them. */
  synchronized void sawWaiting(int count) {
    reach(read + count);
  }

  synchronized void readEnd() {
    reach(Notice.SHUT_DOWN);
  }

  /** Only a close explains a reset. */
  synchronized void failed() {
    if (settledUntil < Notice.CLOSED && notices().haveClose()) {
      reach(Notice.CLOSED);
    } else if (settledUntil < Notice.CLOSED) {
      settle(Math.max(settledUntil, Notice.OPENED), /* isHeard= */ false);
    }
  }

  private void reach(long position) {
    if (position <= settledUntil) {
      return;
    }
    Notices notices = notices();
    if (notices != connection.line && connection.line != null) {
      connection.line.abandon(); // A peer that shares memory is there before it sends anything.
    }
    settle(position, hear(notices, position));
    if (nextSequence == 0 && readsBeforeANotice < READS_OF_A_STRANGER) {
      readsBeforeANotice++;
      if (position < Notice.END_OF_BYTES) {
        network.warnOfStranger(connection.remote);
      }
    }
  }

  private Notices notices() {
    if (connection.line != null && connection.line.isPaired()) {
      connection.notePairing();
      return connection.line;
    }
    if (!isFromAStranger()) {
      connection.mailbox.collect();
    }
    return connection.inbox();
  }

  private boolean hear(Notices notices, long position) {
    for (Notice notice = notices.takeBefore(position);
        notice != null;
        notice = notices.takeBefore(position)) {
      if (notice.sequence() >= nextSequence) { // The first few may come both ways.
        network.news.hear(notice.tidings(), notice.sequence() > nextSequence);
        connection.told.peer = notice.tidings().process();
        nextSequence = notice.sequence() + 1;
      }
    }
    return notices.cover(position);
  }

  private void settle(long position, boolean isHeard) {
    if (!isHeard) {
      network.doubts.add();
    }
    settledUntil = position;
    if (awaitsOpening) {
      awaitsOpening = false;
      network.doubts.openingIsSettled(connection);
    }
  }
}

package io.cutwatch.agent.notices;

/**
 * Sends a notice ahead of each signal that has {@link News}. A datagram may be lost, so its reader
 * doubts any signal that has none. Those with no news therefore get one too, within a budget.
 */
final class Outflow {
  private final Connection connection;
  private final Network network;
  private long written = Notice.OPENED;
  private long sequence;

  /** The furthest end of a datagram's signals. */
  private long postedUntil;

  /** The position after the last of its shutdown and its close, or 0. */
  private long endedAt;

  private boolean hasLostCount;
  private boolean isSilent;
  private boolean isOver;

  Outflow(Connection connection, Network network) {
    this.connection = connection;
    this.network = network;
  }

  /**
   * @param isNeeded whether it must go whatever the budget
   */
  synchronized void open(Network.Opening opening, boolean isNeeded) {
    boolean posts = !connection.opensInMemory() && connection.needsDatagrams();
    boolean shares = connection.sharesMemory();
    if (!network.isBlind() && (shares || (posts && (isNeeded || network.mayPost())))) {
      connection.told.set(opening.told());
      send(0, Notice.OPENED, opening.tidings(), posts);
      connection.vouch(sequence, Notice.OPENED);
    }
  }

  /** So its opening cannot pass for that of a later connection with the same ends. */
  synchronized void withdraw() {
    if (connection.line != null) {
      connection.line.abandon();
    }
    if (postedUntil > 0) {
      send(0, Notice.WITHDRAWN, new Tidings(0, new long[0], true, new byte[0]), /* posts= */ true);
    }
  }

  synchronized void beforeWrite(long length) {
    announce(written, written + length);
  }

  synchronized void wrote(long count) {
    written += count;
  }

  synchronized void beforeEnd(long position) {
    if (position > endedAt) {
      announce(Math.max(endedAt, Notice.END_OF_BYTES), position);
      endedAt = position;
    }
  }

  /** Only the reader knows whether it counts an urgent byte, so all that follows is a doubt. */
  synchronized void beforeUrgentWrite() {
    hasLostCount = true;
    announce(written, written + 1);
  }

  synchronized void stop() {
    isOver = true;
    if (connection.line != null) {
      connection.line.close();
    }
  }

  private void announce(long start, long end) {
    if (isOver || start < endedAt) {
      return;
    }
    // The kernel took only a part of a write, whose datagram still covers these bytes.
    boolean isCovered = start < postedUntil;
    if (hasLostCount || network.isBlind()) {
      if (isCovered) {
        network.probe.sendLost();
      }
      if (!isSilent) {
        isSilent = true;
        connection.vouch(sequence, written);
      }
      return;
    }
    boolean posts = connection.needsDatagrams();
    boolean shares = connection.sharesMemory();
    boolean isSilenceTrusted = shares || isCovered;
    if (!posts && !isSilenceTrusted) {
      return;
    }
    network.doubts.settleOpenings(connection.remote);
    if (isSilenceTrusted) {
      network.doubts.record();
    }
    boolean hasNews = network.news.isDue(connection.told, isSilenceTrusted);
    if (hasNews && isCovered) {
      network.probe.sendLost(); // If the next datagram is lost, the reader cannot tell.
    }
    if (hasNews || (shares && end > Notice.END_OF_BYTES) || (posts && network.mayPost())) {
      network.doubts.record();
      send(start, end, network.news.tell(connection.told), posts);
    }
    connection.vouch(sequence, end);
  }

  private void send(long start, long end, Tidings tidings, boolean posts) {
    var notice = new Notice(connection.id, sequence++, start, end, tidings);
    connection.share(notice);
    if (posts) {
      connection.post(notice);
      postedUntil = Math.max(postedUntil, end);
    }
  }
}

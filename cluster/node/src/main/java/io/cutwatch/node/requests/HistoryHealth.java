package io.cutwatch.node.requests;

import static io.cutwatch.history.HistoryFormat.MARK;
import static io.cutwatch.history.HistoryFormat.MARK_ALIVE;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.base.Base;
import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.HistoryCensus;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.watch.Names;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Asks the stores which histories lack nothing, so that {@code abandon} can spare them. */
final class HistoryHealth {
  /** A shipper reports a living process several times a second, even if it is idle or paused. */
  private static final long WATCH_MILLIS = 1_500;

  private static final int WINDOW_BYTES = 1 << 20;

  /** For all histories together, so that the client does not give up on its request. */
  private static final long MAX_READ_BYTES = 128 << 20;

  private final LedgerView ledger;
  private final Peers peers;
  private final String run;
  private final HistoryCensus census;
  private long bytesLeft = MAX_READ_BYTES;

  HistoryHealth(LedgerView ledger, Peers peers, String run) {
    this.ledger = ledger;
    this.peers = peers;
    this.run = run;
    census = HistoryCensus.take(ledger, peers, run);
  }

  List<Peer.Held> stored() {
    return census.stored();
  }

  /** Whether confirmed bytes of it are on no node. It throws if a silent one may have them. */
  boolean isCutShort(long history) {
    boolean lacking = census.cutShort().contains(history);
    if (lacking && !census.silent().isEmpty()) {
      throw new UnavailableException(
          "only the silent nodes " + census.silent() + " can tell whether that history is whole");
    }
    return lacking;
  }

  /** Those that have confirmed bytes, whether or not a store still has them. */
  Set<Long> confirmed() {
    return ledger.confirmedLengths(run).keySet();
  }

  /** Those of which a shipper brings news. It takes a moment to tell. */
  Set<Long> arriving() {
    try {
      Thread.sleep(WATCH_MILLIS);
    } catch (InterruptedException e) {
      throw Threads.interrupted(e);
    }
    Map<Long, Peer.Held> before =
        stored().stream().collect(Collectors.toMap(Peer.Held::history, held -> held));
    Set<Long> arriving = new HashSet<>();
    for (Peer.Held now : peers.histories(run, peers.addresses())) {
      Peer.Held then = before.getOrDefault(now.history(), now);
      // A backlog brings no sighting until its last piece.
      if (now.aliveMicros() > then.aliveMicros() || now.length() > then.length()) {
        arriving.add(now.history());
      }
    }
    return arriving;
  }

  /**
   * Whether its stored bytes can be read, and end with a close or a seal. It throws where it cannot
   * tell, since what is abandoned is lost for good.
   */
  boolean hasEnded(Peer.Held held) {
    Base base = Bases.oldest(ledger, run);
    long length = base.length(held.history(), held.length());
    if (length > bytesLeft) {
      throw new BadInputException(
          "the histories of "
              + Names.excerpt(held.process())
              + " are too long to tell which are whole; abandon each lost one with --history");
    }
    bytesLeft -= length;
    try {
      return endsWithMark(base.over(this::read), held.history(), length);
    } catch (BadInputException | UncheckedIOException unreadable) {
      // A store has just said that it has these bytes. If they are gone, it will stop saying so.
      throw new UnavailableException(
          "a history cannot be read just now: " + unreadable.getMessage());
    } catch (CorruptHistoryException corrupt) {
      if (Bases.oldest(ledger, run).number() != base.number()) {
        throw new UnavailableException("the run is being trimmed");
      }
      return false;
    }
  }

  private static boolean endsWithMark(HistorySource source, long history, long length) {
    var decoder = new HistoryDecoder();
    byte[] window = new byte[(int) Math.min(WINDOW_BYTES, length)];
    boolean ended = false;
    for (long offset = 0; offset < length; offset += decoder.offset()) {
      int count = (int) Math.min(window.length, length - offset);
      source.read(history, offset, window, count);
      decoder.feed(window, 0, count);
      for (int type = decoder.next(); type != HistoryDecoder.INCOMPLETE; type = decoder.next()) {
        ended = type == MARK && decoder.argument() != MARK_ALIVE;
      }
      if (decoder.offset() == 0) {
        return false;
      }
    }
    return ended;
  }

  private void read(long history, long offset, byte[] into, int length) {
    System.arraycopy(peers.read(run, history, offset, length), 0, into, 0, length);
  }
}

package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.FLAG;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.NOTE;
import static io.cutwatch.history.HistoryFormat.OPEN;
import static io.cutwatch.history.HistoryFormat.PEER;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISED_TWICE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.PeerNumbers;
import org.jspecify.annotations.Nullable;

/**
 * Turns stored bytes into pages of rows in a {@link PageRing}, and into <em>news</em> for the
 * index. Those depend only on the bytes, on each history's {@link RecordState}, which it moves on,
 * and on the run's numbers. It knows of no watch. See journal/one-log.md.
 */
final class PageEncoder {
  /** What gives the peers and flags that histories declare their numbers in the run. */
  record Numbering(HistoryNumbers histories, FlagNames flags) {}

  private final @Nullable Numbering numbering;
  private final ForgottenPeers forgottenPeers;

  /** It gets the pages. */
  private PageRing ring = new PageRing();

  /** At the end of the last record that was taken, unless one was refused. */
  private final HistoryDecoder record = new HistoryDecoder();

  private final ReceiveEncoder receives;
  final EventEncoder events;

  private Draft rare = new Draft();

  // The other news, beside that of the events. Its taker clears it.
  final Draft progress = new Draft();
  final Draft blocks = new Draft();

  /**
   * About how many records of the whole run have been encoded, to tell which histories are hubs.
   */
  long runRecords;

  /** That of the records that wait to be written. */
  private @Nullable Band band;

  private long @Nullable [] shelvedPeers;
  private int accepted;

  /** {@code numbering} is null if the bytes have been encoded before, so that all is declared. */
  PageEncoder(
      @Nullable Numbering numbering,
      boolean listsChanges,
      ForgottenPeers forgottenPeers,
      ReceiveEncoder.Listener listener) {
    this.forgottenPeers = forgottenPeers;
    this.numbering = numbering;
    receives = new ReceiveEncoder(listener);
    events = new EventEncoder(numbering != null, listsChanges);
  }

  void writeTo(PageRing next) {
    ring = next;
  }

  /** For one that encodes a single history again, whose peers are not in its band. */
  void usePeers(long @Nullable [] peers) {
    shelvedPeers = peers;
  }

  /**
   * Takes a history's next records, until the bytes run out or it has reached the time.
   *
   * @param offsetOfIndex0 where the array would start in the history
   * @throws CorruptHistoryException once it has taken all before a record that no history has
   */
  void encode(
      RecordState history, byte[] bytes, int from, int to, long offsetOfIndex0, long untilTime) {
    Declarations declared = history.declared;
    if (band != declared.band()) {
      writeWaiting();
      band = declared.band();
    }
    history.resume(record);
    record.feed(bytes, from, to);
    accepted = from;
    try {
      do {
        if (!receives.hasRoom()) {
          writeWaiting(history);
        }
        readSomeReceives(history, untilTime);
        history.reached(record);
        accepted = record.offset();
        if (numbering != null && history.isBlockDue(offsetOfIndex0 + accepted)) {
          startBlock(history, offsetOfIndex0 + accepted);
        }
      } while (accepted < to
          && record.time() < untilTime
          && takeOne(history, bytes, offsetOfIndex0));
    } finally {
      receives.endRun(history);
    }
  }

  private void readSomeReceives(RecordState history, long untilTime) {
    Declarations declared = history.declared;
    PeerNumbers peers = forgottenPeers.of(history.number());

    if (peers == PeerNumbers.ALL_KEPT) {
      receives.readSome(record, firstPeer(declared), declared.peerCount(), untilTime);
    } else {
      int from = receives.waiting();
      receives.readSome(record, 0, declared.peerCount() + peers.forgotten(), untilTime);
      receives.place(from, peers, firstPeer(declared), forgottenPeers);
    }
  }

  private void addReceive(RecordState history) {
    PeerNumbers peers = forgottenPeers.of(history.number());
    int place = peers.placeOf((int) Math.min(Integer.MAX_VALUE, record.argument()));
    if (place == PeerNumbers.FORGOTTEN) {
      forgottenPeers.requireOld(record.sentAt());
    } else {
      receives.add(record, firstPeer(history.declared) + history.declared.peer(place));
    }
  }

  private void startBlock(RecordState history, long offset) {
    receives.endRun(history);
    if (!history.awaitsEvent()) {
      boolean summarises = BlockStarts.takesSummary(history, offset, runRecords);
      if (summarises) {
        // That raises the peers' times.
        writeWaiting();
      }
      BlockStarts.write(blocks, history, offset, summarises);
    }
  }

  /** The index in the bytes up to which the last call took them. */
  int accepted() {
    return accepted;
  }

  /** Call before it goes on to another history. The pages say how far this one has been read. */
  void leave(RecordState history, long readBytes, long triedBytes) {
    events.endRow();
    if (numbering != null) {
      Progress.write(progress, history, readBytes, triedBytes);
    }
  }

  /** Has the pages say that the rest of the history cannot be read. */
  void giveUp(RecordState history, String cause) {
    RareRecords.writeUnreadable(rare, history.number(), cause);
  }

  private int firstPeer(Declarations declared) {
    return shelvedPeers == null ? declared.firstPeer() : 0;
  }

  /** Returns false if the bytes end within the record. */
  private boolean takeOne(RecordState history, byte[] bytes, long offsetOfIndex0) {
    int type = record.next();
    Declarations declared = history.declared;
    if (type >= RAISE && type <= LOWER_KEY) {
      int flag = declared.flag(record.argument());
      events.addChange(history.number(), type, record, history.isNoted(), flag);
      history.addedEvent(record.time());
      if (type == RAISE_KEY && history.mayHaveOldKeys() && record.keyNumber() < 0) {
        writeRare(history, bytes, offsetOfIndex0);
      }
    } else if (type == HistoryDecoder.HEARD) {
      addReceive(history);
    } else if (type == PEER) {
      addPeer(history, offsetOfIndex0 + record.offset());
    } else if (type != HistoryDecoder.INCOMPLETE) {
      takeRare(type, history, bytes, offsetOfIndex0);
    }
    if (events.page.isFull()) {
      events.seal(ring);
    }
    return type != HistoryDecoder.INCOMPLETE;
  }

  private void writeRare(RecordState history, byte[] bytes, long offsetOfIndex0) {
    int end = record.offset();
    RareRecords.write(rare, history, bytes, accepted, end, offsetOfIndex0 + end);
  }

  private void takeRare(int type, RecordState history, byte[] bytes, long offsetOfIndex0) {
    if (type == RAISED_TWICE) {
      history.declared.flag(record.argument());
    }
    if (type == OPEN && numbering != null) {
      forgottenPeers.requireNew(record);
    }
    writeRare(history, bytes, offsetOfIndex0);
    if (type == OPEN) {
      history.markOpened(record.direct(), KeySpelling.beginsOld(record));
      history.markBlock(offsetOfIndex0 + record.offset());
    } else if (type == FLAG && numbering != null) {
      history.declared.addFlag(numbering.flags.number(record.text()));
    } else if (type == NOTE) {
      history.expectNotedEvent();
    } else if (type == SKIP) {
      // Otherwise it would hide the entry that has this time and position.
      if (record.time() > history.lastEntryTime() || record.position() > history.position()) {
        events.addSkip(history.number(), record);
      }
      history.addedSkip(record.time());
    } else if (record.position() > history.position()) {
      events.addEvent(history.number(), type, record, history.isNoted(), history.latestWall());
      history.addedEvent(record.time());
    }
  }

  private void addPeer(RecordState history, long endOffset) {
    if (numbering == null) {
      return;
    }
    if (record.argument() > 0 || forgottenPeers.has(record.id())) {
      forgottenPeers.skip(
          history.number(),
          history.declared.peerCount(),
          Math.max(1, record.argument()),
          endOffset);
      return;
    }
    // Making room moves the peers, whose indexes the waiting receives have.
    if (!history.declared.hasRoomForPeer()) {
      writeWaiting(history);
    }
    int peer = numbering.histories.of(record.id());
    if (peer == HistoryNumbers.NONE) {
      throw new CorruptHistoryException("it has heard from one history too many for a run");
    }
    history.declared.addPeer(peer);
  }

  private void writeWaiting(RecordState history) {
    receives.endRun(history);
    writeWaiting();
  }

  /** Call between histories, before anything moves the band's peers. */
  void writeWaiting() {
    if (band != null) {
      receives.write(shelvedPeers == null ? band.peers.words : shelvedPeers, numbering != null);
    }
    if (receives.page.isFull()) {
      receives.page.seal(ring);
    }
  }

  /** Has all that it has taken be in the ring. */
  void finish() {
    writeWaiting();
    receives.page.seal(ring);
    events.seal(ring);
  }

  /** Those since the last call. It keeps no room for them, since most come as a run starts. */
  RareRecords takeRareRecords() {
    var taken = new RareRecords(rare);
    rare = new Draft();
    return taken;
  }

  /** How many receives and events it has written since the last call. */
  long takeCount() {
    long count = receives.count + events.count;
    receives.count = 0;
    events.count = 0;
    return count;
  }

  /**
   * Lists the rows that it has finished, in lists that number the timelines from {@code first}.
   * Tasks may do so at once, for different timelines.
   */
  void listIn(Rows rows, int first) {
    receives.page.listIn(rows.receives, first);
    events.page.listIn(rows.events.lists, first);
  }
}

package io.cutwatch.shipper;

import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Message.Pages.Handling;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.PageCursor;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns what is new in one group of a run's histories into the pages of a stream, and keeps each
 * until it is confirmed.
 */
final class StreamWriter {
  private static final int PAGES_PER_WINDOW = 128;
  private static final int PIECES_PER_PAGE = 8;

  /** So that one stream's backlog cannot keep the thread from the others. */
  private static final int MAX_PAGES_PER_TICK = 8;

  /** With this part of its share unconfirmed, it does not wait for its turn to be acknowledged. */
  private static final int PRESSING_PART = 8;

  /** Whatever makes a stream go to each store directly is likely to come again so soon. */
  private static final long DIRECT_MILLIS = 500;

  final StreamId id;
  final List<Delivery> deliveries = new ArrayList<>(Placement.COPIES);

  private final Spools.Run spools;
  private final PagePool pool;
  private final Warnings warnings;

  /** In the order of their ids, as in a page. */
  private final List<Shipment> shipments = new ArrayList<>();

  private final List<Page> pages = new ArrayList<>();

  /** Of the shipments, unless they have changed since it was made. */
  private Spools.@Nullable Scan scan;

  private long[] measured = {};
  private long[] sightings = {};
  private long first;
  private long confirmed;

  /** The spools have been told that the pages before this are confirmed. */
  private long released;

  private long keptBytes;
  private long unconfirmedBytes;
  private long shareBytes;
  private int turn;
  private long pagedInTurn;

  /** The store that can pass its pages on to the others. Null unless they are all well. */
  private @Nullable Delivery relay;

  /** Until then, and until they all hold so many pages, each store is sent them itself. */
  private long directUntilMillis;

  private long directUntilHeld;

  private boolean relaying;

  /** The relay has just failed. The stores that work must say so before they seem stalled too. */
  private boolean resending;

  /** What was confirmed at the last look, which comes again at this time. */
  private long confirmedEarlier;

  private long confirmedLongAgo;
  private long lookAtMillis;
  private boolean backlog;

  StreamWriter(StreamId id, Spools.Run spools, PagePool pool, Warnings warnings) {
    this.id = id;
    this.spools = spools;
    this.pool = pool;
    this.warnings = warnings;
  }

  void add(Shipment shipment) {
    shipments.add(indexFrom(0, shipment.id), shipment);
    scan = null;
  }

  void remove(Shipment shipment) {
    shipments.remove(shipment);
    scan = null;
  }

  /** Whether the stream has no history, and nothing left to send. */
  boolean isDone() {
    return shipments.isEmpty() && pages.isEmpty();
  }

  /**
   * Notes the length of every history, and does nothing else, so that the lengths are of one
   * moment.
   */
  void measure() {
    measured = scan().lengths();
  }

  private Spools.Scan scan() {
    if (scan == null) {
      scan = spools.scan(shipments.stream().map(shipment -> shipment.spool).toList());
      sightings = new long[shipments.size()];
    }
    return scan;
  }

  /** Writes pages with the bytes up to the measured lengths, within its share of the window. */
  void write(PageBuilder page, long wallMicros, long share) {
    int pageBytes = pool.windowBytes / PAGES_PER_WINDOW;
    var portions = new Portions(pageBytes / PIECES_PER_PAGE);
    scan().readAhead();
    for (int i = 0; i < shipments.size(); i++) {
      sightings[i] = shipments.get(i).look(measured[i], wallMicros);
      portions.count(shipments.get(i).unpaged());
    }
    scan().sighted(sightings);
    releaseConfirmed();
    dropConfirmed();
    shareBytes = share;
    int unvisited = deliveries.isEmpty() ? 0 : shipments.size();
    for (int count = 0; unvisited > 0 && count < MAX_PAGES_PER_TICK && keptBytes < share; count++) {
      // A backlog takes the histories in turn, so that none waits for all of another.
      turn = turn < shipments.size() ? turn : 0;
      while (turn < shipments.size() && page.size() < pageBytes) {
        unvisited = goOnWithTurn(page, pageBytes, portions) ? shipments.size() : unvisited - 1;
      }
      if (page.size() > 0) {
        Page written = page.build(pool);
        pages.add(written);
        keptBytes += written.bytes().length;
        unconfirmedBytes += written.bytes().length;
      }
    }
    backlog = unvisited > 0;
  }

  /** Whether its last tick left bytes in the spools, or pages that its stores should have. */
  boolean hasBacklog() {
    return backlog || resending;
  }

  /** A long turn fills the page, and goes on in the next. Returns whether the history has more. */
  private boolean goOnWithTurn(PageBuilder page, int pageBytes, Portions portions) {
    Shipment shipment = shipments.get(turn);
    long left = Math.max(1, portions.of(shipment.unpaged() + pagedInTurn) - pagedInTurn);
    int bytes = (int) Math.min(left, Math.max(portions.meanBytes, pageBytes - page.size()));
    boolean more = addPiece(page, shipment, bytes);
    boolean goesOn = more && bytes < left;
    pagedInTurn = goesOn ? pagedInTurn + bytes : 0;
    turn += goesOn ? 0 : 1;
    return more;
  }

  /** Returns whether the history has more. */
  private boolean addPiece(PageBuilder page, Shipment shipment, int maxBytes) {
    try {
      return shipment.addPiece(page, maxBytes);
    } catch (IOException e) {
      warnings.warn("Cannot read the spool of " + shipment.spool.process() + ": " + e);
      return false;
    }
  }

  /**
   * Has the links that are due send what they have not, for as long as they take it.
   *
   * @param awaited somebody waits for these pages to be confirmed
   */
  void send(boolean awaited, long nowMillis) {
    boolean pressing = awaited || resending || unconfirmedBytes > shareBytes / PRESSING_PART;
    resending = false;
    if (pressing) {
      goDirect(nowMillis);
    }
    relaying = relay != null && nowMillis >= directUntilMillis;
    for (int i = 0; i < deliveries.size(); i++) {
      relaying &= deliveries.get(i).held >= directUntilHeld;
    }
    passOverRelayed(nowMillis);
    Handling handling = pressing ? Handling.PRESSING : relaying ? Handling.RELAY : Handling.PLAIN;
    int lagging = 0;
    for (int i = 0; i < deliveries.size(); i++) {
      Delivery delivery = deliveries.get(i);
      delivery.sent = Math.max(delivery.sent, first);
      boolean bypassed = isBypassed(delivery);
      if (bypassed
          ? confirmed < end()
          : delivery.sent < end() || delivery.held < delivery.awaited) {
        delivery.await(nowMillis);
      }
      if (!bypassed && delivery.takesPages()) {
        sendTo(delivery, handling);
        lagging += delivery.sent < end() ? 1 : 0;
      }
    }
    // One slow store is no reason to hurry, unless all pages go through it.
    backlog |= lagging > (relaying || deliveries.size() < Placement.COPIES ? 0 : 1);
  }

  /**
   * The two stores that have confirmed a page may fail before the third has it. So it counts as
   * sent to that one only once it would have told of a lull.
   */
  private void passOverRelayed(long nowMillis) {
    if (nowMillis >= lookAtMillis) {
      for (Delivery delivery : deliveries) {
        delivery.sent = Math.max(delivery.sent, isBypassed(delivery) ? confirmedEarlier : 0);
      }
      confirmedLongAgo = confirmedEarlier;
      confirmedEarlier = confirmed;
      lookAtMillis = nowMillis + DIRECT_MILLIS;
    }
  }

  private void sendTo(Delivery delivery, Handling handling) {
    while (delivery.sent < end() && delivery.link.isWritable()) {
      int from = (int) (delivery.sent - first);
      int to = from;
      int bytes = 0;
      while (to < pages.size() && bytes < pool.windowBytes / PAGES_PER_WINDOW) {
        bytes += pages.get(to++).length();
      }
      List<Page> some =
          to == from + 1 ? List.of(pages.get(from)) : List.copyOf(pages.subList(from, to));
      delivery.link.queue(new Stretch(id, confirmed, delivery.sent, some), bytes, handling);
      delivery.sent = first + to;
      delivery.awaited = delivery.sent;
    }
  }

  /** Confirms the stream as far as two stores that are apart have it, or one says so. */
  void note(StoreLink from, Message.Position position, Placement placement, long nowMillis) {
    if (Math.max(position.held(), position.confirmed()) > end()) {
      throw new MalformedException("a store has pages that were never written");
    }
    long upTo = position.confirmed();
    for (Delivery delivery : deliveries) {
      if (delivery.link == from && position.held() > delivery.held) {
        delivery.progressed(position.held(), nowMillis);
      } else if (delivery.link.isUp()
          && !delivery.link.isSameStore(from)
          && placement.areApart(delivery.link.address, from.address)) {
        upTo = Math.max(upTo, Math.min(position.held(), delivery.held));
      }
    }
    for (int i = 0; i < deliveries.size() && upTo > confirmed; i++) {
      if (isBypassed(deliveries.get(i))) {
        deliveries.get(i).excuse();
      }
    }
    confirmed = Math.max(confirmed, upTo);
  }

  /** Takes a store's word that pages have stopped coming. Returns whether the relay has failed. */
  boolean noteLull(StoreLink from, long held, long nowMillis) {
    for (Delivery delivery : deliveries) {
      if (delivery.link == from && isBypassed(delivery)) {
        delivery.sent = Math.max(delivery.sent, held);
      }
    }
    // The word may have crossed the last page.
    if (!relaying || relay == null || held >= Math.max(confirmed, end() - 1)) {
      return false;
    }
    relay.link.failedToRelay(nowMillis);
    goDirect(nowMillis);
    resending = true;
    return true;
  }

  void relayThrough(@Nullable Delivery store, long nowMillis) {
    if (store != relay || store == null) {
      relay = store;
      goDirect(nowMillis);
    }
  }

  private void goDirect(long nowMillis) {
    relaying = false;
    directUntilMillis = nowMillis + DIRECT_MILLIS;
    directUntilHeld = end() + 1; // A store must have had a page, to know whom to tell of a lull.
  }

  /** Whether another store is to bring it the pages. */
  private boolean isBypassed(Delivery delivery) {
    return relaying && delivery != relay;
  }

  private long end() {
    return first + pages.size();
  }

  /** The release waits for a tick, when the shipments are in the cache anyway. */
  private void releaseConfirmed() {
    if (released < confirmed) {
      for (; released < confirmed; released++) {
        confirm(pages.get((int) (released - first)));
      }
      for (int i = 0; i < shipments.size(); i++) {
        release(shipments.get(i));
      }
    }
  }

  private void confirm(Page page) {
    unconfirmedBytes -= page.bytes().length;
    int at = 0;
    for (PageCursor piece = new PageCursor(page); piece.next(); ) {
      at = indexFrom(at, piece.history());
      if (at < shipments.size() && shipments.get(at).id == piece.history()) {
        shipments.get(at++).confirm(piece.offset() + piece.length());
      }
    }
  }

  private void release(Shipment shipment) {
    try {
      shipment.release();
    } catch (IOException e) {
      warnings.warn("Cannot free the spool of " + shipment.spool.process() + ": " + e);
    }
  }

  /**
   * Drops the confirmed pages that every store has been sent, or all of them if room is short. A
   * store that then lacks some gets their bytes from its peers. No link may have pages queued.
   */
  private void dropConfirmed() {
    long upTo = confirmed;
    if (keptBytes <= shareBytes / 2) {
      int takers = 0;
      for (int i = 0; i < deliveries.size(); i++) {
        if (deliveries.get(i).takesPages()) {
          takers++;
          upTo = Math.min(upTo, deliveries.get(i).sent);
        }
      }
      // The third store may still be being dialled, and the other two may fail before it fetches.
      upTo = takers < Placement.COPIES ? Math.min(upTo, confirmedLongAgo) : upTo;
    }
    if (upTo > first) {
      List<Page> dropped = pages.subList(0, (int) (upTo - first));
      for (Page page : dropped) {
        keptBytes -= page.bytes().length;
        pool.give(page.bytes());
      }
      dropped.clear();
      first = upTo;
    }
  }

  /** The first shipment from an index on whose id is not less than this. It is mostly the first. */
  private int indexFrom(int from, long history) {
    int low = from;
    int high = low < shipments.size() && shipments.get(low).id >= history ? low : shipments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (shipments.get(middle).id < history) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

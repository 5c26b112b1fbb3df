package io.cutwatch.shipper;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.DialledLink;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Slots;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One link to one store. It keeps its own place in each history, so a slow store holds up no other.
 */
final class StoreLink extends DialledLink {
  /** One history on its way to this link's store. */
  final class Delivery {
    /** It is sent at one tick in so many. */
    int period = Turns.LAZY;

    private final int slot;
    private @Nullable Shipment shipment;
    private long sent = -1;
    private long held = Long.MAX_VALUE;
    private long toldAliveMicros;

    private Delivery(Shipment shipment, int slot) {
      this.shipment = shipment;
      this.slot = slot;
    }

    StoreLink link() {
      return StoreLink.this;
    }

    /** How much the store has synced. Until it has said, nothing is kept back for it. */
    long held() {
      return held;
    }

    /** A store that is behind the spool's start must first catch up from its peers. */
    boolean isLevel() {
      return shipment != null && sent >= shipment.released();
    }

    void drop() {
      if (shipment != null) {
        shipment.deliveries.remove(this);
        shipment = null;
        dropped = true;
      }
    }
  }

  private static final int MAX_PIECE_BYTES = 32 << 10;
  private static final int FRAME_BYTES = 128 << 10;
  private static final int PIECE_HEADER_BYTES = 16;

  /** So that one link's backlog cannot keep the thread from the others. */
  private static final int MAX_FRAMES_PER_TICK = 16;

  /** A store that has synced nothing for this long no longer counts as one of the prompt two. */
  private static final long STALLED_MILLIS = 500;

  private static final long NOTHING_AWAITED = Long.MAX_VALUE;

  private final Dispatcher dispatcher;
  private final Slots<Delivery> slots = new Slots<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private List<String> mirroredRuns = List.of();
  private @Nullable String cluster;
  private long awaitingSinceMillis = NOTHING_AWAITED;
  private int turn;
  private boolean dropped;
  private boolean backlogged;

  StoreLink(Dispatcher dispatcher, Link.Dialer dialer, Address address) {
    super(dialer, address);
    this.dispatcher = dispatcher;
    link.send(new Message.Ship(dispatcher.host));
  }

  @Override
  public void received(Message message) {
    if (message instanceof Message.Welcome welcome && cluster == null) {
      if (dispatcher.admits(welcome.cluster(), address)) {
        cluster = welcome.cluster();
        markAnswered();
      } else {
        close();
      }
    } else if (message instanceof Message.View view && view.view().cluster().equals(cluster)) {
      dispatcher.viewReceived(view.view());
    } else if (message instanceof Message.Holdings holdings) {
      holdings.holdings().forEach(this::note);
    } else if (message instanceof Message.Mirroring mirroring) {
      mirroredRuns = mirroring.runs();
      dispatcher.routeSoon();
    } else if (message instanceof Message.Reply reply) {
      dispatcher.requests.replied(reply, this);
    } else {
      throw new MalformedException("a store may not send " + message.getClass().getSimpleName());
    }
  }

  private void note(Message.Holding holding) {
    Delivery delivery = slots.get(holding.slot());
    if (delivery.shipment != null) {
      delivery.shipment.confirm(holding.confirmed());
      if (delivery.sent < 0) {
        dispatcher.routeSoon();
      } else if (holding.held() > delivery.held) {
        awaitingSinceMillis = NOTHING_AWAITED;
      }
      delivery.held = holding.held();
      delivery.sent = Math.max(delivery.sent, holding.held());
    }
  }

  /** Starts to carry histories of one run. The store answers with how much it has of each. */
  void declare(List<Shipment> shipments) {
    List<Long> ids = new ArrayList<>();
    for (Shipment shipment : shipments) {
      if (slots.isFull()) {
        // A new link starts without the slots of the histories that are done.
        close();
        return;
      }
      Delivery delivery = new Delivery(shipment, slots.next());
      slots.add(delivery);
      deliveries.add(delivery);
      shipment.deliveries.add(delivery);
      ids.add(shipment.id);
    }
    link.send(new Message.Declare(shipments.get(0).run, ids));
  }

  /** Sends what is new, taking the histories in turn, for as long as the link takes it. */
  void pump(Turns turns) {
    if (dropped) {
      dropped = false;
      deliveries.removeIf(delivery -> delivery.shipment == null);
    }

    int unvisited = deliveries.size();
    for (int frame = 0;
        frame < MAX_FRAMES_PER_TICK && unvisited > 0 && link.isWritable();
        frame++) {
      List<Message.Piece> pieces = new ArrayList<>();
      for (int bytes = 0; bytes < FRAME_BYTES && unvisited > 0; unvisited--) {
        turn = turn + 1 < deliveries.size() ? turn + 1 : 0;
        Delivery delivery = deliveries.get(turn);
        Message.Piece piece =
            backlogged || turns.include(delivery.period) ? nextPiece(delivery) : null;
        if (piece != null) {
          pieces.add(piece);
          bytes += PIECE_HEADER_BYTES + piece.bytes().length;
          if (piece.bytes().length == MAX_PIECE_BYTES) {
            unvisited = deliveries.size() + 1;
          }
        }
      }
      if (!pieces.isEmpty()) {
        link.send(new Message.Append(pieces));
      }
    }
    backlogged = unvisited > 0;
  }

  private Message.@Nullable Piece nextPiece(Delivery delivery) {
    Shipment shipment = delivery.shipment;
    if (shipment == null || !delivery.isLevel() || delivery.sent > shipment.length) {
      return null;
    }
    int count = (int) Math.min(MAX_PIECE_BYTES, shipment.length - delivery.sent);
    if (count == 0 && delivery.toldAliveMicros == shipment.aliveMicros) {
      return null;
    }
    byte[] bytes;
    try {
      bytes = shipment.read(delivery.sent, count);
    } catch (IOException e) {
      dispatcher.warnings.warn("Cannot read the spool of " + shipment.spool.process() + ": " + e);
      return null;
    }
    long offset = delivery.sent;
    delivery.sent += bytes.length;
    if (count > 0 && awaitingSinceMillis == NOTHING_AWAITED) {
      awaitingSinceMillis = dispatcher.clock.millis();
    }
    if (delivery.sent < shipment.length) {
      return new Message.Piece(delivery.slot, offset, bytes, 0);
    }
    delivery.toldAliveMicros = shipment.aliveMicros;
    return new Message.Piece(delivery.slot, offset, bytes, shipment.aliveMicros);
  }

  void send(Message message) {
    link.send(message);
  }

  boolean isWritable() {
    return isUp() && link.isWritable();
  }

  boolean isStalled() {
    return dispatcher.clock.millis() - awaitingSinceMillis > STALLED_MILLIS;
  }

  boolean mirrors(String run) {
    return mirroredRuns.contains(run);
  }

  @Override
  protected void ended() {
    deliveries.forEach(Delivery::drop);
    if (cluster != null) {
      dispatcher.routeSoon();
    }
  }
}

package io.cutwatch.shipper;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Slots;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One link to one store. It keeps its own place in each history, so a slow store holds up no other.
 */
final class StoreLink implements Link.Handler {
  /** One history on the link. */
  final class Lane {
    private final int slot;
    private @Nullable Shipment shipment;
    private long sent = -1;
    private long held = Long.MAX_VALUE;
    private long toldAliveMicros;
    private boolean queued;

    private Lane(Shipment shipment, int slot) {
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

    void wake() {
      if (!queued && sent >= 0) {
        queued = true;
        ready.add(this);
      }
    }

    void drop() {
      if (shipment != null) {
        shipment.lanes.remove(this);
        shipment = null;
      }
    }
  }

  private static final int MAX_PIECE_BYTES = 32 << 10;
  private static final int FRAME_BYTES = 128 << 10;
  private static final int PIECE_HEADER_BYTES = 16;

  /** So that one link's backlog cannot keep the thread from the others. */
  private static final int MAX_FRAMES_PER_TICK = 16;

  private static final long REDIAL_MILLIS = 200;

  final Address address;

  private final Dispatcher dispatcher;
  private final Link link;
  private final Slots<Lane> lanes = new Slots<>();
  private final Queue<Lane> ready = new ArrayDeque<>();
  private @Nullable String cluster;
  private long redialAtMillis = Long.MAX_VALUE;

  StoreLink(Dispatcher dispatcher, Link.Dialer dialer, Address address) {
    this.dispatcher = dispatcher;
    this.address = address;
    this.link = dialer.dial(address, this);
    link.send(new Message.Ship(dispatcher.host));
  }

  @Override
  public void received(Message message) {
    if (message instanceof Message.Welcome welcome && cluster == null) {
      if (dispatcher.admits(welcome.cluster(), address)) {
        cluster = welcome.cluster();
      } else {
        close();
      }
    } else if (message instanceof Message.View view && view.view().cluster().equals(cluster)) {
      dispatcher.viewReceived(view.view());
    } else if (message instanceof Message.Holdings holdings) {
      holdings.holdings().forEach(this::note);
    } else if (message instanceof Message.Reply reply) {
      dispatcher.requests.replied(reply, this);
    } else {
      throw new MalformedException("a store may not send " + message.getClass().getSimpleName());
    }
  }

  private void note(Message.Holding holding) {
    Lane lane = lanes.get(holding.slot());
    if (lane.shipment != null) {
      lane.shipment.confirm(holding.confirmed());
      lane.held = holding.held();
      if (holding.held() > lane.sent) {
        lane.sent = holding.held();
        lane.wake();
      }
    }
  }

  /** Starts to carry histories of one run. The store answers with how much it has of each. */
  void declare(List<Shipment> shipments) {
    List<Long> ids = new ArrayList<>();
    for (Shipment shipment : shipments) {
      if (lanes.isFull()) {
        // A new link starts without the slots of the histories that are done.
        close();
        return;
      }
      Lane lane = new Lane(shipment, lanes.next());
      lanes.add(lane);
      shipment.lanes.add(lane);
      ids.add(shipment.id);
    }
    link.send(new Message.Declare(shipments.get(0).run, ids));
  }

  /** Sends what is new, taking the histories in turn, for as long as the link takes it. */
  void pump() {
    for (int frame = 0;
        frame < MAX_FRAMES_PER_TICK && !ready.isEmpty() && link.isWritable();
        frame++) {
      List<Message.Piece> pieces = new ArrayList<>(ready.size());
      for (int bytes = 0; bytes < FRAME_BYTES && !ready.isEmpty(); ) {
        Message.Piece piece = nextPiece(ready.remove());
        if (piece != null) {
          pieces.add(piece);
          bytes += PIECE_HEADER_BYTES + piece.bytes().length;
        }
      }
      if (!pieces.isEmpty()) {
        link.send(new Message.Append(pieces));
      }
    }
  }

  private Message.@Nullable Piece nextPiece(Lane lane) {
    lane.queued = false;
    Shipment shipment = lane.shipment;
    // A store that is behind the spool's start must first catch up from its peers.
    if (shipment == null || lane.sent < shipment.released() || lane.sent > shipment.length) {
      return null;
    }
    int count = (int) Math.min(MAX_PIECE_BYTES, shipment.length - lane.sent);
    if (count == 0 && lane.toldAliveMicros == shipment.aliveMicros) {
      return null;
    }
    byte[] bytes;
    try {
      bytes = shipment.read(lane.sent, count);
    } catch (IOException e) {
      dispatcher.warnings.warn("Cannot read the spool of " + shipment.spool.process() + ": " + e);
      return null;
    }
    long offset = lane.sent;
    lane.sent += bytes.length;
    if (lane.sent < shipment.length) {
      lane.wake();
      return new Message.Piece(lane.slot, offset, bytes, 0);
    }
    lane.toldAliveMicros = shipment.aliveMicros;
    return new Message.Piece(lane.slot, offset, bytes, shipment.aliveMicros);
  }

  void send(Message message) {
    link.send(message);
  }

  /** Whether the store has answered, and the link has not closed since. */
  boolean isUp() {
    return cluster != null && redialAtMillis == Long.MAX_VALUE;
  }

  boolean isWritable() {
    return isUp() && link.isWritable();
  }

  boolean isDueForRedial() {
    return dispatcher.clock.millis() >= redialAtMillis;
  }

  void close() {
    link.close();
    closed();
  }

  @Override
  public void closed() {
    if (redialAtMillis == Long.MAX_VALUE) {
      redialAtMillis = dispatcher.clock.millis() + REDIAL_MILLIS;
      lanes.all().forEach(Lane::drop);
    }
  }
}

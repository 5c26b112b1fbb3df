package io.cutwatch.store;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.DialledLink;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One link on which this store follows another. The peer's claims last only as long as the link,
 * since it may come back with another disk.
 */
final class Peer extends DialledLink {
  /** How much of a history a peer says that it holds. */
  static final class Claim {
    final Peer peer;
    final Copy copy;
    final int slot;
    long held;
    private boolean offered;

    Claim(Peer peer, Copy copy, int slot) {
      this.peer = peer;
      this.copy = copy;
      this.slot = slot;
    }

    /** Has the peer's next fetch consider it, if it goes beyond the copy here. */
    void offer() {
      if (!offered && held > copy.firstMissing()) {
        offered = true;
        peer.offers.add(this);
      }
    }
  }

  private static final long FETCH_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_RANGES = 10_000;
  private static final int MAX_RANGE_BYTES = 256 << 10;

  private final Store store;
  private final Slots<Claim> claims = new Slots<>();
  private final Queue<Claim> offers = new ArrayDeque<>();
  private List<Message.Range> wanted = new ArrayList<>();
  private List<Message.Range> asked = List.of();
  private int wantedBytes;
  private long askedAtMillis;
  private @Nullable String member;

  Peer(Store store, Link.Dialer dialer, Address address) {
    super(dialer, address);
    this.store = store;
  }

  void follow(Message.Follow follow) {
    link.send(follow);
  }

  @Override
  public void received(Message message) {
    if (member == null) {
      welcome(message);
    } else if (message instanceof Message.Holdings holdings) {
      note(holdings.holdings());
      store.repairer.fetch();
    } else if (message instanceof Message.Declare declare) {
      declare.histories().forEach(id -> declare(store.catalog.copy(declare.run(), id)));
    } else if (message instanceof Message.Fetched fetched && !asked.isEmpty()) {
      asked = List.of();
      for (Message.Piece piece : fetched.pieces()) {
        store.repairer.accept(claims.get(piece.slot()).copy, piece);
      }
      store.afterAppend();
      store.repairer.fetch();
    } else {
      throw new MalformedException("a peer may not send " + message.getClass().getSimpleName());
    }
  }

  private void welcome(Message message) {
    if (!(message instanceof Message.Welcome welcome)) {
      throw new MalformedException("a peer must first say who it is");
    }
    member = welcome.member();
    if (!store.isInCluster(welcome.cluster()) || member.equals(store.member)) {
      close();
    }
    closeIfNoMember();
    markAnswered();
    store.pacer.reconsider();
  }

  private void declare(Copy copy) {
    if (copy.claims.stream().anyMatch(claim -> claim.peer == this)) {
      throw new MalformedException("a history was declared twice");
    }
    Claim claim = new Claim(this, copy, claims.next());
    claims.add(claim);
    copy.claims.add(claim);
  }

  private void note(List<Message.Holding> holdings) {
    long touched = 0;
    for (int i = 0; i < holdings.size(); i++) {
      touched += claims.get(holdings.get(i).slot()).copy.touch();
    }
    store.catalog.touched = touched;
    holdings.forEach(this::note);
  }

  private void note(Message.Holding holding) {
    Claim claim = claims.get(holding.slot());
    Copy copy = claim.copy;
    copy.setClaim(claim, holding.held());
    copy.confirmed = Math.max(copy.confirmed, holding.confirmed());
    copy.sightings.add(holding.confirmed(), holding.aliveMicros());
    store.catalog.update(copy, claim.held);
    store.repairer.claimChanged(claim);
  }

  /** Takes the oldest offer. Null if there is none, or no room for it in a fetch just now. */
  @Nullable Claim nextOffer() {
    boolean room =
        asked.isEmpty()
            && wanted.size() < MAX_RANGES
            && wantedBytes + MAX_RANGE_BYTES <= Message.MAX_FETCH_BYTES;
    Claim claim = room ? offers.poll() : null;
    if (claim != null) {
      claim.offered = false;
    }
    return claim;
  }

  void want(Claim claim, long from) {
    int length = (int) Math.min(MAX_RANGE_BYTES, claim.held - from);
    wanted.add(new Message.Range(claim.slot, from, length));
    wantedBytes += length;
  }

  void sendFetch() {
    if (!wanted.isEmpty()) {
      asked = wanted;
      askedAtMillis = store.clock.millis();
      wanted = new ArrayList<>();
      wantedBytes = 0;
      link.send(new Message.Fetch(asked));
    }
  }

  void closeIfStuck() {
    if (!asked.isEmpty() && store.clock.millis() - askedAtMillis > FETCH_TIMEOUT_MILLIS) {
      close();
    }
  }

  void closeIfNoMember() {
    if (member != null && !store.catalog.placement().isAt(member, address)) {
      close();
    }
  }

  @Override
  protected void ended() {
    claims.all().forEach(claim -> claim.copy.removeClaim(claim));
    if (member != null) {
      store.pacer.reconsider();
    }
  }
}

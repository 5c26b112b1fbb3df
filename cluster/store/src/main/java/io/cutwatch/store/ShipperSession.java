package io.cutwatch.store;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store's end of a shipper's link. */
final class ShipperSession implements Link.Handler {
  private static final int MAX_OPEN_REQUESTS = 16;
  private static final int MAX_PROBLEM_CHARS = 500;

  private final Store store;
  private final Link link;
  private final String host;
  private final Announcer announcer;
  private Message.SpoolUse use = new Message.SpoolUse(0, 0, 0);
  private @Nullable ClusterView shown;
  private List<String> shownMirrored = List.of();
  private int openRequests;

  ShipperSession(Store store, Link link, String host) {
    this.store = store;
    this.link = link;
    this.host = host;
    this.announcer = new Announcer(link);
  }

  @Override
  public void received(Message message) {
    if (message instanceof Message.Append append) {
      append(append.pieces());
    } else if (message instanceof Message.Declare declare) {
      declare
          .histories()
          .forEach(id -> announcer.add(store.catalog.copy(declare.run(), id), Announcer.Pace.SLOW));
      announcer.flush();
    } else if (message instanceof Message.Request request) {
      forward(request);
    } else if (message instanceof Message.SpoolUse latest) {
      use = latest;
    } else {
      throw new MalformedException("a shipper may not send " + message.getClass().getSimpleName());
    }
  }

  private void append(List<Message.Piece> pieces) {
    long now = store.clock.millis();
    long touched = 0;
    for (int i = 0; i < pieces.size(); i++) {
      Copy copy = announcer.copyAt(pieces.get(i).slot());
      touched += copy.touch() + copy.contents.touchTail();
    }
    store.catalog.touched = touched;
    for (Message.Piece piece : pieces) {
      Copy copy = announcer.copyAt(piece.slot());
      if (piece.offset() > copy.contents.length() && !copy.run.deleted) {
        // The copy was cut back after damage. On a new link the shipper learns its length again.
        link.close();
        break;
      }
      if (store.log.append(copy, piece.offset(), piece.bytes())) {
        copy.shippedAtMillis = now;
      }
      copy.sightings.add(piece.end(), piece.aliveMicros());
      if (copy.confirmed > piece.offset() || piece.bytes().length == 0) {
        store.catalog.publish(copy);
      }
    }
    if (store.shippers.size() == 1) {
      store.log.stopGathering();
    }
    store.afterAppend();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private void forward(Message.Request request) {
    if (++openRequests > MAX_OPEN_REQUESTS) {
      throw new MalformedException("over " + MAX_OPEN_REQUESTS + " requests are open");
    }
    store
        .control
        .submit(request.request())
        .whenComplete((result, failure) -> store.thread.execute(() -> reply(request, failure)));
  }

  private void reply(Message.Request request, @Nullable Throwable failure) {
    openRequests--;
    link.send(new Message.Reply(request.id(), failure == null ? "" : describe(failure)));
  }

  private static String describe(Throwable failure) {
    String text = String.valueOf(failure.getCause() == null ? failure : failure.getCause());
    return text.substring(0, Math.min(text.length(), MAX_PROBLEM_CHARS));
  }

  /** Sends what has changed for this host, and returns false if that must wait. */
  boolean show(HostViews views, List<String> mirroredRuns) {
    if (!link.isWritable()) {
      return false;
    }
    ClusterView view = views.forHost(host);
    if (shown == null
        || !shown.members().equals(view.members())
        || !shown.runs().equals(view.runs())) {
      shown = view;
      link.send(new Message.View(view));
    }
    if (!shownMirrored.equals(mirroredRuns)) {
      shownMirrored = mirroredRuns;
      link.send(new Message.Mirroring(mirroredRuns));
    }
    return true;
  }

  void runsDeleted() {
    announcer.closeLinkIfMostlyDeleted();
  }

  void acknowledge() {
    announcer.markStale(true);
    announcer.flush();
  }

  void setReading(boolean reading) {
    link.setReading(reading);
  }

  StoreStatus.Host status() {
    return new StoreStatus.Host(host, use.spools(), use.spoolBytes(), use.unconfirmedBytes());
  }

  @Override
  public void closed() {
    announcer.close();
    store.shippers.remove(this);
  }
}

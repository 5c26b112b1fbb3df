package io.cutwatch.store;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Message.Pages.Handling;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import io.cutwatch.wire.ViewParts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A store's end of a shipper's link. */
final class ShipperSession implements Link.Handler {
  private static final int MAX_OPEN_REQUESTS = 16;
  private static final int MAX_PROBLEM_CHARS = 500;

  private final Store store;
  private final Link link;
  private final String host;
  private final String project;

  /** The streams of which this link has brought pages that the shipper does not know to be safe. */
  private final Map<StreamId, Stream> streams = new LinkedHashMap<>();

  private List<Long> spoolIds;
  private Message.SpoolUse use = new Message.SpoolUse(0, 0, 0, "", null);
  private @Nullable ClusterView shown;
  private Message.@Nullable Hints shownHints;
  private boolean pressing;
  private long turn;
  private int openRequests;

  ShipperSession(Store store, Link link, Message.Ship greeting) {
    this.store = store;
    this.link = link;
    link.setPatient(true);
    host = greeting.host();
    project = greeting.project();
    spoolIds = greeting.spoolIds();
    turn = new SplittableRandom(host.hashCode()).nextInt(Integer.MAX_VALUE);
  }

  @Override
  public void received(Message message) {
    if (message instanceof Message.Pages pages) {
      accept(pages, new Page.Transit(pages.sentMicros(), store.clock.wallMicros()));
    } else if (message instanceof Message.Request request) {
      forward(request);
    } else if (message instanceof Message.SpoolUse latest) {
      use = latest;
    } else if (message instanceof Message.Ship greeting) {
      spoolIds = greeting.spoolIds();
      link.send(store.shippers.hints());
    } else {
      throw new MalformedException("a shipper may not send " + message.getClass().getSimpleName());
    }
  }

  private void accept(Message.Pages pages, Page.Transit transit) {
    boolean relays = pages.handling() == Handling.RELAY;
    boolean unsynced = false;
    List<Stretch> stretches = pages.stretches();
    for (int i = 0; i < stretches.size(); i++) {
      Stretch stretch = stretches.get(i).after(transit);
      if (!store.catalog.isDeleted(stretch.stream().run())) {
        Stream stream = store.catalog.stream(stretch.stream());
        store.accept(stream, stretch, pages.epoch(), store.isStaying());
        if (stream.next() < stretch.end()) {
          throw new MalformedException("a shipper left out pages that are not confirmed");
        }
        stream.shipped = stretch.end();
        stream.arrivals.came(store.clock.millis());
        stream.arrivals.shipper = relays ? null : link;
        streams.put(stream.id, stream);
        unsynced |= stream.synced < stream.shipped;
        if (relays && !stretch.pages().isEmpty()) {
          store.shippers.relaySoon(stretch);
        }
      }
    }
    pressing = pages.handling() == Handling.PRESSING;
    if (!unsynced) {
      synced(); // They had been relayed.
    }
    store.shippers.pagesCame();
  }

  /** Acknowledges once in so many turns. */
  void acknowledgeInTurn(long turns) {
    if (++turn % turns == 0) {
      acknowledge();
    }
  }

  void synced() {
    if (pressing) {
      acknowledge();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private void forward(Message.Request request) {
    if (++openRequests > MAX_OPEN_REQUESTS) {
      throw new MalformedException("over " + MAX_OPEN_REQUESTS + " requests are open");
    }
    store
        .control
        .submit(request.request())
        .whenComplete(
            (taken, failure) -> store.thread.execute(() -> reply(request, taken, failure)));
  }

  private void reply(Message.Request request, List<Long> taken, @Nullable Throwable failure) {
    openRequests--;
    if (failure == null && request.request() instanceof HostRequest.ConfirmView) {
      send(store.shippers.viewFor(host, project));
    }
    link.send(
        failure == null
            ? new Message.Reply(request.id(), "", taken)
            : new Message.Reply(request.id(), describe(failure), List.of()));
  }

  private static String describe(Throwable failure) {
    String text = String.valueOf(failure.getCause() == null ? failure : failure.getCause());
    return text.substring(0, Math.min(text.length(), MAX_PROBLEM_CHARS));
  }

  /** Sends what has changed for this host, and returns false if that must wait. */
  boolean show(HostViews views, Message.Hints hints) {
    if (!link.isWritable()) {
      return false;
    }
    ClusterView view = views.forHost(host, project);
    if (!view.saysTheSameAs(shown)) {
      send(view);
      acknowledge(); // A run that has finished waits for this.
    }
    if (!hints.equals(shownHints)) {
      shownHints = hints;
      link.send(hints);
    }
    return true;
  }

  private void send(ClusterView view) {
    ViewParts.split(shown, view).forEach(link::send);
    shown = view;
  }

  private void acknowledge() {
    if (!streams.isEmpty() && link.isWritable()) {
      link.send(new Message.Positions(streams.values().stream().map(Stream::position).toList()));
      streams
          .values()
          .removeIf(
              stream ->
                  stream.partition.run.deleted
                      || Math.min(stream.synced, stream.confirmed) >= stream.shipped);
    }
  }

  void setReading(boolean reading) {
    link.setReading(reading);
  }

  StoreStatus.Host status() {
    return new StoreStatus.Host(
        host,
        project,
        spoolIds,
        use.spools(),
        use.spoolBytes(),
        use.unconfirmedBytes(),
        use.problem().isEmpty() ? null : use.problem(),
        use.clock());
  }

  @Override
  public void closed() {
    store.shippers.closed(this);
  }
}

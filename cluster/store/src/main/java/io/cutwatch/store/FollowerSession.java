package io.cutwatch.store;

import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.Stretch;
import io.cutwatch.wire.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** A store's end of the link on which another store hears what it holds, and fetches from it. */
final class FollowerSession implements Link.Handler {
  static final int MAX_OPEN_FETCHES = 64;

  private static final int MAX_ITEMS_PER_MESSAGE = 1_000;
  private static final int MOST_STRETCH_HEADER_BYTES = 1_000;
  private static final int MAX_PAGE_BYTES_PER_ANSWER = 1 << 20;

  /** A follower that keeps asking but does not read would fill this store's memory. */
  private static final long MAX_UNREAD_BYTES = 32 << 20;

  /**
   * Holdings cost by the history, and say nothing new to a follower that gets every page. So it is
   * told of 500 a second, unless it has lately asked to be told.
   */
  private static final long MILLIS_PER_HOLDING = 2;

  private static final long LONGEST_REST_MILLIS = 4_000;
  private static final long EAGER_MILLIS = 5_000;

  private final Store store;
  private final Link link;

  /** The version of each partition's coverage that the follower has been told. */
  private final Map<Partition, Long> told = new HashMap<>();

  private String member = "";
  private final Set<String> mirroredRuns = new HashSet<>();
  private Set<Integer> surplusGroups = Set.of();
  private long placement;
  private boolean allTold;
  private boolean owesHoldings;
  private long restUntilMillis;
  private long eagerUntilMillis;
  private long unreadBytes;
  private int openFetches;

  FollowerSession(Store store, Link link) {
    this.store = store;
    this.link = link;
  }

  @Override
  public void received(Message message) {
    if (message instanceof Message.Follow follow) {
      follow(follow);
    } else if (message instanceof Message.FetchPages fetch) {
      servePages(fetch.positions());
    } else if (message instanceof Message.FetchBytes fetch && openFetches < MAX_OPEN_FETCHES) {
      serveBytes(fetch);
    } else {
      throw new MalformedException("a follower may not send " + message.getClass().getSimpleName());
    }
  }

  private void follow(Message.Follow follow) {
    // What the follower heard before it wanted a partition, it has not acted on.
    told.keySet()
        .removeIf(
            partition ->
                follow.placement() != placement
                    || (!surplusGroups.contains(partition.group)
                        && follow.surplusGroups().contains(partition.group))
                    || (!mirrors(partition) && follow.mirroredRuns().contains(partition.run.name)));
    member = follow.member();
    mirroredRuns.addAll(follow.mirroredRuns());
    follow.droppedRuns().forEach(mirroredRuns::remove);
    surplusGroups = new HashSet<>(follow.surplusGroups());
    allTold &= placement == follow.placement();
    placement = follow.placement();
    eagerUntilMillis = store.clock.millis() + EAGER_MILLIS;
    tellHoldings();
  }

  /** Whether this is the store at an address, and goes by the same members as this one. */
  boolean agreesOnMembers(Address address) {
    Placement own = store.catalog.placement();
    return own.isAt(member, address) && placement == own.fingerprint();
  }

  private boolean mirrors(Partition partition) {
    return mirroredRuns.contains(partition.run.name);
  }

  /** Whether the follower wants the partition's pages, and no shipper brings it those. */
  boolean onlyMirrors(Partition partition) {
    return mirrors(partition) && !store.catalog.placement().belongsOn(member, partition.group);
  }

  private boolean isConcerned(Partition partition) {
    return mirrors(partition)
        || surplusGroups.contains(partition.group)
        || store.catalog.placement().belongsOn(member, partition.group);
  }

  /** Only a follower that mirrors a run has a reader waiting to hear of each sync. */
  void synced(List<Stream> streams) {
    if (!mirroredRuns.isEmpty()) {
      tellPositions(streams, true);
    }
  }

  /** Tells where all streams stand, whatever it told before, so that no lost word matters. */
  void tellPositions() {
    // Positions are repeated at every tick, and on a narrow link would always crowd holdings out.
    if (owesHoldings) {
      tellHoldings();
    }
    tellPositions(store.catalog.streams(), false);
  }

  private void tellPositions(Collection<Stream> streams, boolean onlyMirrored) {
    if (link.isWritable()) {
      List<Message.Position> positions = new ArrayList<>();
      for (Stream stream : streams) {
        if (stream.synced > 0
            && (onlyMirrored ? mirrors(stream.partition) : isConcerned(stream.partition))) {
          positions.add(stream.position());
        }
      }
      sendInParts(positions, MAX_ITEMS_PER_MESSAGE, Message.Positions::new);
    }
  }

  void tellHoldingsIfDue() {
    long now = store.clock.millis();
    if (now >= restUntilMillis || now < eagerUntilMillis || !surplusGroups.isEmpty()) {
      tellHoldings();
    }
  }

  /** Tells how much it has of the histories that have changed. */
  private void tellHoldings() {
    told.keySet().removeIf(partition -> partition.run.deleted);
    owesHoldings = !link.isWritable();
    if (owesHoldings) {
      return;
    }
    long restMillis = 0;
    for (Partition partition : store.catalog.partitions()) {
      if (isConcerned(partition) || told.containsKey(partition)) {
        boolean surplus = surplusGroups.contains(partition.group);
        if (surplus) {
          partition.readBack.want(store.clock.millis());
        }
        Long before = told.put(partition, partition.coverage.version());
        List<Message.Holding> changed =
            partition.coverage.changedSince(before == null ? 0 : before).stream()
                .map(each -> partition.holding(each, surplus))
                .toList();
        restMillis += MILLIS_PER_HOLDING * changed.size();
        sendInParts(
            changed,
            perMessage(changed),
            holdings -> new Message.Holdings(partition.run.name, partition.group, holdings));
      }
    }
    restUntilMillis = store.clock.millis() + Math.min(restMillis, LONGEST_REST_MILLIS);
    if (!allTold && placement == store.catalog.placement().fingerprint()) {
      allTold = true;
      link.send(new Message.AllTold(placement));
    }
  }

  /** A store that has often stood in has many extents of each history. */
  private static int perMessage(List<Message.Holding> holdings) {
    int most = 1;
    for (Message.Holding holding : holdings) {
      most = Math.max(most, holding.behindHoles().size() + holding.verified().size());
    }
    return Math.max(1, MAX_ITEMS_PER_MESSAGE / most);
  }

  private <T> void sendInParts(List<T> items, int perMessage, Function<List<T>, Message> message) {
    for (int from = 0; from < items.size(); from += perMessage) {
      int to = Math.min(items.size(), from + perMessage);
      link.send(message.apply(to - from == items.size() ? items : items.subList(from, to)));
    }
  }

  /** Passes on what shippers have just sent. If it cannot, the follower will ask for the pages. */
  void relay(List<Stretch> stretches) {
    List<Stretch> wanted = new ArrayList<>(stretches.size());
    long bytes = 0;
    for (Stretch stretch : stretches) {
      Stream stream = store.catalog.findStream(stretch.stream());
      if (stream != null && isConcerned(stream.partition) && mayServe(stream)) {
        bytes += stretch.bytes() + MOST_STRETCH_HEADER_BYTES;
        if (bytes < Transport.MAX_FRAME_BYTES / 2) {
          wanted.add(stretch);
        }
      }
    }
    if (!wanted.isEmpty() && link.isWritable()) {
      link.send(new Message.Relayed(wanted, store.epoch()));
    }
  }

  private void servePages(List<Message.Position> positions) {
    List<Stretch> stretches = new ArrayList<>();
    long bytes = 0;
    for (Message.Position position : positions) {
      Stream stream = store.catalog.findStream(position.stream());
      if (stream != null
          && mayServe(stream)
          && stream.next() > position.held()
          && bytes < MAX_PAGE_BYTES_PER_ANSWER) {
        Stretch stretch =
            onlyMirrors(stream.partition)
                ? stream.stretchForMirror(position.held(), MAX_PAGE_BYTES_PER_ANSWER)
                : stream.stretch(position.held(), stream.next(), MAX_PAGE_BYTES_PER_ANSWER);
        stretches.add(stretch);
        bytes += stretch.bytes();
      }
    }
    answer(new Message.Pages(stretches, 0, store.epoch()), bytes);
  }

  /**
   * A leaver that has not heard of its leave would keep a page, and so confirm it with one copy on
   * the stores that stay. A store that is behind the page's sender cannot tell who is leaving.
   */
  private boolean mayServe(Stream stream) {
    Placement own = store.catalog.placement();
    return stream.epoch <= store.epoch() && (own.stays(member) || placement == own.fingerprint());
  }

  private void serveBytes(Message.FetchBytes fetch) {
    long bytes = 0;
    long lastHistory = -1;
    for (Message.Range range : fetch.ranges()) {
      bytes += range.length();
      if (range.history() <= lastHistory || bytes > Message.MAX_FETCH_BYTES) {
        throw new MalformedException(
            "a fetch is out of order, or asks for over " + Message.MAX_FETCH_BYTES + " bytes");
      }
      lastHistory = range.history();
    }
    RunStorage run = store.catalog.run(fetch.run());
    Consumer<Page> reply =
        page -> {
          openFetches--;
          answer(new Message.Bytes(fetch.id(), page), page.length());
        };
    openFetches++;
    store.reader.submit(
        () -> run == null ? FollowedStore.NO_BYTES : read(run, fetch.ranges()),
        reply,
        failure -> reply.accept(FollowedStore.NO_BYTES));
  }

  private static Page read(RunStorage run, List<Message.Range> ranges) {
    PageBuilder page = new PageBuilder();
    page.room(ranges.stream().mapToInt(Message.Range::length).sum());
    for (Message.Range range : ranges) {
      try {
        run.read(
            new Read(
                range.history(),
                range.offset(),
                page.room(range.length()),
                page.position(),
                range.length()));
        page.add(range.history(), range.offset(), range.length(), 0);
      } catch (IOException notHere) {
        // The follower asks another store.
      }
    }
    return page.build();
  }

  private void answer(Message message, long bytes) {
    unreadBytes = link.isWritable() ? 0 : unreadBytes + bytes + 1_000;
    if (unreadBytes < MAX_UNREAD_BYTES) {
      link.send(message);
    } else {
      link.close();
    }
  }

  @Override
  public void closed() {
    store.followers.remove(this);
  }
}

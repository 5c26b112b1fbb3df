package io.cutwatch.store;

import io.cutwatch.store.partitions.Partition;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.DialledLink;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.PageCursor;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One link on which this store follows another. The peer's claims last only as long as the link,
 * since it may come back with another disk.
 */
final class FollowedStore extends DialledLink {
  private record Question(List<Message.Range> ranges, long askedAtMillis, Consumer<Page> answer) {}

  static final Page NO_BYTES = new PageBuilder().build();

  /** After this long without an answer, another peer may be asked for the same pages. */
  private static final long HEDGE_MILLIS = 40;

  /** For this long after pages last came unasked, the rest is taken to be on its way. */
  private static final long SHIPPER_GRACE_MILLIS = 150;

  private static final long FETCH_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_STREAMS_PER_FETCH = 10_000;

  /** The confirmed bytes that it says it has. */
  final Offers offers = new Offers();

  final RangeQueue ranges;

  private final Store store;
  private final Set<Stream> ahead = new LinkedHashSet<>();
  private final Map<Long, Question> questions = new LinkedHashMap<>();
  private List<Stream> asked = List.of();
  private long askedAtMillis;
  private long nextQuestion;
  private @Nullable String member;

  FollowedStore(Store store, Link.Dialer dialer, Address address) {
    super(dialer, address);
    this.store = store;
    ranges = new RangeQueue(store, this);
  }

  void follow(Message.Follow follow) {
    link.send(follow);
  }

  @Override
  public void received(Message message) {
    if (member == null) {
      welcome(message);
    } else if (message instanceof Message.Positions positions) {
      positions.positions().forEach(this::note);
      fetchPages();
      store.flush(); // What is confirmed makes room.
    } else if (message instanceof Message.Relayed relayed) {
      takeRelayed(relayed);
    } else if (message instanceof Message.Holdings holdings) {
      if (!store.catalog.isDeleted(holdings.run())) {
        Partition partition = store.catalog.partition(holdings.run(), holdings.group());
        offers.note(partition, holdings.holdings(), pagesToMirror(partition), store.clock.millis());
      }
    } else if (message instanceof Message.AllTold all) {
      offers.noteAllTold(all.placement(), store.clock.millis());
    } else if (message instanceof Message.Pages pages && !asked.isEmpty()) {
      accept(pages.stretches(), pages.epoch());
    } else if (message instanceof Message.Bytes bytes && questions.containsKey(bytes.id())) {
      answer(bytes);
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
  }

  private void note(Message.Position position) {
    StreamId id = position.stream();
    Stream stream = store.catalog.findStream(id);
    if (stream == null) {
      if (!store.hasHeardOf(id.run())
          || store.catalog.isDeleted(id.run())
          || !isWanted(store.catalog.partition(id.run(), id.group()))) {
        return;
      }
      if (position.held() <= position.confirmed()) {
        store.repairer.pagesWereMissed(); // Repair brings whatever is missing here.
        return;
      }
      stream = store.catalog.stream(id);
    }
    stream.claim(this, position.held());
    stream.confirm(position.confirmed());
    stream.recount();
    if (position.held() > stream.next()) {
      ahead.add(stream);
    }
  }

  /** The pages that the peer has told of, and that the mirror has yet to fetch. */
  private List<Offers.Awaited> pagesToMirror(Partition partition) {
    if (partition.belongsHere || partition.run.mirror == null) {
      return List.of();
    }
    return store.catalog.streams().stream()
        .filter(stream -> stream.partition == partition && stream.heldBy(this) > stream.next())
        .map(stream -> new Offers.Awaited(stream, stream.heldBy(this)))
        .toList();
  }

  private static boolean isWanted(Partition partition) {
    return !partition.run.deleted && (partition.belongsHere || partition.run.mirror != null);
  }

  /**
   * Asks for the pages that no shipper is bringing. It asks for unconfirmed ones too, which is how
   * a page that reached one store gets confirmed. What it passes over, the peer will tell of again.
   */
  void fetchPages() {
    if (ahead.isEmpty() || !asked.isEmpty() || !store.hasRoom()) {
      return;
    }
    long now = store.clock.millis();
    // Nothing is on its way while the store reads from no shipper, and these pages may end that.
    long shippedBefore = store.shippers.isReading() ? now - SHIPPER_GRACE_MILLIS : Long.MAX_VALUE;
    asked =
        ahead.stream()
            .filter(
                stream ->
                    now >= stream.fetchAgainAtMillis
                        && stream.arrivals.lastMillis() < shippedBefore)
            .filter(stream -> isWanted(stream.partition) && stream.heldBy(this) > stream.next())
            // One answer may not serve them all, so those that have waited longest come first.
            .sorted(Comparator.comparingLong(stream -> stream.fetchedAtMillis))
            .limit(MAX_STREAMS_PER_FETCH)
            .toList();
    ahead.clear();
    if (!asked.isEmpty()) {
      askedAtMillis = now;
      asked.forEach(stream -> stream.fetchAgainAtMillis = now + HEDGE_MILLIS);
      link.send(
          new Message.FetchPages(
              asked.stream()
                  .map(stream -> new Message.Position(stream.id, stream.next(), 0))
                  .toList()));
    }
  }

  /** Pages that would leave a hole are dropped, and fetched together with those before them. */
  private void takeRelayed(Message.Relayed relayed) {
    for (Stretch stretch : store.takesRelayedPages() ? relayed.stretches() : List.<Stretch>of()) {
      Stream stream = store.catalog.findStream(stretch.stream());
      if (stream != null && stretch.first() <= stream.next() && isWanted(stream.partition)) {
        store.accept(stream, stretch, relayed.epoch(), stream.partition.belongsHere);
        stream.arrivals.came(store.clock.millis());
      }
    }
    store.shippers.relayedPagesCame();
  }

  private void accept(List<Stretch> stretches, long epoch) {
    for (Stretch stretch : stretches) {
      Stream stream = store.catalog.findStream(stretch.stream());
      if (stream != null) {
        store.accept(stream, stretch, epoch, stream.partition.belongsHere);
        stream.fetchedAtMillis = store.clock.millis();
      }
    }
    // An empty answer is no reason to ask again at once.
    for (Stream stream : stretches.isEmpty() ? List.<Stream>of() : asked) {
      stream.fetchAgainAtMillis = 0;
      for (Stream.Claim claim : stream.claims) {
        if (claim.held > stream.next()) {
          claim.peer.ahead.add(stream);
        }
      }
    }
    asked = List.of();
    store.flush();
    store.repairer.peers().forEach(FollowedStore::fetchPages);
  }

  /**
   * Asks for confirmed bytes. The answer has those ranges that it got, and none if the link ends.
   */
  void fetchBytes(String run, List<Message.Range> ranges, Consumer<Page> answer) {
    questions.put(nextQuestion, new Question(ranges, store.clock.millis(), answer));
    link.send(new Message.FetchBytes(nextQuestion++, run, ranges));
  }

  int openQuestions() {
    return questions.size();
  }

  private void answer(Message.Bytes bytes) {
    Question question = Objects.requireNonNull(questions.get(bytes.id()));
    Set<Message.Range> ranges = new HashSet<>(question.ranges());
    for (PageCursor piece = new PageCursor(bytes.page()); piece.next(); ) {
      if (!ranges.remove(new Message.Range(piece.history(), piece.offset(), piece.length()))) {
        throw new MalformedException("a peer sent bytes that were not asked for");
      }
    }
    questions.remove(bytes.id());
    question.answer().accept(bytes.page());
  }

  void closeIfStuck() {
    long since = store.clock.millis() - FETCH_TIMEOUT_MILLIS;
    if ((!asked.isEmpty() && askedAtMillis < since)
        || questions.values().stream().anyMatch(question -> question.askedAtMillis() < since)) {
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
    store.catalog.streams().forEach(stream -> stream.claims.removeIf(claim -> claim.peer == this));
    ahead.clear();
    offers.clear();
    List<Question> open = List.copyOf(questions.values());
    questions.clear();
    open.forEach(question -> question.answer().accept(NO_BYTES));
  }
}

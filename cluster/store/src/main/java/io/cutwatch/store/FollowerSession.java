package io.cutwatch.store;

import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A store's end of the link on which another store hears what it holds, and fetches from it. */
final class FollowerSession implements Link.Handler {
  private record Read(Copy copy, Message.Piece piece) {}

  private static final int MAX_HISTORIES_PER_DECLARE = 10_000;

  /** A follower that keeps asking but does not read would fill this store's memory. */
  private static final int MAX_UNREAD_ANSWERS = 8;

  private final Store store;
  private final Link link;
  private final Announcer announcer;
  private final Set<Copy> declared = new HashSet<>();
  private String member = "";
  private Set<String> mirroredRuns = Set.of();
  private Set<Integer> surplusGroups = Set.of();
  private long placement;
  private int copiesConsidered;
  private int unreadAnswers;
  private boolean fetching;

  FollowerSession(Store store, Link link) {
    this.store = store;
    this.link = link;
    this.announcer = new Announcer(link);
  }

  @Override
  public void received(Message message) {
    if (message instanceof Message.Follow follow) {
      member = follow.member();
      mirroredRuns = new HashSet<>(follow.mirroredRuns());
      surplusGroups = new HashSet<>(follow.surplusGroups());
      placement = follow.placement();
      store.pacer.reconsider();
      reconsider();
      announce();
    } else if (message instanceof Message.Fetch fetch && !fetching) {
      serve(fetch.ranges());
    } else {
      throw new MalformedException("a follower may not send " + message.getClass().getSimpleName());
    }
  }

  /** Call when the members have changed, or copies have left the catalog. */
  void reconsider() {
    copiesConsidered = 0;
    announcer.closeLinkIfMostlyDeleted();
  }

  String member() {
    return member;
  }

  long placement() {
    return placement;
  }

  boolean mirrors(StoredRun run) {
    return mirroredRuns.contains(run.name);
  }

  void setPaces() {
    announcer.setPaces(copy -> store.pacer.paceOf(copy, this));
  }

  void markStale(boolean rareToo) {
    announcer.markStale(rareToo);
  }

  void announce() {
    List<Copy> copies = store.catalog.copies();
    while (copiesConsidered < copies.size() && link.isWritable()) {
      String run = copies.get(copiesConsidered).run.name;
      List<Long> histories = new ArrayList<>();
      while (copiesConsidered < copies.size()
          && copies.get(copiesConsidered).run.name.equals(run)
          && histories.size() < MAX_HISTORIES_PER_DECLARE) {
        Copy copy = copies.get(copiesConsidered++);
        if (isConcerned(copy) && declared.add(copy)) {
          if (announcer.isFull()) {
            // A new link starts without the slots of deleted runs.
            link.close();
            return;
          }
          announcer.add(copy, store.pacer.paceOf(copy, this));
          histories.add(copy.history);
        }
      }
      if (!histories.isEmpty()) {
        link.send(new Message.Declare(run, histories));
      }
    }
    announcer.flush();
  }

  boolean isConcerned(Copy copy) {
    return mirrors(copy.run)
        || surplusGroups.contains(Placement.groupOf(copy.history))
        || store.catalog.placement().belongsOn(member, copy.history);
  }

  private void serve(List<Message.Range> ranges) {
    if (ranges.stream().mapToLong(Message.Range::length).sum() > Message.MAX_FETCH_BYTES) {
      throw new MalformedException("a fetch asks for over " + Message.MAX_FETCH_BYTES + " bytes");
    }
    List<Read> reads = new ArrayList<>(ranges.size());
    for (Message.Range range : ranges) {
      Copy copy = announcer.copyAt(range.slot());
      long length = Math.min(range.length(), copy.held() - range.offset());
      if (length > 0 && !copy.run.deleted) {
        byte[] bytes = new byte[(int) length];
        reads.add(new Read(copy, new Message.Piece(range.slot(), range.offset(), bytes, 0)));
      }
    }
    fetching = true;
    store.reader.submit(() -> read(reads), this::answer, failure -> answer(List.of()));
  }

  private List<Message.Piece> read(List<Read> reads) {
    List<Message.Piece> pieces = new ArrayList<>(reads.size());
    for (Read read : reads) {
      Message.Piece piece = read.piece();
      try {
        read.copy().contents.read(piece.offset(), piece.bytes(), piece.bytes().length);
        pieces.add(piece);
      } catch (IOException e) {
        store.suspect(read.copy(), piece.offset());
      }
    }
    return pieces;
  }

  private void answer(List<Message.Piece> pieces) {
    fetching = false;
    unreadAnswers = link.isWritable() ? 0 : unreadAnswers + 1;
    if (unreadAnswers < MAX_UNREAD_ANSWERS) {
      link.send(new Message.Fetched(pieces));
    } else {
      link.close();
    }
  }

  @Override
  public void closed() {
    announcer.close();
    store.followers.remove(this);
    store.pacer.reconsider();
  }
}

package io.cutwatch.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a run's checking is divided. A share is split in two steps. First its <em>heirs</em> are
 * added, while it goes on whole as their <em>donor</em>. When that <em>move</em> ends, it narrows
 * to what they have left. So the shares that are no heirs always have each bucket exactly once.
 *
 * @param entries oldest first
 */
public record Spread(List<Entry> entries) {
  public static final int MAX = 1024;

  /**
   * One share.
   *
   * @param origin what it was when it began, which names its job for good
   * @param donor the share that still checks its buckets too, until the move ends
   * @param racers the nodes that were chosen for it at a split; none if a hash chooses
   */
  public record Entry(Share origin, Share share, @Nullable Share donor, List<String> racers) {}

  public static Spread even(int shares) {
    return new Spread(
        Share.WHOLE.split(shares).stream().map(s -> new Entry(s, s, null, List.of())).toList());
  }

  public int size() {
    return entries.size();
  }

  /** The shares whose answers together are the run's: all but the heirs. */
  public List<Share> cover() {
    return entries.stream().filter(entry -> entry.donor == null).map(Entry::share).toList();
  }

  public Optional<Entry> find(Share origin) {
    return entries.stream().filter(entry -> entry.origin.equals(origin)).findFirst();
  }

  public Optional<Entry> donorOf(Entry heir) {
    return entries.stream().filter(entry -> entry.share.equals(heir.donor)).findFirst();
  }

  public List<Entry> heirsOf(Share donor) {
    return entries.stream().filter(entry -> donor.equals(entry.donor)).toList();
  }

  /** Whether it is one of the shares, and in no move. */
  public boolean maySplit(Share share) {
    return cover().contains(share) && heirsOf(share).isEmpty();
  }

  /** Begins a move, if the share may be split. The first of the racers are the donor's. */
  public Spread split(Share donor, List<List<String>> racers) {
    if (!maySplit(donor)) {
      return this;
    }
    List<Share> parts = donor.split(racers.size());
    Stream<Entry> kept =
        entries.stream()
            .map(e -> e.share.equals(donor) ? new Entry(e.origin, donor, null, racers.get(0)) : e);
    Stream<Entry> heirs =
        IntStream.range(1, parts.size())
            .mapToObj(n -> new Entry(parts.get(n), parts.get(n), donor, racers.get(n)));
    return new Spread(Stream.concat(kept, heirs).toList());
  }

  /** Ends the donor's move, if it is in one. */
  public Spread narrow(Share donor) {
    Share left = donor.split(1 + heirsOf(donor).size()).get(0);
    List<Entry> after = new ArrayList<>();
    for (Entry entry : entries) {
      Share share = entry.share.equals(donor) ? left : entry.share;
      Share from = donor.equals(entry.donor) ? null : entry.donor;
      after.add(new Entry(entry.origin, share, from, entry.racers));
    }
    return new Spread(List.copyOf(after));
  }

  /** With the donor's move called off, if it is in one. */
  public Spread withoutHeirsOf(Share donor) {
    return new Spread(entries.stream().filter(entry -> !donor.equals(entry.donor)).toList());
  }

  /** With every move called off. */
  public Spread withoutHeirs() {
    return new Spread(entries.stream().filter(entry -> entry.donor == null).toList());
  }
}

package io.cutwatch.checker.base;

import static io.cutwatch.history.HistoryDecoder.HEARD;
import static io.cutwatch.history.HistoryFormat.DAMAGE;
import static io.cutwatch.history.HistoryFormat.FLAG;
import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.ID_BYTES;
import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.MARK;
import static io.cutwatch.history.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.history.HistoryFormat.NOTE;
import static io.cutwatch.history.HistoryFormat.OPEN;
import static io.cutwatch.history.HistoryFormat.PEER;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISED_TWICE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.RESUME;
import static io.cutwatch.history.HistoryFormat.SIGNAL;
import static io.cutwatch.history.HistoryFormat.SKIP;
import static io.cutwatch.history.HistoryFormat.TAINT;
import static io.cutwatch.history.HistoryFormat.UNSTAMPED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.KeySpelling;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.history.PeerNumbers;
import io.cutwatch.history.Provenance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Boils the start of a history down to the records that still matter, in the same format. A reader
 * ends it with the same tables, flags and numbers, and can go on with the rest of the history.
 *
 * <p>It keeps each flag's last rise and, where a watch may ask since when the flag has been down,
 * its last fall; under ONCE, its first rise and fall; the {@link KeptValues} of gauges; the last
 * word of each process that has ended; the receives that brought news of {@link LossesHeard}; and
 * the rare records of deaths, restarts and gaps, a doubt or two, and the last SIGNAL. A SKIP with
 * no GAP before it leads from each to the next.
 *
 * <p>Once tainted, it keeps the last word of every peer. That may show that an end follows a doubt,
 * and a checker that ran through the cut remembers who heard it.
 */
final class Prelude {
  /**
   * What the watches need of a prelude.
   *
   * @param negated the keyed flags whose falls are kept
   * @param once the flags whose first rises are kept
   * @param tests the derived flags whose last changes must stay where they were
   * @param silent the histories whose last word is kept, since no later one will stand for it
   */
  record Wanted(
      Set<FlagKind> watched,
      Set<FlagKind> negated,
      Set<FlagKind> once,
      Set<FlagKind> tests,
      Set<Long> silent,
      Forgotten forgotten) {}

  /** The last changes of one flag's keys. A key is a Long if it is a number, and else its text. */
  private static final class Changes {
    final boolean watched;
    final boolean keepsFalls;
    final Map<Object, Kept> rises = new HashMap<>();
    final Map<Object, Kept> falls = new HashMap<>();

    /** Of the keys that have not risen since a restart. An outage may go back to one of these. */
    final Map<Object, List<Kept>> inFormerLives = new HashMap<>();

    /** By key and number: the starts of the open holds but 0, and the end of that one. */
    final Map<Object, Map<Long, Kept>> holds = new HashMap<>();

    final @Nullable FirstIntervals firsts;

    Changes(boolean watched, boolean keepsFalls, boolean keepsFirsts) {
      firsts = keepsFirsts ? new FirstIntervals() : null;
      this.watched = watched;
      this.keepsFalls = keepsFalls;
    }

    void clear(boolean byRestart) {
      if (byRestart && keepsFalls) {
        rises.forEach((key, rise) -> inFormerLives.put(key, new ArrayList<>(List.of(rise))));
        falls.forEach((key, fall) -> requireNonNull(inFormerLives.get(key)).add(fall));
      }
      rises.clear();
      falls.clear();
      holds.clear();
      if (firsts != null) {
        firsts.endAll();
      }
    }

    void addTo(List<Kept> all) {
      all.addAll(firsts == null ? List.of() : firsts.records());
      all.addAll(rises.values());
      all.addAll(falls.values());
      holds.values().forEach(own -> all.addAll(own.values()));
      inFormerLives.values().forEach(all::addAll);
    }
  }

  /** A record, with the reader's numbers after it. {@code number} is a key, or a time heard. */
  record Kept(
      long offset,
      int type,
      long argument,
      long number,
      String key,
      @Nullable String note,
      long time,
      long position,
      long wall,
      @Nullable Long value) {

    /** For two changes of one gauge. */
    boolean saysTheSameAs(Kept other) {
      return type == other.type && Objects.equals(value, other.value);
    }

    /** In place of a gauge's change: its values are left out from here on. */
    Kept asOmission() {
      return new Kept(
          offset,
          type >= RAISE_KEY ? RAISE_KEY : RAISE,
          argument,
          number,
          key,
          null,
          time,
          position,
          wall,
          null);
    }
  }

  private final Replay replay;
  private final Wanted wanted;
  private final long[] receives;
  private final BitSet silentPeers = new BitSet();
  private final BitSet forgottenPeers = new BitSet();

  /** By the sender's id. */
  private final Map<Long, Kept> lastWords = new HashMap<>();

  private final ByKind<Changes> changes;
  private final KeptValues values;
  private final ByKind<Boolean> isGauge =
      new ByKind<>(flag -> HistoryFormat.isGaugeFlag(flag.name()));
  private final List<Kept> rare = new ArrayList<>();
  private final Packing out = new Packing();
  private final KeySpelling keySpelling = new KeySpelling();
  private final Packing openFields = new Packing();
  private long openBits;
  private @Nullable String note;
  private String process = "";
  private boolean inHole;
  private boolean tainted;
  private @Nullable Kept lastDoubt;
  private @Nullable Kept lastSignal;
  private long endMark = MARK_ALIVE;
  private long unstamped;
  private final Map<Long, Long> raisedTwiceByFlag = new TreeMap<>();
  private long lastEvent;
  private long wallBefore;

  // What a reader of the bytes written so far would have.
  private long time;
  private long wall;

  Prelude(Replay replay, Wanted wanted, long[] receives) {
    this.receives = receives;
    this.replay = replay;
    this.wanted = wanted;
    values = new KeptValues(wanted);
    changes =
        new ByKind<>(
            flag ->
                new Changes(
                    wanted.watched().contains(flag),
                    !flag.keyed() || wanted.negated().contains(flag),
                    wanted.once().contains(flag)));
  }

  /** Takes the record that the replay has just read. */
  void take(int type) {
    HistoryDecoder record = replay.record;
    switch (type) {
      case HEARD -> receive(replay.sender());
      case PEER -> peer(record);
      case OPEN -> open(record);
      case NOTE -> note = record.text();
      case RAISE, LOWER, RAISE_KEY, LOWER_KEY -> change(type);
      case DAMAGE -> doubt();
      case SIGNAL -> lastSignal = keep(type);
      case GAP, RESUME, RESTART -> split(type);
      case SKIP -> {
        if (inHole) {
          rare.add(keep(type));
        }
        inHole = false;
      }
      case TAINT -> {
        if (!tainted) {
          rare.add(keep(type));
        }
        tainted = true;
      }
      case MARK -> endMark = record.argument() == MARK_ALIVE ? endMark : record.argument();
      case UNSTAMPED -> unstamped += record.argument();
      case RAISED_TWICE -> raisedTwiceByFlag.merge(record.argument(), record.count(), Long::sum);
      default -> {
        // The replay has the flags' names.
      }
    }
    wallBefore = record.wall();
  }

  /** Has the replay pass over the receives that come next, as far as it has no use for them. */
  void skipReceives() {
    if (receives.length == 0 && !tainted) {
      replay.skipReceives(silentPeers);
    }
  }

  private void receive(int sender) {
    if (sender == PeerNumbers.FORGOTTEN || forgottenPeers.get(sender)) {
      return;
    }
    if (Arrays.binarySearch(receives, replay.offset()) >= 0) {
      rare.add(keep(HEARD));
    } else if (tainted || silentPeers.get(sender)) {
      lastWords.merge(
          replay.peers.getLong(sender), keep(HEARD), (a, b) -> a.number() >= b.number() ? a : b);
    }
  }

  private void peer(HistoryDecoder record) {
    if (record.argument() == 0) {
      int place = replay.peers.size() - 1;
      forgottenPeers.set(place, wanted.forgotten().has(record.id()));
      silentPeers.set(place, !forgottenPeers.get(place) && wanted.silent().contains(record.id()));
    }
  }

  private void open(HistoryDecoder record) {
    process = record.text();
    wall = record.wall();
    keySpelling.takeOpen(record);
    openBits = record.argument();
    openFields.number(record.version()).fixed(record.id(), ID_BYTES);
    openFields.text(process).text(record.host()).signed(wall);
    if ((record.argument() & HistoryFormat.OPEN_PROVENANCE) != 0) {
      Provenance provenance = record.provenance();
      openFields
          .signed(provenance.machine())
          .signed(provenance.spool())
          .signed(provenance.bootMicros());
    }
  }

  private void change(int type) {
    Changes flag = changes.of(replay);
    Object key = replay.keyNumber() == HistoryDecoder.TEXT_KEY ? replay.key() : replay.keyNumber();
    if (type == RAISE_KEY && replay.keyNumber() == HistoryDecoder.TEXT_KEY) {
      keySpelling.takeKey(replay.record);
    }
    if (!flag.holds.isEmpty() && !replay.raises()) {
      flag.holds.remove(key);
    }
    lastEvent = flag.watched ? replay.record.time() : lastEvent;
    if (flag.firsts != null && flag.firsts.wants(key, replay)) {
      String shared = note;
      flag.firsts.add(keep(type));
      note = shared;
    }
    if (isGauge.of(replay)) {
      values.take(replay, keep(type));
    } else if (replay.record.hasValue()) {
      Map<Long, Kept> own = flag.holds.computeIfAbsent(key, absent -> new HashMap<>());
      if (replay.record.value() < 0) {
        own.remove(-replay.record.value());
      } else {
        own.put(replay.record.value(), keep(type));
      }
    } else if (replay.raises()) {
      flag.inFormerLives.remove(key);
      if (flag.keepsFalls && flag.falls.remove(key) != null) {
        flag.rises.put(key, keep(type));
      } else {
        flag.rises.putIfAbsent(key, keep(type));
      }
    } else if (!flag.keepsFalls) {
      flag.rises.remove(key);
    } else if (flag.rises.containsKey(key)) {
      flag.falls.putIfAbsent(key, keep(type));
    }
    note = null;
  }

  /** The first may begin the history's taint, and the last stands for all before it. */
  private void doubt() {
    Kept doubt = keep(DAMAGE);
    if (tainted) {
      lastDoubt = doubt;
    } else {
      rare.add(doubt);
    }
    tainted = true;
  }

  private void split(int type) {
    if (type == RESTART) {
      HistoryDecoder restart = replay.record;
      long timeBefore = restart.time() - 1;
      long positionBefore = restart.position() - 1;
      long offset = replay.offset() - 1;
      rare.add(
          new Kept(
              offset, MARK, endMark, 0, "", null, timeBefore, positionBefore, wallBefore, null));
    }
    rare.add(keep(type));
    endMark = MARK_ALIVE;
    inHole = type == GAP;
    if (type != RESUME) {
      changes.all().forEach(flag -> flag.clear(type == RESTART));
      values.clear();
    }
  }

  private Kept keep(int type) {
    HistoryDecoder record = replay.record;
    String own = null;
    if (isEvent(type)) {
      lastEvent = replay.isChange() || type == DAMAGE ? lastEvent : record.time();
      own = note;
      note = null;
    }
    return new Kept(
        replay.offset(),
        type,
        record.argument(),
        type == HEARD ? record.sentAt() : record.keyNumber(),
        record.text(),
        own,
        type == HEARD ? record.heardAt() - 1 : record.time(),
        record.position(),
        record.wall(),
        replay.raises() && record.hasValue() ? record.value() : null);
  }

  private static boolean isEvent(int type) {
    return type != SKIP && type != TAINT && type != HEARD && type != MARK && type != SIGNAL;
  }

  String process() {
    return process;
  }

  long lastEvent() {
    return lastEvent;
  }

  /** Call once, after the last record. */
  byte[] finish() {
    head(OPEN, openBits | (keySpelling.hasOldKey() ? HistoryFormat.OPEN_OLD_SPELLING : 0));
    out.writeBytes(openFields.toByteArray());
    writePeers();
    for (int flag = 0; flag < replay.flags.size(); flag++) {
      head(FLAG, replay.shapes.getLong(flag)).text(replay.flags.get(flag));
    }
    List<Kept> all = new ArrayList<>(rare);
    changes.all().forEach(flag -> flag.addTo(all));
    all.addAll(values.all());
    all.addAll(lastWords.values());
    if (lastDoubt != null) {
      all.add(lastDoubt);
    }
    if (lastSignal != null) {
      all.add(lastSignal);
    }
    all.sort(Comparator.comparingLong(Kept::offset));
    for (int i = 0; i < all.size(); i++) {
      // A key's first change may be its last too.
      if (i == 0 || !all.get(i).equals(all.get(i - 1))) {
        write(all.get(i));
      }
    }
    raisedTwiceByFlag.forEach(
        (flag, count) ->
            out.number(HistoryFormat.extendedHead(RAISED_TWICE)).number(flag).number(count));
    if (unstamped > 0) {
      head(UNSTAMPED, unstamped);
    }
    HistoryDecoder last = replay.record;
    head(MARK, MARK_ALIVE).number(last.wall() - wall);
    skipTo(0, last.time(), last.position());
    if (endMark != MARK_ALIVE) {
      head(MARK, endMark).number(0);
    }
    return out.toByteArray();
  }

  private void writePeers() {
    BitSet skipped = wanted.forgotten().isEmpty() ? new BitSet() : supersededPeers();
    skipped.or(forgottenPeers);
    int next = 0;
    for (int place = skipped.nextClearBit(0);
        place < replay.peers.size();
        place = skipped.nextClearBit(place + 1)) {
      skipPeers(replay.peerNumbers.getInt(place) - next);
      head(PEER, 0).fixed(replay.peers.getLong(place), ID_BYTES);
      next = replay.peerNumbers.getInt(place) + 1;
    }
    skipPeers(replay.peerCount() - next);
  }

  /**
   * A probe that has met very many peers numbers them afresh, and never uses the old numbers again.
   */
  private BitSet supersededPeers() {
    Set<Long> used =
        Stream.concat(rare.stream(), lastWords.values().stream())
            .filter(kept -> kept.type() == HEARD)
            .map(Kept::argument)
            .collect(Collectors.toSet());
    var superseded = new BitSet();
    var later = new LongHashSet();
    for (int place = replay.peers.size() - 1; place >= 0; place--) {
      superseded.set(
          place,
          !later.add(replay.peers.getLong(place))
              && !used.contains((long) replay.peerNumbers.getInt(place)));
    }
    return superseded;
  }

  private void skipPeers(int count) {
    if (count > 0) {
      head(PEER, count).fixed(0, ID_BYTES);
    }
  }

  private void write(Kept kept) {
    int events = isEvent(kept.type()) ? 1 : 0;
    if (kept.type() == SKIP || kept.time() - events > time) {
      // The argument of a gap's SKIP says from when the gap may hide a doubt.
      long argument = kept.type() == SKIP ? kept.argument() : 0;
      skipTo(argument, kept.time() - events, kept.position() - events);
    }
    if (kept.type() == HEARD) {
      out.number(2 * kept.argument()).signed(kept.number() - kept.time());
      time = kept.time() + (replay.record.direct() ? 1 : 0);
      return;
    }
    if (kept.note() != null) {
      head(NOTE, 0).text(kept.note());
    }
    if (kept.value() != null) {
      out.number(HistoryFormat.extendedHead(HistoryFormat.VALUE)).signed(kept.value());
    }
    if (kept.type() == SIGNAL) {
      out.number(HistoryFormat.extendedHead(SIGNAL)).number(kept.argument()).number(0);
    } else if (kept.type() != SKIP) {
      head(kept.type(), kept.argument());
    }
    if (events > 0 || kept.type() == MARK) {
      out.number(kept.wall() - wall);
      wall = kept.wall();
    }
    if (kept.type() == RAISE_KEY || kept.type() == LOWER_KEY) {
      writeKey(kept);
    }
    time = kept.time();
  }

  private void writeKey(Kept kept) {
    if (kept.number() == HistoryDecoder.TEXT_KEY) {
      byte[] text = kept.key().getBytes(UTF_8);
      out.number(2L * text.length + 1).writeBytes(text);
    } else {
      out.number(2 * kept.number());
    }
  }

  private void skipTo(long argument, long toTime, long toPosition) {
    head(SKIP, argument).number(toTime).number(toPosition);
  }

  private Packing head(int type, long argument) {
    return out.number(argument * 32 + type * 2L + 1);
  }
}

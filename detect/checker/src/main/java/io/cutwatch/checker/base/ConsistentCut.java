package io.cutwatch.checker.base;

import static io.cutwatch.history.HistoryDecoder.HEARD;
import static io.cutwatch.history.HistoryDecoder.INCOMPLETE;
import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.GAP_AT_END;
import static io.cutwatch.history.HistoryFormat.NOTE;
import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static io.cutwatch.history.HistoryFormat.OPEN;
import static io.cutwatch.history.HistoryFormat.PEER;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.PeerNumbers;
import io.cutwatch.model.HistoryIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the largest cut within some limits that has the sending of each message it receives. No
 * chain of messages leads into such a cut, so what is left alone says whether a later end precedes
 * a start.
 */
final class ConsistentCut implements Cut {
  private static final int ALL_BUFFERS_BYTES = 32 << 20;
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  private final Map<Long, Edge> edges = new LinkedHashMap<>();

  /** With those that only a stamp names. */
  private final Long2ObjectHashMap<Edge> named = new Long2ObjectHashMap<>();

  private final HistorySource source;
  private final Set<Long> lost;
  private final Forgotten forgotten;

  /** Stands for every forgotten sender. All of its history is in the cut. */
  private final Edge forgottenSender;

  private final Set<Long> silent = new HashSet<>();

  /**
   * The replay of an edge that has not begun or has stopped, as those of ended processes soon do.
   */
  private final Replay closed = Replay.of(new byte[0]);

  /** The parent's cut has lost nothing, so a prelude's receive need not wait for its sender. */
  private final boolean preludesAreWhole;

  private List<Needs.Hold> holds = List.of();
  private long hiddenThrough;

  /** Until then no history has suspects, and a receive need not look at its sender's. */
  private boolean hasMetALoss;

  /**
   * Reads the histories in step, up to the cut.
   *
   * @param lengths of the histories as {@code source} has them, preludes included
   * @param spare for a history, the latest time that may be in the cut
   * @param lost the histories of which no more will come
   * @param ended those whose process has ended, in the cut or after it
   */
  ConsistentCut(
      Base parent,
      HistorySource source,
      Map<Long, Long> lengths,
      LongUnaryOperator spare,
      Set<Long> lost,
      Set<Long> ended) {
    silent.addAll(ended);
    this.source = source;
    this.lost = lost;
    forgotten = parent.forgotten();
    forgottenSender = new Edge(0, 0, 0, 0, 0);
    forgottenSender.time = Long.MAX_VALUE;
    preludesAreWhole = parent.hiddenThrough() == 0 && parent.untraced().isEmpty();
    int share = Math.min(MAX_BUFFER_BYTES, ALL_BUFFERS_BYTES / Math.max(1, lengths.size()));
    int bufferBytes = Math.max(2 * HistoryDecoder.MAX_RECORD_BYTES, share);
    lengths.forEach(
        (history, length) -> {
          long limit = Math.max(spare.applyAsLong(history), parent.cutoff(history).time());
          var edge = new Edge(history, length, bufferBytes, limit, parent.length(history, 0));
          if (preludesAreWhole && length > 0 && length == edge.preludeBytes) {
            edge.stopAt(parent.cutoff(history));
          }
          edges.put(history, edge);
        });
    named.putAll(edges);
    complete();
  }

  private void complete() {
    List<Edge> moving = new ArrayList<>(edges.values());
    moving.removeIf(edge -> edge.stopped);
    for (boolean moved = true; moved; moving.removeIf(edge -> edge.stopped)) {
      moved = false;
      for (Edge edge : moving) {
        moved |= edge.advance();
      }
    }
    holds = findHolds();
    edges.forEach(
        (history, edge) -> {
          if (edge.isLost) {
            silent.add(history);
          }
        });
  }

  @Override
  public long bytes(long history) {
    return edgeOf(history).bytes;
  }

  @Override
  public boolean advances() {
    return edges.values().stream().anyMatch(edge -> edge.bytes > edge.preludeBytes);
  }

  @Override
  public Set<Long> silent() {
    return silent;
  }

  @Override
  public long[] newsOfSuspects(long history) {
    return edgeOf(history).suspects.receives();
  }

  @Override
  public boolean leaveOutNewsOf(long history) {
    return edgeOf(history).suspects.leaveOut();
  }

  @Override
  public Map<Long, Long> untraced() {
    Map<Long, Long> untraced = new TreeMap<>();
    named.forEach((history, edge) -> untraced.put(history, edge.suspects.untracedThrough()));
    untraced.values().removeIf(time -> time == 0);
    return untraced;
  }

  @Override
  public long hiddenThrough() {
    return hiddenThrough;
  }

  @Override
  public List<Needs.Hold> holds() {
    return holds;
  }

  private List<Needs.Hold> findHolds() {
    Map<String, Long> since = new LinkedHashMap<>();
    for (Edge edge : edges.values()) {
      if (!edge.stopped && edge.sender().exhausted) {
        since.merge(edge.sender().describe(), edge.replay.record.wall(), Math::min);
      }
    }
    return since.entrySet().stream()
        .map(late -> new Needs.Hold("more history is due from " + late.getKey(), late.getValue()))
        .filter(hold -> hold.sinceMicros() != NO_WALL)
        .toList();
  }

  private Edge edgeOf(long history) {
    return named.computeIfAbsent(history, id -> new Edge(id, 0, 0, 0, 0));
  }

  /** The cut's place in one history, and the record after it. */
  private final class Edge {
    final Supplier<Replay> opener;
    Replay replay = closed;
    List<Edge> peers = new ArrayList<>();
    final LossesHeard suspects = new LossesHeard();

    /** By a hole's last time, the first at which it may hide a doubt. */
    final NavigableMap<Long, Long> suspectHoles = new TreeMap<>();

    final long limit;
    final long preludeBytes;
    final long history;
    @Nullable String name;
    long bytes;
    long time;
    boolean isLost;

    /** All of its bytes are in the cut. */
    boolean exhausted;

    boolean stopped;

    /** The type of a record that has been read and waits, or else INCOMPLETE. */
    int waiting = INCOMPLETE;

    boolean inHole;
    long holeStart;

    /** False for a hole that stands for no receive. */
    boolean holeHides;

    Edge(long history, long length, int bufferBytes, long limit, long preludeBytes) {
      this.limit = limit;
      this.preludeBytes = preludeBytes;
      opener =
          () -> new Replay(source, history, length, new byte[(int) Math.min(length, bufferBytes)]);
      this.history = history;
      isLost = lost.contains(history);
      exhausted = length == 0;
    }

    /** For a history that is all prelude, which need not be read. */
    void stopAt(Cutoff end) {
      name = end.process();
      bytes = preludeBytes;
      time = end.time();
      exhausted = true;
      stopped = true;
    }

    String describe() {
      return name == null ? "history " + HistoryIds.format(history) : name;
    }

    Edge sender() {
      int place = replay.sender();
      return place == PeerNumbers.FORGOTTEN ? forgottenSender : peers.get(place);
    }

    /** Returns whether anything changed that another edge may be waiting for. */
    boolean advance() {
      long before = bytes;
      replay = replay == closed ? opener.get() : replay;
      while (!stopped) {
        int type = waiting == INCOMPLETE ? read() : waiting;
        stopped = exhausted || replay.record.time() > limit;
        waiting = !stopped && type == HEARD && !isSettled() && !isSent() ? HEARD : INCOMPLETE;
        if (stopped || waiting == HEARD) {
          break;
        }
        take(type);
      }
      if (stopped) {
        replay = closed;
        peers = List.of();
      }
      return stopped || bytes > before;
    }

    private boolean isSettled() {
      return preludesAreWhole && replay.offset() <= preludeBytes;
    }

    private int read() {
      try {
        int type = replay.next();
        exhausted = type == INCOMPLETE;

        return type;
      } catch (CorruptHistoryException unreadable) {
        exhausted = true;
        isLost = true;
        return INCOMPLETE;
      }
    }

    private boolean isSent() {
      Edge sender = sender();
      long sentAt = replay.record.sentAt();
      if (sentAt <= sender.time) {
        return true;
      }
      if (replay.offset() <= preludeBytes) {
        // A cut never goes back, even for a sender that was lost and has since turned up.
        return sender.bytes >= sender.preludeBytes;
      }
      if (sender.isLost && sender.exhausted) {
        // Should those bytes turn up after all, this receive will not be there to order them.
        hiddenThrough = Math.max(hiddenThrough, sentAt + 1);
        return true;
      }
      return false;
    }

    private void hear(Edge sender, HistoryDecoder record) {
      long sentAt = record.sentAt();
      hasMetALoss |= sentAt > sender.time;
      if (!hasMetALoss) {
        return;
      }
      if (record.direct()) {
        suspects.heardDirect(sender.suspects, sentAt, record.heardAt(), replay.offset());
      } else {
        suspects.heardEntry(sender.suspects, sentAt, record.heardAt(), replay.offset());
      }
      if (sentAt > sender.time || sender.droppedDoubtBy(sentAt)) {
        suspects.heardLost(sender.suspects, sentAt, record.heardAt(), replay.offset());
      }
    }

    /** Whether this time is in a hole, at or after a record that may have been a doubt. */
    private boolean droppedDoubtBy(long at) {
      Map.Entry<Long, Long> hole = suspectHoles.ceilingEntry(at);
      return hole != null && hole.getValue() <= at;
    }

    private void endHole(HistoryDecoder skip) {
      if (!holeHides) {
        return;
      }
      hasMetALoss = true;
      // Dropped receives of direct stamps may lead to the doubts of others.
      long suspectFrom = Math.max(holeStart + 1, skip.direct() ? 0 : skip.argument());
      suspectHoles.put(skip.time(), suspectFrom);
      if (skip.direct() || skip.argument() <= skip.time()) {
        suspects.addOwn(skip.time());
      }
      // A vector stamp brings its whole clock, so a hole elsewhere hides none of its causes.
      hiddenThrough = Math.max(hiddenThrough, skip.direct() ? skip.time() : 1);
    }

    private void take(int type) {
      if (type == HEARD && !isSettled()) {
        hear(sender(), replay.record);
      } else if (type == OPEN) {
        name = replay.record.text();
      } else if (type == PEER && replay.record.argument() == 0) {
        peers.add(forgotten.has(replay.record.id()) ? forgottenSender : edgeOf(replay.record.id()));
      } else if (type == GAP) {
        inHole = true;
        holeStart = replay.record.time();
        holeHides = replay.record.argument() != GAP_AT_END;
      } else if (type == SKIP && inHole) {
        inHole = false;
        endHole(replay.record);
      }
      // A note stays with its event, and a gap with its end.
      if (type != NOTE && !inHole) {
        moveOn();
      }
    }

    private void moveOn() {
      bytes = replay.offset();
      time = replay.record.time();
    }
  }
}

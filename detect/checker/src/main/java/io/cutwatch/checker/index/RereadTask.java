package io.cutwatch.checker.index;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes some histories' part of one pass of a {@link Rereading}. */
final class RereadTask implements Runnable {
  private static final int LEAST_BUFFER_BYTES = 1024;
  private static final int MOST_BUFFER_BYTES = 64 << 10;
  private static final byte[] NO_BYTES = {};

  /** How far one history has been read again. */
  static final class Place {
    final Timeline timeline;
    boolean readLately;
    boolean usedLately;

    /** Null until it has begun. */
    private @Nullable RecordState state;

    private long offset;

    /** The source has been told of the next fetch. */
    private boolean announced;

    /** Has the history's bytes from the offset on, between these indexes. */
    private byte[] bytes = NO_BYTES;

    private int from;
    private int to;

    Place(Timeline timeline) {
      this.timeline = timeline;
    }

    boolean hasReached(long until) {
      return (state == null ? 0 : state.known()) >= Math.min(until, timeline.known());
    }
  }

  /**
   * What all tasks are to do in one pass.
   *
   * @param mostBytes how much one task may read
   * @param bufferBytes how much each history may keep of what it has fetched
   */
  record Work(List<Place> due, long untilTime, long mostBytes, long bufferBytes, int tasks) {}

  private final RunIndex run;
  private final PageLog log;
  private final int number;
  private final PageEncoder encoder;
  private Work work = new Work(List.of(), 0, 0, 0, 1);

  long bytesRead;
  final Transposer transposer;

  RereadTask(RunIndex run, PageLog log, int number) {
    this.run = run;
    this.log = log;
    transposer = new Transposer(log);
    encoder = new PageEncoder(null, transposer::add);
    this.number = number;
  }

  void assign(Work next) {
    work = next;
    bytesRead = 0;
  }

  @Override
  public void run() {
    for (Place place : work.due) {
      if (isOwn(place) && !place.announced) {
        announce(place);
      }
    }
    for (Place place : work.due) {
      if (isOwn(place) && bytesRead < work.mostBytes) {
        read(place);
      }
    }
    encoder.finish();
    transposer.sort();
  }

  private boolean isOwn(Place place) {
    return Band.ownerOf(place.timeline.number(), work.tasks) == number;
  }

  /** Each fetch may wait for another node, so they must overlap. */
  private void announce(Place place) {
    long offset =
        place.state != null ? place.offset + place.to - place.from : firstBlock(place).offset();
    int length = fetchLength(place, offset, 0);
    run.source().prefetch(place.timeline.history(), offset, length);
    place.announced = length > 0;
  }

  private Block.Extent firstBlock(Place place) {
    return place.timeline.blocks().extentAt(log.startTime);
  }

  private int fetchLength(Place place, long offset, int leftOver) {
    long wanted =
        Math.max(LEAST_BUFFER_BYTES + leftOver, Math.min(MOST_BUFFER_BYTES, work.bufferBytes));
    return (int) Math.min(wanted, place.timeline.readProgress().readBytes() - offset);
  }

  private void read(Place place) {
    Timeline timeline = place.timeline;
    RecordState state = place.state == null ? begin(place) : place.state;
    long until = Math.min(work.untilTime, timeline.known());
    for (encode(place, state, until);
        state.known() < until && bytesRead < work.mostBytes;
        encode(place, state, until)) {
      fetch(place);
    }
    encoder.leave();
    place.readLately = true;
    log.frontier.readThrough(timeline.number(), state.known());
    if (place.bytes.length > 2 * work.bufferBytes || state.known() == timeline.known()) {
      place.bytes = NO_BYTES;
      place.from = 0;
      place.to = 0;
    }
  }

  private RecordState begin(Place place) {
    Block.Extent block = firstBlock(place);
    place.offset = block.offset();
    place.state = place.timeline.rewound(block);
    log.rows.startAfter(
        place.timeline.number(), block.time(), block.time(), block.position(), block.wall());
    return place.state;
  }

  private void fetch(Place place) {
    // What is left is part of one record.
    place.to = fetchLength(place, place.offset, place.to - place.from);
    place.from = 0;
    place.announced = false;
    place.bytes = place.to > place.bytes.length ? new byte[place.to] : place.bytes;
    run.source().read(place.timeline.history(), place.offset, place.bytes, place.to);
  }

  /** Reads on until the time, or until the bytes run out. */
  private void encode(Place place, RecordState state, long until) {
    encoder.encode(state, place.bytes, place.from, place.to, place.offset - place.from, until);
    bytesRead += encoder.accepted() - place.from;
    place.offset += encoder.accepted() - place.from;
    place.from = encoder.accepted();
  }
}

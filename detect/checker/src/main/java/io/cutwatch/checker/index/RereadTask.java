package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.NOTE;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.history.HistoryDecoder;
import java.util.List;

/** Decodes some histories' part of one pass of a {@link Rereading}. */
final class RereadTask implements Runnable {
  private static final int LEAST_BUFFER_BYTES = 1024;
  private static final int MOST_BUFFER_BYTES = 64 << 10;
  private static final byte[] NO_BYTES = {};

  /** How far one history has been read again. */
  static final class Place {
    final Timeline timeline;
    boolean readLately;
    boolean usedLately;

    private boolean begun;
    private long offset;
    private long time;
    private long position;
    private long wall;
    private long lastEntryTime;
    private boolean noted;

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
      return time >= Math.min(until, timeline.known());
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
  private final SlabWriter writer;
  private final int number;
  private final HistoryDecoder record = new HistoryDecoder();
  private final ReceiveBatch receives = new ReceiveBatch();
  private final EventRowDraft events = new EventRowDraft();
  private Work work = new Work(List.of(), 0, 0, 0, 1);

  long bytesRead;
  long recordsRead;

  RereadTask(RunIndex run, SlabWriter writer, int number) {
    this.run = run;
    this.writer = writer;
    this.number = number;
  }

  void assign(Work next) {
    work = next;
    bytesRead = 0;
    recordsRead = 0;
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
  }

  private boolean isOwn(Place place) {
    return Band.ownerOf(place.timeline.number(), work.tasks) == number;
  }

  /** Each fetch may wait for another node, so they must overlap. */
  private void announce(Place place) {
    long offset = place.begun ? place.offset + place.to - place.from : firstBlock(place).offset();
    int length = fetchLength(place, offset, 0);
    run.source().prefetch(place.timeline.history(), offset, length);
    place.announced = length > 0;
  }

  private Block.Extent firstBlock(Place place) {
    return place.timeline.blocks().extentAt(writer.slabs.startTime);
  }

  private int fetchLength(Place place, long offset, int leftOver) {
    long wanted =
        Math.max(LEAST_BUFFER_BYTES + leftOver, Math.min(MOST_BUFFER_BYTES, work.bufferBytes));
    return (int) Math.min(wanted, place.timeline.readProgress().readBytes() - offset);
  }

  private void read(Place place) {
    Timeline timeline = place.timeline;
    if (!place.begun) {
      begin(place);
    }
    if (timeline.declared.isShelved()) {
      timeline.unshelvePeers();
    }
    record.resume(timeline.isDirect(), place.time, place.position, place.wall);
    long until = Math.min(work.untilTime, timeline.known());
    for (decode(place, until);
        record.time() < until && bytesRead < work.mostBytes;
        decode(place, until)) {
      fetch(place);
    }
    addReceives(timeline);
    if (events.hasEntry()) {
      writer.addEvents(timeline.number(), events);
    }
    place.time = record.time();
    place.position = record.position();
    place.wall = record.wall();
    place.readLately = true;
    writer.reach(timeline.number(), place.time);
    if (place.bytes.length > 2 * work.bufferBytes || place.time == timeline.known()) {
      place.bytes = NO_BYTES;
      place.from = 0;
      place.to = 0;
    }
  }

  private void begin(Place place) {
    Block.Extent block = firstBlock(place);
    place.begun = true;
    place.offset = block.offset();
    place.time = block.time();
    place.position = block.position();
    place.wall = block.wall();
    place.lastEntryTime = block.time();
    writer.slabs.omitReceives(place.timeline.number(), block.time(), 0);
    writer.slabs.omitEvents(place.timeline.number(), block.time(), block.position(), block.wall());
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
  private void decode(Place place, long until) {
    Declarations declared = place.timeline.declared;
    record.feed(place.bytes, place.from, place.to);
    do {
      if (!receives.hasRoom()) {
        addReceives(place.timeline);
      }
      receives.readSome(record, declared, until);
    } while (record.time() < until && readOne(place, declared));
    bytesRead += record.offset() - place.from;
    place.offset += record.offset() - place.from;
    place.from = record.offset();
  }

  private boolean readOne(Place place, Declarations declared) {
    long wallBefore = record.wall();
    long positionBefore = record.position();
    int type = record.next();
    if (type == HistoryDecoder.HEARD) {
      receives.add(record, declared);
    } else if (type == SKIP) {
      events.addSkip(record, place.lastEntryTime, positionBefore);
      place.lastEntryTime = record.time();
    } else if (record.position() > positionBefore) {
      events.addAny(type, record, declared, place.noted, wallBefore);
      place.lastEntryTime = record.time();
      place.noted = false;
      recordsRead++;
    }
    place.noted |= type == NOTE;
    if (events.isFull()) {
      writer.addEvents(place.timeline.number(), events);
    }
    return type != HistoryDecoder.INCOMPLETE;
  }

  private void addReceives(Timeline timeline) {
    receives.endRun();
    recordsRead += receives.size;
    receives.nameSenders(
        run.tables().bandOf(timeline.number()), timeline.number() - Band.slotOf(timeline.number()));
    writer.addReceives(receives);
  }
}

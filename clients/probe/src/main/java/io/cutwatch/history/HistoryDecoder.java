package io.cutwatch.history;

import static io.cutwatch.history.HistoryFormat.DAMAGE;
import static io.cutwatch.history.HistoryFormat.FLAG;
import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.ID_BYTES;
import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.MARK;
import static io.cutwatch.history.HistoryFormat.MAX_FLAG_BYTES;
import static io.cutwatch.history.HistoryFormat.MAX_KEY_BYTES;
import static io.cutwatch.history.HistoryFormat.MAX_TEXT_BYTES;
import static io.cutwatch.history.HistoryFormat.NOTE;
import static io.cutwatch.history.HistoryFormat.OPEN;
import static io.cutwatch.history.HistoryFormat.OPEN_DIRECT;
import static io.cutwatch.history.HistoryFormat.PEER;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.RESUME;
import static io.cutwatch.history.HistoryFormat.SKIP;
import static io.cutwatch.history.HistoryFormat.VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one history, in the format that {@code HistoryFormat} describes.
 *
 * <p>Feed it bytes, and call {@link #next} until it says {@link #INCOMPLETE}. Then feed it again,
 * starting with the bytes from {@link #offset}. The getters describe the record last read.
 */
public final class HistoryDecoder {
  public static final int HEARD = HistoryFormat.HEARD;
  public static final int INCOMPLETE = -1;

  /** A buffer of this size always holds a whole record. */
  public static final int MAX_RECORD_BYTES = MAX_KEY_BYTES + 96;

  /** What {@link #keyNumber} gives for a key that is not a canonical decimal. */
  public static final long TEXT_KEY = -1;

  /** A time that was heard fits in this many bits, as it does in a stamp. */
  public static final int TIME_BITS = 47;

  private static final long MAX_TIME = (1L << TIME_BITS) - 1;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle HALF_WORD =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = {};
  private int at;
  private int limit;

  private boolean opened;
  private boolean direct;
  private long time;
  private long position;
  private long wall;

  private long version;
  private long argument;
  private long count;
  private long sentAt;
  private long heardAt;
  private long id;
  private long keyNumber;
  private long value;

  /** The position of the event that has the value. */
  private long valuedAt = -1;

  /** Null after a key, whose text is made only if it is asked for. */
  private @Nullable String text = "";

  private byte[] keyBytes = bytes;
  private int keyOffset;
  private int keyLength;
  private String host = "";
  private @Nullable Provenance provenance;

  /** Goes on from a record boundary at which a decoder had this state. */
  public void resume(boolean direct, long time, long position, long wall) {
    this.opened = true;
    this.direct = direct;
    this.time = time;
    this.position = position;
    this.wall = wall;
    valuedAt = -1;
  }

  /** Goes back to the start of a history. */
  public void reset() {
    resume(false, 0, 0, 0);
    opened = false;
  }

  public void feed(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.at = from;
    this.limit = to;
  }

  /**
   * Reads one record, and returns its type, {@link #HEARD} or {@link #INCOMPLETE}.
   *
   * @throws CorruptHistoryException if no history has these bytes
   */
  public int next() {
    int start = at;
    long head = varint();
    int type =
        (head & 1) == 0 ? heard(head >>> 1, signed()) : other((int) (head >> 1) & 15, head >>> 5);
    if (type == INCOMPLETE) {
      at = start;
    }
    return type;
  }

  /**
   * Reads as many ordinary receives as come next, and leaves anything else to {@link #next}. Of the
   * getters, only {@link #time} and {@link #offset} follow it.
   *
   * @param peerCount how many peers have been declared so far
   * @param peers gets the peer's number for each receive, between these indexes
   * @param times gets two words for each: {@link #heardAt}, then {@link #sentAt}
   * @return the index after the last receive written
   */
  public int nextReceives(int peerCount, int[] peers, long[] times, int from, int to) {
    return nextReceives(0, peerCount, peers, times, from, to, Long.MAX_VALUE);
  }

  /**
   * The same, but it adds an offset to the numbers of the peers, and stops once the {@link #time}
   * is at least {@code until}.
   */
  public int nextReceives(
      int peerOffset, int peerCount, int[] peers, long[] times, int from, int to, long until) {
    // No receive here adds more than a delta of three bytes, so one check of the time will do.
    if (time > MAX_TIME - ((long) (to - from) << (3 * 7))) {
      return from;
    }
    byte[] source = bytes;
    int next = at;
    int written = from;
    int end = limit;
    int lastWord = Math.min(end - 1, source.length - Long.BYTES);
    long now = time;
    long tick = direct ? 1 : 0;
    // No branch here depends on the data, except to leave: each would often be mispredicted.
    while (written < to && next <= lastWord && now < until) {
      long word = (long) WORD.get(source, next);
      // By itself, the usual way out is found to be mispredicted far sooner.
      if ((word & 1) != 0) {
        break;
      }
      int longHead = (int) word >>> 7 & 1;
      int head = ((int) word & 0x7f) | (((int) word >>> 1 & 0x7f80) & -longHead);
      int rest = (int) (word >>> (Byte.SIZE << longHead));
      int second = rest >>> 7 & 1;
      int third = rest >>> 15 & second;
      int zigzag =
          (rest & 0x7f) | (rest >>> 1 & 0x3f80 & -second) | (rest >>> 2 & 0x3fc000 & -third);
      int after = next + 2 + longHead + second + third;
      int delta = (zigzag >>> 1) ^ -(zigzag & 1);
      long sent = now + delta;
      // A head that goes on has bit 14, and a delta that does has bit 21.
      int unusual = -((head & 0x4000) | (zigzag & 0x20_0000));
      if ((unusual | (peerCount - 1 - (head >>> 1)) | (end - after) | sent) < 0) {
        break;
      }
      long latest = now + Math.max(0, delta);
      times[2 * written] = latest + 1;
      times[2 * written + 1] = sent;
      peers[written++] = peerOffset + (head >>> 1);
      next = after;
      now = latest + tick;
    }
    at = next;
    time = now;
    return written;
  }

  private int heard(long peer, long delta) {
    if (cutShort()) {
      return INCOMPLETE;
    }
    argument = peer;
    sentAt = time + delta;
    if (sentAt < 0 || Math.max(time, sentAt) >= MAX_TIME || !opened) {
      throw new CorruptHistoryException("a receive record is out of range");
    }
    heardAt = Math.max(time, sentAt) + 1;
    time = direct ? heardAt : heardAt - 1;
    return HEARD;
  }

  private int other(int type, long headArgument) {
    if (cutShort()) {
      return INCOMPLETE;
    }
    if (opened == (type == OPEN)) {
      return extended(headArgument);
    }
    argument = headArgument;
    switch (type) {
      case OPEN -> open();
      case PEER -> id = id48();
      case FLAG, NOTE -> text = utf8(MAX_FLAG_BYTES);
      case RAISE, LOWER, DAMAGE, GAP, RESUME, RESTART -> advance(unevenVarint(), 1);
      case RAISE_KEY, LOWER_KEY -> {
        long elapsed = unevenVarint();
        readKey();
        advance(elapsed, 1);
      }
      case MARK -> advance(varint(), 0);
      case SKIP -> skip(varint(), varint());
      default -> {
        // TAINT and UNSTAMPED have no fields.
      }
    }
    return cutShort() ? INCOMPLETE : type;
  }

  private int extended(long number) {
    if (!opened || number == 0) {
      throw new CorruptHistoryException("a history opens exactly once, with its first record");
    }
    if (number > HistoryFormat.LAST_TYPE - HEARD) {
      throw new CorruptHistoryException("a record has a type that this release does not know");
    }
    if (number == HistoryFormat.VALUE - HEARD) {
      return valued();
    }
    argument = varint();
    count = varint();
    return cutShort() ? INCOMPLETE : HEARD + (int) number;
  }

  private int valued() {
    long given = signed();
    long head = varint();
    int type = (int) (head >> 1) & 15;
    if (!cutShort() && ((head & 1) == 0 || (type != RAISE && type != RAISE_KEY))) {
      throw new CorruptHistoryException("a value belongs to no gauge");
    }
    if (other(type, head >>> 5) == INCOMPLETE) {
      return INCOMPLETE;
    }
    value = given;
    valuedAt = position;
    return type;
  }

  private void open() {
    version = varint();
    if (!cutShort() && (version < 1 || version > VERSION)) {
      throw new CorruptHistoryException("history format " + version + " is not supported");
    }
    id = id48();
    text = utf8(MAX_TEXT_BYTES);
    host = utf8(MAX_TEXT_BYTES);
    long openedAt = signed();
    boolean hasProvenance = (argument & HistoryFormat.OPEN_PROVENANCE) != 0;
    provenance = hasProvenance ? new Provenance(signed(), signed(), signed()) : null;
    if (!cutShort()) {
      resume((argument & OPEN_DIRECT) != 0, 0, 0, openedAt);
    }
  }

  private void readKey() {
    long code = unevenVarint();
    if ((code & 1) == 0) {
      keyNumber = code >>> 1;
    } else {
      keyNumber = TEXT_KEY;
      keyBytes = bytes;
      keyOffset = at;
      keyLength = skipText(code >>> 1, MAX_KEY_BYTES);
      text = null;
    }
  }

  private void advance(long elapsedMicros, int events) {
    if (cutShort()) {
      return;
    }
    if (elapsedMicros < 0 || wall + elapsedMicros < wall) {
      throw new CorruptHistoryException("a wall time is out of range");
    }
    if (time + events > MAX_TIME) {
      throw new CorruptHistoryException("a Lamport time is out of range");
    }
    wall += elapsedMicros;
    time += events;
    position += events;
  }

  private void skip(long toTime, long toPosition) {
    if (cutShort()) {
      return;
    }
    if (toTime < time || toTime > MAX_TIME || toPosition < position || toPosition > toTime) {
      throw new CorruptHistoryException("a gap ends before it starts");
    }
    time = toTime;
    position = toPosition;
  }

  /** Reading past the limit yields zeros and leaves {@code at} beyond it. */
  private boolean cutShort() {
    return at > limit;
  }

  private int nextByte() {
    return at++ < limit ? bytes[at - 1] : 0;
  }

  private long varint() {
    int first = nextByte();
    if (first >= 0) {
      return first;
    }
    long value = first & 0x7f;
    for (int shift = 7; shift < Long.SIZE; shift += 7) {
      int next = nextByte();
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new CorruptHistoryException("a number is too long");
  }

  /** The same for one whose length cannot be predicted. Up to four bytes take no branch. */
  private long unevenVarint() {
    if (at > limit - Integer.BYTES) {
      return varint();
    }
    int word = (int) HALF_WORD.get(bytes, at);
    int ends = ~word & 0x8080_8080;
    if (ends == 0) {
      return varint();
    }
    at += (Integer.numberOfTrailingZeros(ends) + 1) >>> 3;
    word &= ends ^ (ends - 1);
    int halves = (word & 0x007f_007f) | (word >>> 1 & 0x3f80_3f80);
    return (halves & 0x3fff) | (halves >>> 2 & 0x0fff_c000);
  }

  private long signed() {
    return unzigzag(varint());
  }

  private static long unzigzag(long zigzag) {
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private long id48() {
    long value = 0;
    for (int i = 0; i < ID_BYTES; i++) {
      value |= (nextByte() & 0xffL) << (Byte.SIZE * i);
    }
    return value;
  }

  private String utf8(int maxBytes) {
    int size = skipText(varint(), maxBytes);
    return cutShort() ? "" : new String(bytes, at - size, size, UTF_8);
  }

  private int skipText(long length, int maxBytes) {
    if (length < 0 || length > maxBytes) {
      throw new CorruptHistoryException("a text is over " + maxBytes + " bytes");
    }
    at += (int) length;
    return cutShort() ? 0 : (int) length;
  }

  /** The index in the fed bytes of the first record not yet read. */
  public int offset() {
    return at;
  }

  public boolean direct() {
    return direct;
  }

  public long time() {
    return time;
  }

  public long position() {
    return position;
  }

  public long wall() {
    return wall;
  }

  /** The peer of HEARD, or the argument in any other record's head. */
  public long argument() {
    return argument;
  }

  /** A closing or sealing MARK: when the process was found dead. */
  public long deadBy() {
    return Math.max(wall, wall + (argument >>> HistoryFormat.MARK_KIND_BITS));
  }

  /** RAISED_TWICE: how often. */
  public long count() {
    return count;
  }

  /** RAISE and RAISE_KEY: whether it sets a gauge, to {@link #value}. */
  public boolean hasValue() {
    return valuedAt == position;
  }

  public long value() {
    return value;
  }

  /** DAMAGE: whether it is only a doubt. */
  public boolean isDoubt() {
    return argument == HistoryFormat.DAMAGE_DOUBT;
  }

  /** HEARD: the peer's time. */
  public long sentAt() {
    return sentAt;
  }

  /** HEARD: the least own time that has this record in its past. */
  public long heardAt() {
    return heardAt;
  }

  /** OPEN and PEER: the history id. */
  public long id() {
    return id;
  }

  /** OPEN: the process. FLAG: the name. NOTE: the note. A keyed change: its key, if text. */
  public String text() {
    if (text == null) {
      text = keyLength == 0 ? "" : new String(keyBytes, keyOffset, keyLength, UTF_8);
    }
    return text;
  }

  /** A change whose key is text: the bytes that were fed, which have the key's UTF-8. */
  public byte[] keyBytes() {
    return keyBytes;
  }

  public int keyOffset() {
    return keyOffset;
  }

  public int keyLength() {
    return keyLength;
  }

  /** OPEN: the format's version. */
  public long version() {
    return version;
  }

  /** OPEN: the host. */
  public String host() {
    return host;
  }

  /** OPEN: where the history was written. */
  public Provenance provenance() {
    return provenance == null ? Provenance.named(host) : provenance;
  }

  public long keyNumber() {
    return keyNumber;
  }

  /** RAISE_KEY and LOWER_KEY: the key. */
  public String key() {
    return keyNumber == TEXT_KEY ? text() : Long.toString(keyNumber);
  }
}

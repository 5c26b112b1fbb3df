package io.cutwatch.probe.internal;

import static io.cutwatch.history.HistoryFormat.ID_BYTES;

import io.cutwatch.history.HistoryFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of vector stamps. Entries are Lamport times, which lie close together, so each is
 * written as its age: how far it is behind the greatest. Not thread-safe.
 *
 * <pre>
 * form         one byte: WHOLE or DIFFERENCE, plus SHOWS_KEY and TAINTED
 * key          eight bytes, if SHOWS_KEY: in a whole stamp and in a channel's first difference
 * latest       varint; left out if there are no entries
 * entries      whole:       id, varint age
 *              difference:  varint indexes skipped, id if the index is new to the channel, varint age
 * check        four bytes: the high half of the hash of the above
 * </pre>
 *
 * The hash is seeded with the sender's key, which is shown so that another run can check it too. A
 * difference's seed also has the channel's previous hash, so it reads only in its turn.
 */
final class VectorCodec {
  static final int MAX_STAMP_BYTES = maxBytes(PeerTable.CAPACITY);

  private static final int WHOLE = 1;
  private static final int DIFFERENCE = 2;
  private static final int SHOWS_KEY = 4;
  private static final int TAINTED = 0x80;
  private static final int CHECK_BYTES = 4;
  private static final int MAX_TIME_BYTES = 7;
  private static final int MAX_INDEX_BYTES = 2;
  private static final long MALFORMED = -1;

  /** What {@link #verify} finds a stamp to be. */
  enum Origin {
    THIS_RUN,
    OTHER_RUN,
    DAMAGE
  }

  /** What one end of a connection remembers of the stamps that it has sent and accepted. */
  static final class Link {
    private long sentHash;
    private long sentVersion;
    private int sentEntries;
    private long acceptedHash;

    /** The other end's key XOR this run's: 0 unless the other end is in another run. */
    private long keyDifference;

    private int acceptedEntries;

    /** This clock's index for each of the other end's. */
    private char[] localIndexes = new char[0];
  }

  private final RunKeys keys;
  private final long key;
  private final VectorClock clock;
  private final Encoder out = new Encoder();
  private long outHash;
  private byte[] in = {};
  private int at;
  private int end;

  VectorCodec(String run, VectorClock clock) {
    this.keys = RunKeys.of(run);
    this.key = keys.vector();
    this.clock = clock;
  }

  static int maxBytes(int entries) {
    int entryBytes = MAX_INDEX_BYTES + ID_BYTES + MAX_TIME_BYTES;
    return 1 + Long.BYTES + MAX_TIME_BYTES + entries * entryBytes + CHECK_BYTES;
  }

  static boolean isTainted(byte[] stamp) {
    return (stamp[0] & TAINTED) != 0;
  }

  static boolean isWholeOfAnotherRun(long key, byte[] stamp, int length) {
    if (length <= Long.BYTES + CHECK_BYTES || (stamp[0] & 0xff & ~TAINTED) != (WHOLE | SHOWS_KEY)) {
      return false;
    }
    long senderKey = LittleEndian.word(stamp, 1);
    int end = length - CHECK_BYTES;
    return senderKey != key && hasCheck(stamp, end, Hash.of(senderKey, stamp, end));
  }

  /** Encodes the clock; with a link, its difference. Call {@link #sent} if the result is used. */
  Encoder encode(@Nullable Link link, boolean tainted) {
    int form = (link == null ? WHOLE : DIFFERENCE) | (tainted ? TAINTED : 0);
    if (link == null || link.sentHash == 0) {
      out.clear().littleEndian(form | SHOWS_KEY, 1).littleEndian(key, Long.BYTES);
    } else {
      out.clear().littleEndian(form, 1);
    }
    if (link == null) {
      encodeWhole();
    } else if (link.sentVersion != clock.version()) {
      encodeDifference(link);
    }
    outHash = Hash.of(link == null ? key : key ^ link.sentHash, out.bytes(), out.length());
    return out.littleEndian(outHash >>> 32, CHECK_BYTES);
  }

  void sent(@Nullable Link link) {
    if (link != null) {
      link.sentHash = outHash;
      link.sentVersion = clock.version();
      link.sentEntries = clock.size();
    }
  }

  /** Checks a stamp and, if it is sound, makes it the one that {@link #merge} reads. */
  Origin verify(byte[] stamp, int length, @Nullable Link link) {
    int form = stamp[0] & 0xff & ~(TAINTED | SHOWS_KEY);
    boolean showsKey = (stamp[0] & SHOWS_KEY) != 0;
    Link chain = form == DIFFERENCE ? link : null;
    in = stamp;
    at = showsKey ? 1 + Long.BYTES : 1;
    end = length - CHECK_BYTES;
    if (at <= end && (form == WHOLE || chain != null)) {
      long knownKey = chain == null ? key : key ^ chain.keyDifference;
      long senderKey = showsKey ? LittleEndian.word(stamp, 1) : knownKey;
      long hash = Hash.of(chain == null ? senderKey : senderKey ^ chain.acceptedHash, stamp, end);
      if (hasCheck(stamp, end, hash)) {
        if (chain != null) {
          chain.acceptedHash = hash;
          chain.keyDifference = senderKey ^ key;
        }
        return senderKey == key ? Origin.THIS_RUN : Origin.OTHER_RUN;
      }
    }
    return keys.isOfAnotherRun(stamp, length) ? Origin.OTHER_RUN : Origin.DAMAGE;
  }

  private static boolean hasCheck(byte[] stamp, int end, long hash) {
    return hash >>> 32 == LittleEndian.number(stamp, end, CHECK_BYTES);
  }

  /** Merges the verified stamp into the clock. Returns false if only a part of it could be. */
  boolean merge(@Nullable Link link) {
    Link chain = (in[0] & DIFFERENCE) != 0 ? link : null;
    boolean merged = mergeEntries(chain);
    if (!merged && chain != null) {
      chain.acceptedHash++; // Later differences would build on entries that are missing.
    }
    return merged;
  }

  private boolean mergeEntries(@Nullable Link chain) {
    long latest = at < end ? varint() : 0;
    if (latest == MALFORMED || latest >= Stamps.TIME_LIMIT) {
      return false;
    }
    long remote = -1;
    while (at < end) {
      int index;
      if (chain == null) {
        index = entryOfId(latest);
      } else {
        long skipped = varint();
        remote += 1 + skipped;
        index = skipped == MALFORMED ? PeerTable.ABSENT : entryOfRemote(chain, remote, latest);
      }
      if (index == PeerTable.ABSENT) {
        return false;
      }
    }
    return true;
  }

  private void encodeWhole() {
    int size = clock.size();
    long latest = clock.latestTime();
    if (size > 0) {
      out.varint(latest);
    }
    for (int index = 0; index < size; index++) {
      out.id(clock.id(index)).varint(latest - clock.time(index));
    }
  }

  private void encodeDifference(Link link) {
    int size = clock.size();
    long latest = clock.latestTime();
    out.varint(latest);
    int next = 0;
    for (int index = 0; index < size; index++) {
      if (clock.roseSince(index, link.sentVersion)) {
        out.varint(index - next);
        if (index >= link.sentEntries) {
          out.id(clock.id(index));
        }
        out.varint(latest - clock.time(index));
        next = index + 1;
      }
    }
  }

  /** Reads and merges an id and its age, and returns the entry's index. */
  private int entryOfId(long latest) {
    if (end - at < ID_BYTES) {
      return PeerTable.ABSENT;
    }
    long id =
        LittleEndian.word(in, at) & HistoryFormat.ID_MASK; // The check follows, so a word is there.
    at += ID_BYTES;
    long time = time(latest);
    return time > 0 ? merged(clock.indexFor(id), time) : PeerTable.ABSENT;
  }

  /** Reads and merges the entry that the other end keeps at this index. */
  private int entryOfRemote(Link link, long remote, long latest) {
    if (remote < link.acceptedEntries) {
      long time = time(latest);
      return time > 0 ? merged(link.localIndexes[(int) remote], time) : PeerTable.ABSENT;
    }
    if (remote > link.acceptedEntries || remote == PeerTable.CAPACITY) {
      return PeerTable.ABSENT;
    }
    int index = entryOfId(latest);
    if (index != PeerTable.ABSENT) {
      if (remote == link.localIndexes.length) {
        link.localIndexes = Arrays.copyOf(link.localIndexes, Math.max(8, 2 * (int) remote));
      }
      link.localIndexes[link.acceptedEntries++] = (char) index;
    }
    return index;
  }

  private int merged(int index, long time) {
    return index != PeerTable.ABSENT && clock.merge(index, time) ? index : PeerTable.ABSENT;
  }

  /** Reads an age. The result is not positive if it is malformed. */
  private long time(long latest) {
    long age = varint();
    return age == MALFORMED ? 0 : latest - age;
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; at < end && shift < 7 * MAX_TIME_BYTES; shift += 7) {
      byte next = in[at++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    return MALFORMED;
  }
}

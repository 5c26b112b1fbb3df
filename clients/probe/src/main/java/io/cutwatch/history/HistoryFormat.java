package io.cutwatch.history;

/**
 * The records of a history, version 4. Earlier versions read the same, and only lack some arguments
 * and records. A restart continues a history in its own version, whatever the OPEN says.
 *
 * <p>A history is one process's bytes, through every restart that inherits its clock. A reader
 * keeps three numbers: {@code time} (Lamport time) and {@code position} (events so far), both from
 * 0, and {@code wall} (microseconds since 1970). An <em>event</em> adds 1 to time and to position.
 * Sending writes nothing.
 *
 * <p>Numbers are unsigned LEB128 varints, zigzag where called signed. Text is a length, then UTF-8
 * in NFC. An id is six bytes, least first. A {@code wall} field is added to the reader's wall.
 *
 * <pre>
 * head even:  HEARD, peer = head / 2, then signed (sentAt - time)
 *             direct: time = max(time, sentAt) + 1
 *             vector: time = max(time, sentAt); every entry that rose since the last event is
 *                     written just before the next event. An entry is the time of its process's
 *                     latest event.
 * head odd:   head = argument * 32 + type * 2 + 1
 *
 * type       argument     fields                                          event
 * OPEN       OPEN_ bits   version, id, process, host, signed wall;        no
 *                         with OPEN_PROVENANCE, the three signed numbers of a {@link Provenance}
 * PEER       0            id; takes the next peer number                  no
 *            a count      0; in a prelude, skips so many: see {@link PeerNumbers}
 * FLAG       its shape    name; takes the next flag number                no
 * RAISE      flag         wall                                            yes
 * LOWER      flag         wall                                            yes
 * RAISE_KEY  flag         wall, key                                       yes
 * LOWER_KEY  flag         wall, key                                       yes
 * NOTE       0            text, for the next event                        no
 * DAMAGE     DAMAGE_ kind wall                                            yes
 * TAINT      0                                                            no
 * GAP        GAP_ cause   wall                                            yes
 * SKIP       see below    time, position (both absolute)                  no
 * RESUME     RESUME_ bit  wall                                            yes
 * RESTART    RESTART_ bit wall                                            yes
 * MARK       see below    wall                                            no
 * UNSTAMPED  count                                                        no
 *
 * Types above HEARD are <em>extended</em>. Their head has OPEN's type, which only the first record
 * can mean, with (type - HEARD) as its argument. Their own argument is a varint after the head.
 *
 * RAISED_TWICE  flag      count                                           no
 * VALUE         signed    a whole RAISE or RAISE_KEY                      yes
 * SIGNAL        SIGNAL_   0                                               no
 *
 * mark: the argument is a MARK_ kind. A seal adds 4 times the microseconds from its wall, when the
 *       process was last seen alive, until it was found dead.
 *
 * skip: no DAMAGE that the gap dropped is earlier than the time in the argument.
 *
 * key:  even k is the decimal text of k / 2; odd k is followed by k / 2 bytes of UTF-8.
 *       Canonical decimals of up to 18 digits always take the even form.
 * </pre>
 *
 * <p>Peer and flag numbers count from 0 and are never reused, though one id or name may be given
 * several. A RAISE or LOWER that repeats a flag's value changes nothing.
 *
 * <p>A gauge is a flag with a {@link #gaugeFlag name of its own}, which is true while the gauge has
 * a value. A VALUE that repeats the gauge's value changes nothing.
 *
 * <p>Any other flag has VALUEs only while it is true, for its holds. Its rise begins hold 0, a
 * value n above 0 begins hold n, any other ends hold -n, and its fall ends the last.
 */
public final class HistoryFormat {
  public static final int VERSION = 4;

  public static final int OPEN = 0;
  public static final int PEER = 1;
  public static final int FLAG = 2;
  public static final int RAISE = 3;
  public static final int LOWER = 4;
  public static final int RAISE_KEY = 5;
  public static final int LOWER_KEY = 6;
  public static final int NOTE = 7;

  /**
   * A stamp could not be read or is missing, so this event may follow anything. It implies TAINT.
   */
  public static final int DAMAGE = 8;

  /** All that follows has a DAMAGE in its past. Written before the HEARD that brought the news. */
  public static final int TAINT = 9;

  /** Records are missing until SKIP; flags are unknown until RESUME. */
  public static final int GAP = 10;

  /** Records go on from this time and position, with every flag taken as false. */
  public static final int SKIP = 11;

  /** Every true flag has been raised again since SKIP, so flags are known from here. */
  public static final int RESUME = 12;

  /** The process started again with its predecessor's clock. Every flag is false and known. */
  public static final int RESTART = 13;

  /** The process was alive at this wall time. Only RESTART or GAP may follow one that ends it. */
  public static final int MARK = 14;

  /** This many more messages arrived with no stamp. */
  public static final int UNSTAMPED = 15;

  /** A receive, whose head has no type. */
  static final int HEARD = 16;

  /**
   * In so many more intervals, a second thread raised this flag, with any key, while it was true.
   */
  public static final int RAISED_TWICE = 17;

  /** Sets a gauge, or begins or ends a hold. A decoder gives the type of the raise in it. */
  public static final int VALUE = 18;

  /** A signal leaves with no stamp, so whatever has ended by then may precede any later start. */
  public static final int SIGNAL = 19;

  static final int LAST_TYPE = SIGNAL;

  private static final String GAUGE_SUFFIX = " (gauge)";

  public static final int OPEN_DIRECT = 1;

  /** Wall times come from a trace, so a shipper's sightings do not apply. */
  public static final int OPEN_SCRIPTED = 2;

  /** There is no interval until a RESUME, since the process first hears what it inherits. */
  public static final int OPEN_UNBORN = 4;

  /** The record ends with the history's {@link Provenance}. */
  public static final int OPEN_PROVENANCE = 8;

  /** Only in a prelude: the history had a key that probes of version 4 may spell differently. */
  public static final int OPEN_OLD_SPELLING = 16;

  /** A stamp arrived, and made no sense. */
  public static final int DAMAGE_UNREADABLE = 0;

  /** A doubt: a signal had arrived by the record's wall time, and its stamp is missing. */
  public static final int DAMAGE_DOUBT = 1;

  /** The signal leaves after this record and the reader's wall time. */
  public static final int SIGNAL_NOW = 0;

  /** One may leave at any time until the next SIGNAL, or the end of this life. */
  public static final int SIGNAL_AHEAD = 1;

  public static final int GAP_NO_SPACE = 0;

  /** A call was cut short, or was made where it could not be recorded. */
  public static final int GAP_UNRECORDED = 1;

  /** A message left with no stamp, for lack of room in its buffer. */
  public static final int GAP_STAMP_LOST = 2;

  /**
   * Written as a history ends, for a change after an earlier close or in a child with no spool. The
   * stamps that follow such a change are unreadable, so this gap stands for no receive.
   */
  public static final int GAP_AT_END = 3;

  /** The probe has forgotten some true keys, so no key is known to be false. */
  public static final int RESUME_KEYS_MISSING = 1;

  /** As {@link #OPEN_UNBORN}, for the life that a RESTART begins. */
  public static final int RESTART_UNBORN = 1;

  public static final int MARK_ALIVE = 0;
  public static final int MARK_CLOSED = 1;
  public static final int MARK_SEALED = 2;
  public static final int MARK_KIND_BITS = 2;

  /** The wall time of a trace's process until its first {@code t}. */
  public static final long NO_WALL = -(1L << 61);

  public static final int ID_BYTES = 6;
  public static final long ID_MASK = (1L << 48) - 1;

  /** FLAG's argument: the name is declared without a key. With 0, it stands for both shapes. */
  public static final int FLAG_PLAIN = 1;

  public static final int FLAG_KEYED = 2;

  /** The most UTF-8 bytes in a name, a note or one part of a key. */
  public static final int MAX_TEXT_BYTES = 1024;

  /** The same for the name in a FLAG, which may be a {@link #gaugeFlag}. */
  public static final int MAX_FLAG_BYTES = MAX_TEXT_BYTES + GAUGE_SUFFIX.length();

  /** The same for all the parts of a key, with their commas. Its record then fits in 4 KiB. */
  public static final int MAX_KEY_BYTES = 4000;

  private HistoryFormat() {}

  public static long head(int type, long argument) {
    return argument << 5 | type << 1 | 1;
  }

  /** The name of the flag that stands for a gauge, so that gauges and flags never meet. */
  public static String gaugeFlag(String gauge) {
    return gauge + GAUGE_SUFFIX;
  }

  public static boolean isGaugeFlag(String flag) {
    return flag.endsWith(GAUGE_SUFFIX);
  }

  /** The name by which users know a flag, or the gauge that it stands for. */
  public static String shownName(String flag) {
    return isGaugeFlag(flag) ? flag.substring(0, flag.length() - GAUGE_SUFFIX.length()) : flag;
  }

  /** The head of an extended record, which its argument follows. */
  public static long extendedHead(int type) {
    return head(OPEN, (long) type - HEARD);
  }
}

package io.cutwatch.probe;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One process's connection to Cutwatch: it keeps the process's flags and stamps its messages.
 *
 * <pre>{@code
 * Probe probe = Probe.open("replica-a");
 * Flag leader = probe.flag("leader");
 *
 * leader.set(true);
 * send(probe.stamp(), payload);   // every outgoing message
 * probe.accept(message.stamp());  // every incoming one, before acting on it
 * }</pre>
 *
 * <p>Every method is thread-safe. None waits for the debugger, uses the network or throws. When no
 * run is configured the probe does nothing and its stamps are empty.
 *
 * <p>A stamp from this interface stands alone: it may be accepted late, twice, by many processes or
 * never. So it can be stored, and accepted by a reader that could not have gone on without what it
 * read. Keep a lock's stamp apart from the data that the lock guards, and outside the transaction
 * that holds the lock: see "Stamps in a database" in docs/probe.md.
 */
public interface Probe extends AutoCloseable {
  /** The name under which adapters put a stamp in a header. */
  String STAMP_HEADER = "cutwatch-stamp";

  /**
   * Ends the text of a <b>partial</b> stamp: more of its message leaves later, as a streamed body
   * does. A receiver that calls {@link #acceptLost} after each later piece may cut this off.
   */
  String PARTIAL_MARK = "~";

  /**
   * Opens a probe that is configured by the environment; see {@link ProbeBuilder}.
   *
   * @throws IllegalArgumentException if a name or a setting is invalid
   * @throws java.io.UncheckedIOException if the spool cannot be created
   */
  static Probe open(String process) {
    return builder(process).open();
  }

  /** Starts from the environment's settings and lets the caller override them. */
  static ProbeBuilder builder(String process) {
    return new ProbeBuilder(process, System.getenv());
  }

  /** Whether a run is configured. If not, callers may leave stamps off their messages. */
  boolean isEnabled();

  /** Declares a flag, false until set. Declaring a name again gives the same flag. */
  Flag flag(String name);

  /** Declares a family of flags, one for each key. */
  KeyedFlag keyedFlag(String name);

  /** Declares a gauge. It has nothing to do with a flag of the same name. */
  Gauge gauge(String name);

  /** Declares a family of gauges, one for each key. */
  KeyedGauge keyedGauge(String name);

  /** Returns the stamp for an outgoing message. */
  byte[] stamp();

  /**
   * Appends the stamp to a buffer. If it does not fit (see {@link #maxStampBytes}), a single byte
   * is written instead, which the receiver records as a gap. If not even that fits, this process's
   * history gets the gap, and a {@linkplain #sendLost doubt}.
   */
  void stamp(ByteBuffer into);

  /** Returns the stamp as URL-safe text, for a header or a text column. */
  String stampText();

  /**
   * Room enough for the next stamp. It is constant for direct stamps. For vector stamps it grows
   * with the processes heard of, so ask before each message.
   */
  int maxStampBytes();

  /**
   * Takes in an incoming message's stamp. Null, empty or a sound stamp of another run counts as an
   * unstamped message. A stamp that is damaged, or of this run but the other kind, is recorded as a
   * gap.
   */
  void accept(byte @Nullable [] stamp);

  /** As {@link #accept(byte[])}, consuming all the remaining bytes of the buffer. */
  void accept(@Nullable ByteBuffer from);

  /**
   * As {@link #accept(byte[])}, for the text form. One that ends in {@link #PARTIAL_MARK} also has
   * the effect of {@link #acceptLostFromNowOn}.
   */
  void acceptText(@Nullable String stamp);

  /**
   * Records a doubt: a signal has arrived from a process of the run, and its stamp is missing. Call
   * it where {@link #accept(byte[])} would be. A match that the stamp could have ruled out becomes
   * a gap, and an overlap in real time is still reported.
   */
  void acceptLost();

  /**
   * For adapters that are not told when a signal arrives. The probe calls {@link #acceptLost}
   * before each change of a flag, each stamp and its close. A restart that continues its history
   * starts with a doubt.
   */
  void acceptLostFromNowOn();

  /**
   * For adapters that put {@link #acceptLost} off until the next change or stamp. A restart that
   * continues this history starts with a doubt.
   */
  default void doubtAtRestart() {}

  /**
   * For adapters: records a doubt at the sender. Call it before a signal leaves with no stamp, if
   * its receiver cannot tell. A match of what has ended here with a later start becomes a gap.
   */
  default void sendLost() {}

  /**
   * For adapters that know of a {@link #sendLost} beforehand. It covers what ends meanwhile even if
   * this host's history is late, or the process is killed. Run the result, once, in its place.
   */
  default Runnable announceSendLost() {
    return () -> {};
  }

  /** For adapters: records a gap, where a change of a flag may have gone unrecorded. */
  default void recordGap() {}

  /**
   * For adapters that will know only later whether a change went unrecorded. Until the result is
   * run, once, a close or a death of the process leaves a gap.
   */
  default Runnable leaveGapUnlessSettled() {
    return () -> {};
  }

  /** For adapters: a number that all probes of a run share, and that tells it from other runs. */
  default long runId() {
    return 0;
  }

  /** For adapters: whether this is a sound stamp of another run, which orders nothing here. */
  default boolean isOfAnotherRun(byte[] stamp) {
    return false;
  }

  /** Returns a new channel, for this end of one ordered, reliable connection. */
  Channel channel();

  /**
   * For adapters: this host's board. The first call may create its file, of 3 MiB, so make that
   * call while setting up.
   */
  default StampBoard board() {
    return StampBoard.NONE;
  }

  /**
   * Ends the history. Close after the last change and the last receive. A later change is a gap,
   * and the stamps that follow either become gaps at their receivers. A process that exits without
   * closing loses nothing.
   */
  @Override
  void close();
}

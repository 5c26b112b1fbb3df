package io.cutwatch.probe.spool;

import static io.cutwatch.probe.internal.Tail.COMMIT_AT;
import static io.cutwatch.probe.internal.Tail.COUNTS;
import static io.cutwatch.probe.internal.Tail.DROPPING;
import static io.cutwatch.probe.internal.Tail.ENDED;
import static io.cutwatch.probe.internal.Tail.FLAGS_SHIFT;
import static io.cutwatch.probe.internal.Tail.POSITION;
import static io.cutwatch.probe.internal.Tail.TAINTED;
import static io.cutwatch.probe.internal.Tail.WALL;
import static io.cutwatch.probe.internal.Tail.stateAt;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.PeerTable;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.internal.Tail;
import io.cutwatch.probe.internal.WallClock;
import io.cutwatch.probe.internal.WriterState;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A history's main file, mapped into its probe and its shipper. It never grows, so writing to it
 * needs no new disk space. The newest bytes of the history lie in its slots, a block in each.
 *
 * <pre>
 *    0  magic "cutspool"        8  version (4), kind (4)      16  id       24  opened, in ms
 *   32  1 once a probe that knows the archive has had it
 *   40  1 while a change is missing and no GAP says so        48  1 once an ending has begun
 *   56  1 if a forked child created it for its parent's probe
 *   64  commit: length * 2 + which state is current           72  spilled
 *   80  timing: 1 + the length at which the wall clock was last read for a record
 *   88  1 while a receive after a close is missing and no DAMAGE says so
 *   96  while the latest life is unborn: 1 + when the history was last alive before it
 *  104  the time at which a namesake's restart last ended it
 *  112  the first block whose spilled copy has a checksum
 *  120  when a sealer last found its process dead, in microseconds
 *  128  state 0: time, position, wall, counts                160  state 1
 *  192  released, 200  last seen alive, in microseconds (the fields that the shipper writes)
 *  208  hash of a boot id, under which a reader found the process alive
 *  216  when the host booted, in ms                          224  1 if the boot id is a container's
 *  232  the length that names the latest of its {@link LifeMarks}
 *  256  slot of block b, at byte b mod 32
 *  512  boot, 1024 process: each a length (4) and UTF-8
 * 4096  32 slots of 8 KiB
 * then  for vector stamps, 16,384 entries: id + 2^48, time
 * </pre>
 *
 * Fields are eight bytes, little-endian, unless a size is given.
 */
class SpoolFile {
  static final int BLOCK_BYTES = 8192;
  static final int SLOTS = 32;
  static final int HEADER_BYTES = 4096;

  private static final long MAGIC = 0x6c6f6f7073747563L;

  /** Earlier versions read the same, and have 0 in the later fields. */
  private static final int VERSION = 4;

  private static final int FIRST_VERSION_WITH_CHECKSUMS = 3;
  private static final int FIRST_VERSION_WITH_PLAIN_LOCKS = 3;

  private static final int VERSION_AT = 8;
  private static final int KIND_AT = 12;
  private static final int ID_AT = 16;
  private static final int OPENED_AT = 24;
  private static final int ARCHIVABLE_AT = 32;
  private static final int UNRECORDED_AT = 40;
  private static final int ENDING_AT = 48;
  private static final int FORKED_AT = 56;
  static final int SPILLED_AT = 72;
  private static final int HEARD_LATE_AT = 88;
  private static final int UNBORN_AFTER_AT = 96;
  private static final int ENDED_AS_DOUBLE_AT = 104;
  private static final int FIRST_CHECKED_AT = 112;
  private static final int FOUND_DEAD_AT = 120;
  static final int RELEASED_AT = 192;
  static final int LAST_SEEN_AT = 200;
  private static final int SEEN_IN_BOOT_AT = 208;
  private static final int BOOT_START_AT = 216;
  private static final int OWN_BOOT_ID_AT = 224;
  private static final int LIFE_START_AT = 232;
  static final int SLOT_TABLE_AT = 256;
  private static final int BOOT_AT = 512;
  private static final int PROCESS_AT = 1024;
  static final int SLOTS_AT = HEADER_BYTES;
  private static final int ENTRIES_AT = SLOTS_AT + SLOTS * BLOCK_BYTES;
  private static final int ENTRY_BYTES = 16;
  private static final long ENTRY_PRESENT = 1L << 48;

  /** No host reboots as quickly. */
  private static final long SAME_START_MILLIS = 1_000;

  private static final VarHandle WORDS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  final ByteBuffer map;

  SpoolFile(MappedByteBuffer map) {
    this.map = map;
    map.order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Shares the other's mapping. */
  SpoolFile(SpoolFile other) {
    map = other.map;
  }

  /** Creates the file in full and syncs it, so that a power loss cannot hide that it existed. */
  static SpoolFile create(SpoolEntry entry, String process, StampKind kind) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(size(kind)).order(ByteOrder.LITTLE_ENDIAN);
    content.putLong(0, MAGIC).putInt(VERSION_AT, VERSION);
    content.putInt(KIND_AT, kind == StampKind.DIRECT ? 1 : 0);
    content.putLong(ID_AT, entry.id()).putLong(OPENED_AT, System.currentTimeMillis());
    content.putLong(BOOT_START_AT, Host.bootStartMillis());
    content.putLong(OWN_BOOT_ID_AT, Host.hasOwnBootId() ? 1 : 0);
    putText(content, BOOT_AT, Host.boot());
    putText(content, PROCESS_AT, process);
    PrivateFiles.writeDurably(entry.file(), content.array(), CopyOnWrite::turnOff);
    return open(entry);
  }

  static SpoolFile open(SpoolEntry entry) throws IOException {
    return open(entry, entry.file(), size(StampKind.VECTOR));
  }

  /** Maps a file in the {@link Archive}, where one of direct stamps is cut to its header. */
  static SpoolFile openArchived(SpoolEntry entry, StampKind kind) throws IOException {
    return open(entry, Archive.fileOf(entry), kind == StampKind.VECTOR ? size(kind) : HEADER_BYTES);
  }

  /** Maps only the header and the first few slots. The system maps in more than is ever read. */
  static SpoolFile openFront(SpoolEntry entry, int slots) throws IOException {
    return open(entry, entry.file(), SLOTS_AT + slots * BLOCK_BYTES);
  }

  private static SpoolFile open(SpoolEntry entry, Path path, int mappedBytes) throws IOException {
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long size = Math.min(channel.size(), size(StampKind.VECTOR));
      SpoolFile file =
          new SpoolFile(
              channel.map(FileChannel.MapMode.READ_WRITE, 0, Math.min(size, mappedBytes)));
      if (size < SLOTS_AT || file.map.getLong(0) != MAGIC) {
        throw new IOException(path + " is not a spool file");
      }
      if (file.map.getInt(VERSION_AT) < 1 || file.map.getInt(VERSION_AT) > VERSION) {
        throw new IOException(
            path + " has spool version " + file.map.getInt(VERSION_AT) + ", not 1 to " + VERSION);
      }
      if ((size != size(file.kind()) && path.equals(entry.file()))
          || file.map.getLong(ID_AT) != entry.id()
          || !file.hasText(BOOT_AT)
          || !file.hasText(PROCESS_AT)) {
        throw new IOException(path + " is damaged");
      }
      return file;
    }
  }

  boolean isMapped(int address) {
    return address < map.capacity();
  }

  StampKind kind() {
    return map.getInt(KIND_AT) == 1 ? StampKind.DIRECT : StampKind.VECTOR;
  }

  long openedMillis() {
    return map.getLong(OPENED_AT);
  }

  /** The wall clock less the monotonic one, when the file was created. It is 0 in version 1. */
  long bootStartMillis() {
    return map.getLong(BOOT_START_AT);
  }

  /** An older probe could not find it in the {@link Archive}, nor bear its being moved there. */
  boolean isArchivable() {
    return map.getLong(ARCHIVABLE_AT) == 1;
  }

  /** From now on the file may have this version's marks, which an older reader must not miss. */
  void markOpened() {
    if (map.getInt(VERSION_AT) < FIRST_VERSION_WITH_CHECKSUMS) {
      release(FIRST_CHECKED_AT, spilled() / BLOCK_BYTES);
    }
    map.putInt(VERSION_AT, VERSION);
    release(ARCHIVABLE_AT, 1);
  }

  boolean isProbeSureToLockPlainly() {
    return map.getInt(VERSION_AT) >= FIRST_VERSION_WITH_PLAIN_LOCKS;
  }

  /** A reader asks only about a block that it has seen to be {@link #spilled}. */
  boolean hasChecksum(long block) {
    boolean hasAny = map.getInt(VERSION_AT) >= FIRST_VERSION_WITH_CHECKSUMS;
    VarHandle.acquireFence(); // An upgrade stores the version last.
    return hasAny && block >= acquire(FIRST_CHECKED_AT);
  }

  /** Either this sees a child's report, or that child sees this mark and fails. */
  public boolean beginEnding() {
    WORDS.setVolatile(map, ENDING_AT, 1L);
    return hasUnrecorded();
  }

  /** Whether a change went unrecorded, after a close or in a forked child, with no GAP as yet. */
  boolean hasUnrecorded() {
    return (long) WORDS.getVolatile(map, UNRECORDED_AT) != 0;
  }

  public void setUnrecorded(boolean unrecorded) {
    WORDS.setVolatile(map, UNRECORDED_AT, unrecorded ? 1L : 0L);
  }

  public void markHeardLate() {
    release(HEARD_LATE_AT, 1);
  }

  boolean wasHeardLate() {
    return acquire(HEARD_LATE_AT) != 0;
  }

  void clearHeardLate() {
    release(HEARD_LATE_AT, 0);
  }

  long lifeStart() {
    return acquire(LIFE_START_AT);
  }

  void setLifeStart(long length) {
    release(LIFE_START_AT, length);
  }

  boolean isForked() {
    return map.getLong(FORKED_AT) != 0;
  }

  String process() {
    return text(PROCESS_AT);
  }

  /** A container may have a boot id of its own, and then the time of the boot decides. */
  boolean isFromThisBoot() throws IOException {
    String boot = Host.boot();
    if (text(BOOT_AT).equals(boot) || acquire(SEEN_IN_BOOT_AT) == Hash.of(0, boot)) {
      return true;
    }
    return (map.getLong(OWN_BOOT_ID_AT) != 0 || Host.hasOwnBootId())
        && Math.abs(bootStartMillis() - Host.bootStartMillis()) <= SAME_START_MILLIS;
  }

  void markSeenInThisBoot() throws IOException {
    release(SEEN_IN_BOOT_AT, Hash.of(0, Host.boot()));
  }

  /** A life that was never born does not count, so the next restart inherits what it was to. */
  long lastAliveMicros() {
    long unbornAfter = acquire(UNBORN_AFTER_AT);
    return unbornAfter != 0 ? unbornAfter - 1 : Math.max(wall(commitWord()), lastSeenMicros());
  }

  /** The latest that its process can have lived. It may have done so unseen until a sealer came. */
  long deadByMicros() {
    boolean settled = length() == 0 || state().ended();
    return Math.max(
        lastAliveMicros(), settled ? acquire(FOUND_DEAD_AT) : WallClock.SYSTEM.getAsLong());
  }

  /** Call before a seal. */
  void setFoundDeadMicros(long wallMicros) {
    release(FOUND_DEAD_AT, wallMicros);
  }

  /** Call before the first record of an unborn life. */
  void markUnborn() {
    release(UNBORN_AFTER_AT, lastAliveMicros() + 1);
  }

  void markBorn() {
    release(UNBORN_AFTER_AT, 0);
  }

  /** Call after the RESTART by which a namesake ends it. */
  void markEndedAsDouble() {
    release(ENDED_AS_DOUBLE_AT, state().time());
  }

  /** Whether nothing has happened to it since a namesake ended it. */
  boolean isEndedAsDouble() {
    WriterState state = state();
    return state.ended()
        && state.time() > 0
        && state.time() == acquire(ENDED_AS_DOUBLE_AT)
        && !hasUnrecorded()
        && !wasHeardLate();
  }

  /** The bytes of history that have been published. */
  long length() {
    return commitWord() >>> 1;
  }

  long commitWord() {
    return acquire(COMMIT_AT);
  }

  /** The same, in one order with this thread's earlier atomic instructions. */
  long latestCommitWord() {
    return (long) WORDS.getVolatile(map, COMMIT_AT);
  }

  /** Whether the wall clock has been read for a record that is not among so many bytes. */
  boolean hasTimedBeyond(long length) {
    // In a gap the records are dropped, and no interval is open.
    return acquire(Tail.TIMING_AT) > length && !state().dropping();
  }

  SpoolReader.Timing timing() {
    long commit = commitWord();
    long wall = wall(commit);
    boolean dropping = state().dropping();
    VarHandle.acquireFence(); // A later commit may have changed those, but then it shows below.
    long readAt = acquire(Tail.TIMING_AT);
    return new SpoolReader.Timing(commit >>> 1, readAt, wall, dropping || readAt > commit >>> 1);
  }

  /** Bytes below this have left the slots; those not yet released are in overflow files. */
  long spilled() {
    return acquire(SPILLED_AT);
  }

  void raiseSpilled(long offset) {
    raise(SPILLED_AT, offset);
  }

  /** Bytes below this are confirmed by the cluster and need not be kept. */
  long released() {
    return acquire(RELEASED_AT);
  }

  void setReleased(long offset) {
    release(RELEASED_AT, offset);
  }

  /** When a shipper last saw a process of this history alive, or 0. */
  long lastSeenMicros() {
    return acquire(LAST_SEEN_AT);
  }

  void setLastSeenMicros(long wallMicros) {
    release(LAST_SEEN_AT, wallMicros);
  }

  public ByteBuffer map() {
    return map;
  }

  /** Commits as {@link Tail} does, but on several threads, any of which may be late. */
  void commitRacing(long before, long commitWord, long time, long position, long wall) {
    int at = stateAt(commitWord);
    raise(at, time);
    raise(at + POSITION, position);
    raise(at + WALL, wall);
    WORDS.compareAndSet(map, COMMIT_AT, before, commitWord);
  }

  long time(long commitWord) {
    return map.getLong(stateAt(commitWord));
  }

  long position(long commitWord) {
    return map.getLong(stateAt(commitWord) + POSITION);
  }

  long wall(long commitWord) {
    return map.getLong(stateAt(commitWord) + WALL);
  }

  boolean isTainted(long commitWord) {
    return (map.getLong(stateAt(commitWord) + COUNTS) & TAINTED) != 0;
  }

  /** The last committed state. It may be torn while a writer is at work. */
  WriterState state() {
    long commitWord = commitWord();
    long counts = map.getLong(stateAt(commitWord) + COUNTS);
    return new WriterState(
        time(commitWord),
        position(commitWord),
        wall(commitWord),
        (int) (counts >>> 32),
        (int) counts >>> FLAGS_SHIFT,
        (counts & DROPPING) != 0,
        (counts & TAINTED) != 0,
        (counts & ENDED) != 0);
  }

  /** Returns once the header is on disk. */
  void syncHeader() {
    ((MappedByteBuffer) map).force(0, SLOTS_AT);
  }

  public void saveEntry(int index, long history, long time) {
    int at = ENTRIES_AT + index * ENTRY_BYTES;
    WORDS.set(map, at + 8, time);
    release(at, history | ENTRY_PRESENT);
  }

  /** Hands the saved vector clock to a successor, in the order of its indexes. */
  void bequeathEntries(RecordingProbe successor) {
    for (int at = ENTRIES_AT; at < map.capacity() && map.getLong(at) != 0; at += ENTRY_BYTES) {
      successor.inheritEntry(map.getLong(at) & ~ENTRY_PRESENT, map.getLong(at + 8));
    }
  }

  int slotOf(long block) {
    return map.get(SLOT_TABLE_AT + (int) (block % SLOTS)) & (SLOTS - 1);
  }

  /** Where in the file a history offset lies, while its block is in a slot. */
  int addressOf(long offset) {
    return SLOTS_AT + slotOf(offset / BLOCK_BYTES) * BLOCK_BYTES + (int) (offset % BLOCK_BYTES);
  }

  static int slotAt(int address) {
    return (address - SLOTS_AT) / BLOCK_BYTES;
  }

  /** The first block that is still in a slot. */
  long firstKeptBlock() {
    return Math.max(released(), spilled()) / BLOCK_BYTES;
  }

  void put(int address, byte[] bytes, int from, int count) {
    map.put(address, bytes, from, count);
  }

  void get(int address, byte[] into, int at, int count) {
    map.get(address, into, at, count);
  }

  private long acquire(int at) {
    long value = (long) WORDS.get(map, at);
    VarHandle.acquireFence();
    return value;
  }

  /** Stores after all earlier stores, and before all later ones. */
  private void release(int at, long value) {
    VarHandle.releaseFence();
    WORDS.set(map, at, value);
    VarHandle.storeStoreFence();
  }

  private void raise(int at, long value) {
    long found;
    do {
      found = (long) WORDS.getVolatile(map, at);
    } while (found < value && !WORDS.compareAndSet(map, at, found, value));
  }

  private boolean hasText(int at) {
    return map.getInt(at) >= 0 && map.getInt(at) <= HistoryFormat.MAX_TEXT_BYTES;
  }

  private String text(int at) {
    byte[] bytes = new byte[map.getInt(at)];
    map.get(at + Integer.BYTES, bytes);
    return new String(bytes, UTF_8);
  }

  private static void putText(ByteBuffer content, int at, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    content.putInt(at, bytes.length).put(at + Integer.BYTES, bytes);
  }

  static int size(StampKind kind) {
    return ENTRIES_AT + (kind == StampKind.VECTOR ? PeerTable.CAPACITY * ENTRY_BYTES : 0);
  }
}

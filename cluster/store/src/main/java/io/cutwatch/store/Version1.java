package io.cutwatch.store;

import io.cutwatch.model.HistoryIds;
import io.cutwatch.store.bytes.Memtable;
import io.cutwatch.store.bytes.RecentBytes;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.Records;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.store.partitions.Segment;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Encoder;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the files of store format 1 into the present format's. That format has a file for each
 * history, a manifest of their lengths, and a log of pieces.
 *
 * <p>What a manifest calls confirmed goes into segments. The rest becomes the pages of a new
 * stream, which is confirmed like any other, once a peer has fetched it. Each old file goes as soon
 * as its bytes are durable elsewhere, so a migration that is cut short is taken up at the next
 * start.
 */
final class Version1 {
  /**
   * One history's file: blocks, each with a CRC-32C. That of a last, partial block is kept here.
   */
  private record HistoryFile(
      String file, long history, long confirmed, long length, int lastChecksum) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record LoggedPiece(String run, long history, long offset, byte[] bytes) {}

  private record Group(String run, int group) {}

  private static final Logger LOG = LoggerFactory.getLogger(Version1.class);
  private static final int VERSION = 1;
  private static final int BLOCK_BYTES = 4092;
  private static final int STRIDE = BLOCK_BYTES + Integer.BYTES;
  private static final int BLOCKS_PER_READ = 64;
  private static final int PAGE_BYTES = 128 << 10;
  private static final int PIECES_PER_TRANSPOSITION = 100_000;
  private static final long SEGMENT_BYTES = 32 << 20;

  private final Disk disk;
  private final StoreCatalog catalog;
  private final Map<Group, List<HistoryFile>> files = new LinkedHashMap<>();
  private final Map<Group, RecentBytes> unconfirmed = new LinkedHashMap<>();
  private final PageBuilder piece = new PageBuilder();
  private long pieces;

  Version1(Disk disk, StoreCatalog catalog) {
    this.disk = disk;
    this.catalog = catalog;
  }

  void migrate() throws IOException {
    List<String> logs =
        disk.list("").stream().filter(name -> name.matches("log-[0-9]{12}|spare-log")).toList();
    Set<String> old = new TreeSet<>(logs);
    Set<String> damaged = new HashSet<>();
    for (String directory : disk.list("")) {
      if (directory.startsWith(RunStorage.DIRECTORY_PREFIX)) {
        disk.list(directory).stream()
            .filter(name -> name.matches("[0-9a-f]{12}|manifest|trimmed"))
            .forEach(name -> old.add(directory + "/" + name));
        readStarts(directory);
        String manifest = directory + "/manifest";
        if (Records.readAll(disk, manifest, VERSION, 0, this::readManifest) < disk.size(manifest)) {
          old.stream().filter(file -> file.startsWith(directory)).forEach(damaged::add);
        }
      }
    }
    if (old.isEmpty()) {
      return;
    }
    LOG.info("Converting the store from format 1");
    for (Map.Entry<Group, List<HistoryFile>> group : files.entrySet()) {
      for (HistoryFile file : group.getValue()) {
        read(
            file,
            file.confirmed(),
            file.length(),
            (offset, bytes, start, length) ->
                addPiece(group.getKey().run(), file.history(), offset, bytes, start, length));
      }
    }
    for (String log : logs) {
      if (!log.equals("spare-log")
          && Records.readSound(disk, log, VERSION, 0, Version1::isLogRecord, this::readLogRecord)) {
        damaged.add(log);
      }
    }
    logPages();
    for (Map.Entry<Group, List<HistoryFile>> group : files.entrySet()) {
      fileConfirmed(
          catalog.partition(group.getKey().run(), group.getKey().group()), group.getValue());
    }
    for (String file : old) {
      if (damaged.contains(file) && disk.size(file) > 0) {
        setAside(file);
      } else {
        disk.delete(file);
      }
    }
  }

  private void setAside(String file) throws IOException {
    String aside = "set-aside-format-1-" + file.replace('/', '-');
    LOG.warn("Damage kept some of {} from being converted. It is kept as {}", file, aside);
    disk.rename(file, aside);
    disk.syncDirectory("");
  }

  private void readStarts(String directory) throws IOException {
    Map<RunStorage, Map<Long, Long>> found = new HashMap<>();
    Records.readAll(
        disk,
        directory + "/trimmed",
        VERSION,
        0,
        record -> found.put(catalog.findOrMakeRun(record.text()), RunStorage.readStarts(record)));
    for (Map.Entry<RunStorage, Map<Long, Long>> run : found.entrySet()) {
      Map<Long, Long> starts = run.getKey().startsAfter(run.getValue());
      run.getKey().writeStarts(disk, starts);
      catalog.setStarts(run.getKey(), starts);
    }
  }

  private void readManifest(Decoder record) {
    RunStorage run = catalog.findOrMakeRun(record.text());
    while (record.hasMore()) {
      long history = record.number();
      String file = run.directory + "/" + HistoryIds.format(history);
      long confirmed = record.length();
      long length = record.length();
      files
          .computeIfAbsent(
              new Group(run.name, Placement.groupOf(history)), group -> new ArrayList<>())
          .add(
              new HistoryFile(
                  file, history, Math.min(confirmed, length), length, (int) record.signed()));
    }
  }

  private static boolean isLogRecord(Decoder record) {
    try {
      return !piecesOf(record).isEmpty();
    } catch (MalformedException e) {
      return false;
    }
  }

  private void readLogRecord(Decoder record) {
    piecesOf(record)
        .forEach(
            each ->
                addPiece(each.run, each.history, each.offset, each.bytes, 0, each.bytes.length));
  }

  private static List<LoggedPiece> piecesOf(Decoder record) {
    List<LoggedPiece> pieces = new ArrayList<>();
    String run = "";
    while (record.hasMore()) {
      run = record.flag() ? record.text() : run;
      if (run.isEmpty()) {
        throw new MalformedException("a record of the log names no run");
      }
      pieces.add(new LoggedPiece(run, record.number(), record.length(), record.bytes()));
    }
    return pieces;
  }

  private void addPiece(
      String run, long history, long offset, byte[] bytes, int start, int length) {
    RecentBytes all =
        unconfirmed.computeIfAbsent(
            new Group(run, Placement.groupOf(history)),
            group -> new RecentBytes(catalog.pool, null));
    all.add(
        piece.add(history, offset, Arrays.copyOfRange(bytes, start, start + length), 0).build());
    if (++pieces % PIECES_PER_TRANSPOSITION == 0) {
      unconfirmed.values().forEach(RecentBytes::transpose);
    }
  }

  private void logPages() throws IOException {
    List<Stretch> stretches = new ArrayList<>();
    for (Map.Entry<Group, RecentBytes> group : unconfirmed.entrySet()) {
      List<Page> pages = paginate(group.getValue().freeze());
      var id = new StreamId(group.getKey().run(), group.getKey().group(), digest(pages));
      for (int i = 0; i < pages.size(); i++) {
        stretches.add(new Stretch(id, 0, i, List.of(pages.get(i))));
      }
    }
    unconfirmed.clear();
    long number = LogFile.on(disk).stream().mapToLong(file -> file.number() + 1).max().orElse(0);
    LogFile log = new LogFile(number, 0);
    try (Disk.OpenFile file = disk.open(log.name())) {
      log.append(disk, file, stretches, new Encoder());
    }
  }

  private static List<Page> paginate(Memtable table) throws IOException {
    List<Page> pages = new ArrayList<>();
    PageBuilder page = new PageBuilder();
    table.forEach(
        (history, offset, bytes, start, length) -> {
          page.add(history, offset, Arrays.copyOfRange(bytes, start, start + length), 0);
          if (page.size() >= PAGE_BYTES) {
            pages.add(page.build());
          }
        });
    pages.add(page.build());
    table.free();
    return pages;
  }

  /** Names a stream by its pages, so that streams of one name are the same on every store. */
  private static long digest(List<Page> pages) {
    MessageDigest digest = RunStorage.sha256();
    pages.forEach(page -> digest.update(page.bytes(), 0, page.length()));
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  private void fileConfirmed(Partition partition, List<HistoryFile> histories) throws IOException {
    histories.sort(Comparator.comparingLong(HistoryFile::history));
    for (int from = 0, to = 0; from < histories.size(); from = to) {
      for (long bytes = 0; to < histories.size() && bytes < SEGMENT_BYTES; to++) {
        bytes += histories.get(to).confirmed() - partition.run.start(histories.get(to).history());
      }
      List<HistoryFile> batch = histories.subList(from, to);
      partition.files.add(
          segment -> {
            for (HistoryFile file : batch) {
              read(
                  file,
                  partition.run.start(file.history()),
                  file.confirmed(),
                  (offset, bytes, start, length) ->
                      segment.addUnlessFiled(file.history(), offset, bytes, start, length));
            }
          });
      for (HistoryFile file : batch) {
        disk.delete(file.file());
      }
    }
  }

  /** Passes on the bytes between two offsets, less those of blocks that are damaged or missing. */
  private void read(HistoryFile file, long from, long to, Memtable.Sink<IOException> sink)
      throws IOException {
    long size = disk.size(file.file());
    CRC32C checksum = new CRC32C();
    ByteBuffer raw = ByteBuffer.allocate(0);
    for (long block = from / BLOCK_BYTES;
        block * BLOCK_BYTES < to && block * STRIDE < size;
        block++) {
      if (!raw.hasRemaining()) {
        long position = block * STRIDE;
        raw =
            ByteBuffer.wrap(
                disk.read(
                    file.file(),
                    position,
                    (int) Math.min(size - position, BLOCKS_PER_READ * STRIDE)));
      }
      long offset = block * BLOCK_BYTES;
      int length = (int) Math.min(BLOCK_BYTES, file.length() - offset);
      int at = raw.position();
      if (raw.remaining() < (length == BLOCK_BYTES ? STRIDE : length)) {
        return;
      }
      raw.position(Math.min(raw.limit(), at + STRIDE));
      Segment.beginChecksum(checksum, file.history(), offset);
      checksum.update(raw.array(), at, length);
      int expected = length == BLOCK_BYTES ? raw.getInt(at + length) : file.lastChecksum();
      long first = Math.max(from, offset);
      if ((int) checksum.getValue() == expected && first < to) {
        sink.accept(
            first,
            raw.array(),
            at + (int) (first - offset),
            (int) (Math.min(to, offset + length) - first));
      }
    }
  }
}

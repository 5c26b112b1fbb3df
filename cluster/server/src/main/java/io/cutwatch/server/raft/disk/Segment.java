package io.cutwatch.server.raft.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.log.EntryPrint;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * The sound part of one file of Ratis's log: a header, then entries, each with its length before it
 * and a CRC-32C after it. Ratis's own reader cannot tell an error of the disk from a torn end.
 *
 * @param end the index of the last sound entry; {@code start - 1} if there is none
 * @param length the bytes up to there
 * @param exact nothing follows them
 * @param unreadable an error of the disk hides the rest of this open segment
 * @param terms the term of each entry whose term is not that of the one before, by index
 */
record Segment(
    Path file,
    long start,
    long end,
    int length,
    boolean exact,
    boolean unreadable,
    Map<Long, Long> terms,
    List<LogEntryProto> configurations,
    List<EntryPrint> prints) {
  private static final Pattern NAME =
      Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");
  private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
  private static final int BLOCK_BYTES = 4096;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Bytes(byte[] bytes, boolean cut) {}

  /** The files of a log, oldest first. */
  static List<Path> list(Path directory) throws IOException {
    return Directories.list(directory).stream()
        .filter(file -> NAME.matcher(file.toFile().getName()).matches())
        .sorted(Comparator.comparingLong(Segment::namedStart))
        .toList();
  }

  static boolean isOpen(Path file) {
    return name(file).group(1) != null;
  }

  private static long namedStart(Path file) {
    return Long.parseLong(name(file).group(isOpen(file) ? 1 : 2));
  }

  static long namedEnd(Path file) {
    return isOpen(file) ? Long.MAX_VALUE : Long.parseLong(name(file).group(3));
  }

  private static Matcher name(Path file) {
    Matcher name = NAME.matcher(file.toFile().getName());
    if (!name.matches()) {
      throw new IllegalArgumentException("not a segment: " + file);
    }
    return name;
  }

  /** Throws only if the file cannot be read. */
  static Segment read(Path file) throws IOException {
    return parse(file, load(file));
  }

  /** What a failed sync did not write may be unreadable, once it has left the cache. */
  private static Bytes load(Path file) throws IOException {
    try {
      return new Bytes(Files.readAllBytes(file), false);
    } catch (IOException e) {
      if (!isOpen(file)) {
        throw e;
      }
      return new Bytes(readableStart(file), true);
    }
  }

  private static byte[] readableStart(Path file) throws IOException {
    var start = new ByteArrayOutputStream();
    byte[] block = new byte[BLOCK_BYTES];
    try (InputStream in = Files.newInputStream(file)) {
      try {
        for (int count = in.read(block); count > 0; count = in.read(block)) {
          start.write(block, 0, count);
        }
      } catch (IOException e) {
        return start.toByteArray();
      }
    }
    return start.toByteArray();
  }

  private static Segment parse(Path file, Bytes read) throws IOException {
    byte[] bytes = read.bytes();
    long start = namedStart(file);
    long namedEnd = namedEnd(file);
    var terms = new TreeMap<Long, Long>();
    List<LogEntryProto> configurations = new ArrayList<>();
    List<EntryPrint> prints = new ArrayList<>();
    long end = start - 1;
    int length = 0;
    if (Arrays.equals(HEADER, Arrays.copyOf(bytes, HEADER.length))) {
      CodedInputStream in = CodedInputStream.newInstance(bytes);
      in.skipRawBytes(HEADER.length);
      while (end < namedEnd) {
        LogEntryProto entry = nextEntry(in, bytes);
        if (entry == null || entry.getIndex() != end + 1) {
          break;
        }
        end++;
        prints.add(EntryPrint.of(entry));
        length = in.getTotalBytesRead();
        if (terms.isEmpty() || terms.lastEntry().getValue() != entry.getTerm()) {
          terms.put(end, entry.getTerm());
        }
        if (entry.hasConfigurationEntry()) {
          configurations.add(entry);
        }
      }
    }
    return new Segment(
        file,
        start,
        end,
        length,
        length == bytes.length,
        read.cut(),
        terms,
        configurations,
        prints);
  }

  /** Null at the end of the file, and at padding, a torn entry or damage. */
  private static @Nullable LogEntryProto nextEntry(CodedInputStream in, byte[] bytes)
      throws IOException {
    int from = in.getTotalBytesRead();
    try {
      byte[] entry = in.readByteArray();
      var sum = new CRC32C();
      sum.update(bytes, from, in.getTotalBytesRead() - from);
      int stored = ByteBuffer.wrap(in.readRawBytes(Integer.BYTES)).getInt();
      return stored == (int) sum.getValue() ? LogEntryProto.parseFrom(entry) : null;
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  boolean isEmpty() {
    return end < start;
  }

  /** It is closed, and lacks entries that its name promises. */
  boolean isShort() {
    return !isOpen(file) && end < namedEnd(file);
  }

  /**
   * Writes the sound part into a new file. After a failed sync, Linux serves the old one from its
   * cache but never writes it; after a kill, it may not have written it yet.
   */
  void writeAnew() throws IOException {
    Bytes read = load(file);
    if (!parse(file, read).equals(this)) {
      throw new IOException(file + " has changed since it was read");
    }
    Directories.replace(file, Arrays.copyOf(read.bytes(), length));
  }

  /** Writes a closed segment with just this entry. */
  static void create(Path directory, LogEntryProto entry) throws IOException {
    var out = new ByteArrayOutputStream();
    entry.writeDelimitedTo(out);
    byte[] framed = out.toByteArray();
    var sum = new CRC32C();
    sum.update(framed);
    ByteBuffer bytes = ByteBuffer.allocate(HEADER.length + framed.length + Integer.BYTES);
    bytes.put(HEADER).put(framed).putInt((int) sum.getValue());
    Directories.replace(
        directory.resolve(closedName(entry.getIndex(), entry.getIndex())), bytes.array());
  }

  private static String closedName(long start, long end) {
    return "log_" + start + "-" + end;
  }

  /** Gives it the name of a closed segment with just these entries. */
  void close() throws IOException {
    Files.move(file, file.resolveSibling(closedName(start, end)));
  }
}

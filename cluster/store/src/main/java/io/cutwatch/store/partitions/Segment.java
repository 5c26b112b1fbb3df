package io.cutwatch.store.partitions;

import io.cutwatch.store.disk.Disk;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with confirmed bytes of one group of a run, sorted by history and offset. Its
 * extents are cut into blocks, each followed by a CRC-32C of its place and bytes. Then come its
 * {@link SegmentDirectory}, and that record's size in four bytes.
 *
 * @param number counts the files of the group
 * @param first with {@code last}, the numbers of the files whose place it takes, or its own
 */
public record Segment(String directory, int group, long first, long last, long number, long bytes) {
  public static final String DRAFT_SUFFIX = ".next";

  private static final Pattern NAME =
      Pattern.compile("segment-([0-9]{1,2})-([0-9]{1,18})-([0-9]{1,18})-([0-9]{1,18})");

  /** Null if the file is no segment. */
  public static @Nullable Segment parse(Disk disk, String directory, String name)
      throws IOException {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches() || Integer.parseInt(parts.group(1)) >= Placement.GROUPS) {
      return null;
    }
    return new Segment(
        directory,
        Integer.parseInt(parts.group(1)),
        Long.parseLong(parts.group(2)),
        Long.parseLong(parts.group(3)),
        Long.parseLong(parts.group(4)),
        disk.size(directory + "/" + name));
  }

  String file() {
    return directory + "/segment-" + group + "-" + first + "-" + last + "-" + number;
  }

  Segment withBytes(long size) {
    return new Segment(directory, group, first, last, number, size);
  }

  /** Starts the checksum of the block at an offset of a history. */
  public static void beginChecksum(CRC32C checksum, long history, long offset) {
    checksum.reset();
    checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(history).putLong(offset).array());
  }
}

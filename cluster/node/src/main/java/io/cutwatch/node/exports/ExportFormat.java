package io.cutwatch.node.exports;

import static java.nio.charset.StandardCharsets.US_ASCII;

/**
 * An export is a first line with its version, and then one gzip stream, whose checksum covers it
 * all. In that, each record starts with its kind. Numbers are big-endian, and bytes follow their
 * count.
 *
 * <pre>
 * CATALOG  the ledger's catalog with this run alone, in the ledger's own versioned form
 * ROW      a key and a value of the ledger's table
 * HISTORY  an id, the first offset that is kept, the length, and the last sighting
 * BYTES    the next bytes of that history
 * END
 * </pre>
 */
final class ExportFormat {
  static final String NAME = "cutwatch export ";
  static final String VERSION = "1\n";

  static final int CATALOG = 'C';
  static final int ROW = 'R';
  static final int HISTORY = 'H';
  static final int BYTES = 'B';
  static final int END = 'E';

  static final int BUFFER_BYTES = 64 << 10;

  private ExportFormat() {}

  static byte[] firstLine() {
    return (NAME + VERSION).getBytes(US_ASCII);
  }
}

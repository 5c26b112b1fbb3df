package io.cutwatch.server.raft;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Tells an entry from another at its index, by its random request id. Its term would not do, since
 * voters that are all restored from backups may use a term again.
 */
record EntryPrint(long index, long checksum) {
  static EntryPrint of(long index, ByteBuffer content) {
    var checksum = new CRC32C();
    checksum.update(content);
    return new EntryPrint(index, checksum.getValue());
  }
}

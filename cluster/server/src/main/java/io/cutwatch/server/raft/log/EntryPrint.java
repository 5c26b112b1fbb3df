package io.cutwatch.server.raft.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Tells an entry from another at its index, by its random request id. Its {@linkplain Eras era}
 * would not do where the voters were set back with their memory, since they then begin none.
 */
public record EntryPrint(long index, long checksum) {
  public static EntryPrint of(long index, ByteBuffer content) {
    var checksum = new CRC32C();
    checksum.update(content);
    return new EntryPrint(index, checksum.getValue());
  }

  public static EntryPrint of(LogEntryProto entry) {
    return of(
        entry.getIndex(), entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
  }
}

package io.cutwatch.server.raft.log;

import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Command.RecordAll;
import io.cutwatch.ledger.Command.RecordDetections;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the Raft log stores. Nearly all entries hold detections, which every node would parse with
 * cold code, so those are packed. The others are in the {@link Codec}'s form.
 *
 * <pre>
 * 66 | request | (run, watch id, (instance, detection, known)..., facts version)...
 * </pre>
 *
 * <p>Form 65, which releases up to 0.4.0 wrote, says neither what is known nor by which facts.
 *
 * @param command null for a barrier
 */
public record LogEntry(UUID request, @Nullable Command command) {
  public static final int MAX_BYTES = 15 << 20;

  /** No version of the codec's form will reach these. */
  private static final byte PACKED_UNDECIDED = 65;

  private static final byte PACKED = 66;

  public byte[] encode() {
    if (command instanceof RecordAll all) {
      return pack(all.parts());
    }
    return command instanceof RecordDetections part ? pack(List.of(part)) : Codec.encode(this);
  }

  private byte[] pack(List<RecordDetections> parts) {
    boolean decided =
        parts.stream()
            .flatMap(part -> part.detections().stream())
            .allMatch(found -> found.known() != null);
    var out = new Encoder().number(decided ? PACKED : PACKED_UNDECIDED);
    out.number(request.getMostSignificantBits()).number(request.getLeastSignificantBits());
    out.number(parts.size());
    for (RecordDetections part : parts) {
      out.text(part.run()).number(part.watchId()).number(part.detections().size());
      for (Encoded found : part.detections()) {
        out.text(found.instance()).bytes(found.bytes());
        if (decided) {
          out.flag(Boolean.TRUE.equals(found.known()));
        }
      }
      if (decided) {
        out.number(part.factsVersion());
      }
    }
    return out.toBytes();
  }

  /** False for what a later release has written. */
  static boolean hasKnownForm(byte[] bytes) {
    return isPacked(bytes) || Codec.knowsVersionOf(bytes);
  }

  private static boolean isPacked(byte[] bytes) {
    return bytes[0] == PACKED || bytes[0] == PACKED_UNDECIDED;
  }

  static LogEntry decode(byte[] bytes) {
    if (!isPacked(bytes)) {
      return Codec.decode(bytes, LogEntry.class);
    }
    var in = new Decoder(bytes);
    boolean decided = in.number() == PACKED;
    var request = new UUID(in.number(), in.number());
    List<RecordDetections> parts = new ArrayList<>();
    for (long partsLeft = in.number(); partsLeft > 0; partsLeft--) {
      String run = in.text(MAX_BYTES);
      long watchId = in.number();
      List<Encoded> detections = new ArrayList<>();
      for (long left = in.number(); left > 0; left--) {
        detections.add(new Encoded(in.text(MAX_BYTES), in.bytes(), decided ? in.flag() : null));
      }
      parts.add(
          decided
              ? new RecordDetections(run, watchId, detections, in.number())
              : new RecordDetections(run, watchId, detections));
    }
    return new LogEntry(request, new RecordAll(parts));
  }
}

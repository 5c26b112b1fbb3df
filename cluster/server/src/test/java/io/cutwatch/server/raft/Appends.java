package io.cutwatch.server.raft;

import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.transport.Frame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.MD5FileUtil;

/** What a leader sends to one follower, for tests that play the leader. */
record Appends(UUID group, long term, Seat from, Seat to) {
  private static final ClientId CLIENT = ClientId.randomId();

  /** The first entry of a log, which names the voters. */
  Frame opening(List<Seat> voters) {
    var configuration = RaftConfigurationProto.newBuilder();
    voters.forEach(seat -> configuration.addPeers(seat.toPeer().getRaftPeerProto()));
    return frame(
        startingAt(0)
            .setInitializing(!voters.contains(to))
            .addEntries(entry(0).setConfigurationEntry(configuration)));
  }

  /** For a follower that is known to hold so many entries. */
  Frame heartbeat(long held, long committed) {
    return frame(startingAt(held).setLeaderCommit(committed));
  }

  Frame batch(long first, int count, ByteString content) {
    AppendEntriesRequestProto.Builder request = startingAt(first);
    for (long index = first; index < first + count; index++) {
      var data =
          StateMachineLogEntryProto.newBuilder()
              .setLogData(content)
              .setClientId(CLIENT.toByteString())
              .setCallId(index);
      request.addEntries(entry(index).setStateMachineLogEntry(data));
    }
    return frame(request);
  }

  /** A chunk of a snapshot, with one whole file. */
  Frame snapshotChunk(String transfer, int number, long index, boolean last) {
    return snapshotChunk(transfer, number, index, last, "file-" + number, new byte[] {'x'});
  }

  /** All the chunks of the snapshot in this directory. */
  List<Frame> snapshot(Path directory, long index) throws IOException {
    String transfer = UUID.randomUUID().toString();
    List<Path> files = Directories.list(directory);
    List<Frame> chunks = new ArrayList<>();
    for (Path file : files) {
      boolean last = chunks.size() == files.size() - 1;
      String name = file.toFile().getName();
      chunks.add(
          snapshotChunk(transfer, chunks.size(), index, last, name, Files.readAllBytes(file)));
    }
    return chunks;
  }

  private Frame snapshotChunk(
      String transfer, int number, long index, boolean last, String name, byte[] content) {
    var file =
        FileChunkProto.newBuilder()
            .setFilename("sm/%d_%d/%s".formatted(term, index, name))
            .setData(ByteString.copyFrom(content))
            .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(content)))
            .setDone(true);
    var chunk =
        InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
            .setRequestId(transfer)
            .setRequestIndex(number)
            .setTermIndex(TermIndexProto.newBuilder().setTerm(term).setIndex(index))
            .addFileChunks(file)
            .setDone(last);
    var request =
        InstallSnapshotRequestProto.newBuilder()
            .setLeaderTerm(term)
            .setServerRequest(startingAt(0).getServerRequest())
            .setSnapshotChunk(chunk);
    return new Frame(Frame.Kind.SNAPSHOT, request.build().toByteArray());
  }

  private AppendEntriesRequestProto.Builder startingAt(long first) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setLeaderTerm(term)
            .setLeaderCommit(-1)
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFromUtf8(from.id()))
                    .setReplyId(ByteString.copyFromUtf8(to.id()))
                    .setRaftGroupId(
                        RaftGroupIdProto.newBuilder()
                            .setId(RaftGroupId.valueOf(group).toByteString())));
    if (first > 0) {
      request.setPreviousLog(TermIndexProto.newBuilder().setTerm(term).setIndex(first - 1));
    }
    return request;
  }

  private LogEntryProto.Builder entry(long index) {
    return LogEntryProto.newBuilder().setTerm(term).setIndex(index);
  }

  private static Frame frame(AppendEntriesRequestProto.Builder request) {
    return new Frame(Frame.Kind.APPEND, request.build().toByteArray());
  }
}

package io.cutwatch.load.rig;

import io.cutwatch.api.Json;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The connection between a soak and an agent: calls of {@link Host}, as a length and then JSON. */
final class AgentWire implements AutoCloseable {
  static final int VERSION = 5;
  private static final int MAX_BYTES = 32 << 20;

  /** All that an agent can be asked to do. */
  enum Call {
    MEASURE,
    SHIPPERS,
    LAUNCH,
    CONNECT,
    BEGIN,
    PAUSE,
    WAKE,
    CLOCK,
    SAMPLE,
    STOP,
    USAGE,
    START_PROFILE,
    MARK_PROFILE,
    FINISH_PROFILE
  }

  /** A call, with the one argument that it takes, if any. */
  record Request(
      int version,
      Call call,
      Host.@Nullable Share share,
      List<String> nodes,
      Map<Integer, String> peers,
      long number) {}

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;

  AgentWire(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    in = new DataInputStream(socket.getInputStream());
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  void limitWait(int millis) throws IOException {
    socket.setSoTimeout(millis);
  }

  void write(@Nullable Object value) throws IOException {
    byte[] json = Json.MAPPER.writeValueAsBytes(value);
    out.writeInt(json.length);
    out.write(json);
    out.flush();
  }

  <T> @Nullable T read(Class<T> type) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > MAX_BYTES) {
      throw new IOException("the peer speaks another protocol, or only one side has a credential");
    }
    return Json.MAPPER.readValue(in.readNBytes(length), type);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

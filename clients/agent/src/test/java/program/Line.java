package program;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** One end of a connection, by any of the transports. */
interface Line {
  void write(byte[] bytes) throws Exception;

  /** Returns -1 at the end of the stream. */
  int read(byte[] into) throws Exception;

  void close() throws Exception;

  void shutdownOutput() throws Exception;

  default void sendFile(Path file) throws Exception {
    write(Files.readAllBytes(file));
  }

  /** Writes only as much as the kernel takes at once. */
  default int offer(byte[] bytes) throws IOException {
    throw new UnsupportedOperationException();
  }

  default int available() throws IOException {
    throw new UnsupportedOperationException();
  }

  default Socket socket() {
    throw new UnsupportedOperationException();
  }

  /** Its listener is bound. */
  interface Listener {
    Line accept() throws Exception;
  }
}

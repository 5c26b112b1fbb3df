package io.cutwatch.load.worker;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;

/** Carries batches to a loop in another JVM over TCP, each as a length and then its bytes. */
final class Bridge {
  private static final int BACKLOG = 4096;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final long PAUSE_NANOS = 2_000_000;

  private Bridge() {}

  /** Returns the port. It listens for as long as the JVM lives. */
  static int listen(InetAddress address, BatchQueue arrivals) throws IOException {
    ServerSocket listener = new ServerSocket(0, BACKLOG, address);
    Threads.startOne(
        listener,
        open -> {
          while (true) {
            Threads.startOne(open.accept(), socket -> read(socket, arrivals));
          }
        });
    return listener.getLocalPort();
  }

  static BatchQueue dial(InetSocketAddress address) throws IOException {
    BatchQueue departures = new BatchQueue();
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.setTcpNoDelay(true);
    Threads.startOne(socket, open -> write(open, departures));
    return departures;
  }

  private static void read(Socket socket, BatchQueue arrivals) {
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES))) {
      while (true) {
        byte[] batch = new byte[in.readInt()];
        in.readFully(batch);
        arrivals.add(batch);
        while (arrivals.isBackedUp()) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
      }
    } catch (IOException peerHasStopped) {
      // The soak learns of a worker's death from the worker's own host.
    }
  }

  private static void write(Socket socket, BatchQueue departures) {
    try (DataOutputStream out =
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES))) {
      while (true) {
        for (byte[] batch : departures.takeAll()) {
          out.writeInt(batch.length);
          out.write(batch);
        }
        out.flush();
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    } catch (IOException peerHasStopped) {
      // As for reading.
    }
  }
}

package io.cutwatch.agent.tcp;

import io.cutwatch.agent.notices.Connection;
import java.io.FileDescriptor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the connection of a socket on a named port, by its descriptor's number. */
final class SocketTable {
  private volatile Slot[] byNumber = new Slot[1024];

  /** A number may since have gone to another socket or a file. */
  private record Slot(@Nullable Object socket, Connection connection) {}

  @Nullable Connection get(@Nullable Object socket) throws Throwable {
    int number = socket == null ? -1 : Descriptors.number(socket);
    Slot[] slots = byNumber;
    Slot slot = number >= 0 && number < slots.length ? slots[number] : null;
    if (slot != null && slot.socket == null && !(socket instanceof FileDescriptor)) {
      put(number, socket, slot.connection);
      return slot.connection;
    }
    return slot != null && slot.socket == socket ? slot.connection : null;
  }

  /**
   * @param socket null if Netty has accepted it, and has yet to make an object for it
   */
  synchronized void put(int number, @Nullable Object socket, Connection connection) {
    Slot[] slots = number < byNumber.length ? byNumber : Arrays.copyOf(byNumber, 2 * number);
    if (slots[number] != null && slots[number].connection != connection) {
      slots[number].connection.forget();
    }
    slots[number] = new Slot(socket, connection);
    byNumber = slots;
  }
}

package io.cutwatch.os;

import java.util.concurrent.ThreadFactory;

/** Threads that do not keep the JVM alive, each named for its role. */
public final class Daemons {
  private Daemons() {}

  public static ThreadFactory named(String role) {
    return task -> {
      Thread thread = new Thread(task, "cutwatch-" + role);
      thread.setDaemon(true);
      return thread;
    };
  }

  public static Thread start(String role, Runnable task) {
    Thread thread = named(role).newThread(task);
    thread.start();
    return thread;
  }
}

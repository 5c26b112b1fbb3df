package io.cutwatch.load.rig;

import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Calls many hosts at once. */
public final class Hosts {
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Daemons.named("host-call"));

  public interface Call<H, T> {
    T on(H host) throws IOException;
  }

  interface Order {
    void to(Host host) throws IOException;
  }

  private Hosts() {}

  static void tellEach(List<Host> hosts, Order order) throws IOException {
    onEach(
        hosts,
        host -> {
          order.to(host);
          return host;
        });
  }

  /** Fails as soon as one host does, since the others may be waiting for that one. */
  public static <H, T> List<T> onEach(List<H> hosts, Call<H, T> call) throws IOException {
    CompletionService<T> done = new ExecutorCompletionService<>(THREADS);
    List<Future<T>> calls = hosts.stream().map(host -> done.submit(() -> call.on(host))).toList();
    try {
      for (int left = calls.size(); left > 0; left--) {
        done.take().get();
      }
      List<T> results = new ArrayList<>();
      for (Future<T> result : calls) {
        results.add(result.get());
      }
      return results;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}

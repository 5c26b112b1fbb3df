package io.cutwatch.locks;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps stamps in Redis, in the sets {@code cutwatch:stamps:*}, through any client. */
public final class RedisStamps implements StampStore {
  /** A client's {@code EVAL}, such as {@code jedis::eval}. */
  public interface Eval {
    /** Sends the keys and arguments as plain text, and returns the reply as a list of strings. */
    Object eval(String script, List<String> keys, List<String> arguments) throws Exception;
  }

  private static final Duration KEPT = Duration.ofDays(7);

  private static final String SCRIPT =
      """
      redis.call('SADD', KEYS[1], ARGV[2])
      for i = 3, #ARGV do redis.call('SREM', KEYS[1], ARGV[i]) end
      redis.call('EXPIRE', KEYS[1], ARGV[1])
      return redis.call('SMEMBERS', KEYS[1])
      """;

  /** Code that gives each call a connection that no other disturbs. No client is a dependency. */
  private static final List<String> POOLS =
      List.of(
          "redis.clients.jedis.executors.ClusterCommandExecutor",
          "redis.clients.jedis.executors.DefaultCommandExecutor",
          "redis.clients.jedis.executors.RetryableCommandExecutor",
          "org.redisson.");

  private final Eval client;
  private final Set<Thread> calling = ConcurrentHashMap.newKeySet();
  private volatile boolean isThreadSafe;

  /**
   * For any client, even one connection that the program uses too. It is {@link #isThreadSafe} once
   * a call has stalled or failed in Redisson or in a pool of Jedis.
   */
  public RedisStamps(Eval client) {
    this(client, /* isThreadSafe= */ false);
  }

  private RedisStamps(Eval client, boolean isThreadSafe) {
    this.client = client;
    this.isThreadSafe = isThreadSafe;
  }

  /** Lends a thread-safe client to the wrapper's threads, so that no call holds the program up. */
  public static RedisStamps threadSafe(Eval client) {
    return new RedisStamps(client, /* isThreadSafe= */ true);
  }

  @Override
  public boolean isThreadSafe() {
    if (!isThreadSafe) {
      calling.forEach(thread -> learnFrom(thread.getStackTrace()));
    }
    return isThreadSafe;
  }

  private void learnFrom(StackTraceElement[] call) {
    for (StackTraceElement frame : call) {
      if (POOLS.stream().anyMatch(frame.getClassName()::startsWith)) {
        isThreadSafe = true;
      }
    }
  }

  private Object eval(String key, List<String> arguments) throws Exception {
    calling.add(Thread.currentThread());
    try {
      return client.eval(SCRIPT, List.of(key), arguments);
    } catch (Exception e) {
      learnFrom(e.getStackTrace());
      throw e;
    } finally {
      calling.remove(Thread.currentThread());
    }
  }

  @Override
  public List<String> exchange(String lock, String added, List<String> removed) throws Exception {
    List<String> arguments = new ArrayList<>(List.of(Long.toString(KEPT.toSeconds()), added));
    arguments.addAll(removed);
    Object reply = eval("cutwatch:stamps:" + lock, arguments);
    if (reply instanceof Collection<?> all && all.stream().allMatch(String.class::isInstance)) {
      return all.stream().map(String.class::cast).toList();
    }
    throw new IllegalStateException("the Redis client must give a list of strings, not " + reply);
  }
}

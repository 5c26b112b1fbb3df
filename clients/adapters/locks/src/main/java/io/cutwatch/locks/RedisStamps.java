package io.cutwatch.locks;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Keeps stamps in Redis, in the sets {@code cutwatch:stamps:*}, through any client. */
public final class RedisStamps implements StampStore {
  /** A client's {@code EVAL}, such as {@code jedis::eval}. */
  public interface Eval {
    /** Sends the keys and arguments as plain text, and returns the reply as a list of strings. */
    Object eval(String script, List<String> keys, List<String> arguments) throws Exception;
  }

  private static final Duration KEPT = Duration.ofDays(7);

  /**
   * A replica, or a server that has restarted, may lack the last stamps. So each set names the
   * server process that wrote it. Another server's name is shown to the holder, as a claim would
   * be.
   */
  private static final String SCRIPT =
      """
      local info = redis.pcall('INFO', 'server')
      local server = 'server:' .. (type(info) == 'string' and info:match('run_id:(%w+)') or '')
      redis.call('SADD', KEYS[1], ARGV[2], server)
      for i = 3, #ARGV do redis.call('SREM', KEYS[1], ARGV[i]) end
      redis.call('EXPIRE', KEYS[1], ARGV[1])
      local entries = {}
      for _, entry in ipairs(redis.call('SMEMBERS', KEYS[1])) do
        if entry ~= server then entries[#entries + 1] = entry end
      end
      return entries
      """;

  private final Eval client;
  private final boolean isThreadSafe;

  /**
   * For any client, even one connection that the program uses too. If Redis stalls, the program
   * waits for that client's timeout.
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
    return isThreadSafe;
  }

  @Override
  public List<String> exchange(String lock, String added, List<String> removed) throws Exception {
    List<String> arguments = new ArrayList<>(List.of(Long.toString(KEPT.toSeconds()), added));
    arguments.addAll(removed);
    Object reply = client.eval(SCRIPT, List.of("cutwatch:stamps:" + lock), arguments);
    if (reply instanceof Collection<?> all && all.stream().allMatch(String.class::isInstance)) {
      return all.stream().map(String.class::cast).toList();
    }
    throw new IllegalStateException("the Redis client must give a list of strings, not " + reply);
  }
}

package io.cutwatch.locks;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes the Redis clients that give each call a connection that no other call disturbs. */
final class PooledClients {
  /** By name, since the wrapper depends on no client. */
  private static final Set<String> CLASSES =
      Set.of(
          "redis.clients.jedis.JedisCluster",
          "redis.clients.jedis.JedisPool",
          "redis.clients.jedis.JedisPooled",
          "redis.clients.jedis.JedisSentinelPool",
          "redis.clients.jedis.JedisSentineled",
          "redis.clients.jedis.RedisClient",
          "redis.clients.jedis.RedisClusterClient",
          "redis.clients.jedis.RedisSentinelClient",
          "org.redisson.Redisson",
          "org.redisson.RedissonScript");

  private PooledClients() {}

  /** Whether a lambda has captured such clients and nothing else. False if that cannot be seen. */
  static boolean areAllThatIsUsedBy(RedisStamps.Eval eval) {
    Field[] captured = eval.getClass().getDeclaredFields();
    return eval.getClass().isSynthetic()
        && captured.length > 0
        && Arrays.stream(captured)
            .map(field -> valueOf(field, eval))
            .allMatch(value -> value != null && CLASSES.contains(value.getClass().getName()));
  }

  private static @Nullable Object valueOf(Field field, Object owner) {
    try {
      return field.trySetAccessible() ? field.get(owner) : null;
    } catch (IllegalAccessException | SecurityException hidden) {
      return null;
    }
  }
}

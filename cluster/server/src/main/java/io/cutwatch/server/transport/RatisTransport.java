package io.cutwatch.server.transport;

import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Plugs this package into Ratis, which makes it from the class's name. */
public final class RatisTransport implements RpcType {
  private static final String CALLS = "cutwatch.calls";

  /** Sets a server up to send through {@code calls}, and returns the parameters to give it. */
  public static Parameters choose(RaftProperties properties, RaftCalls calls) {
    RaftConfigKeys.Rpc.setType(properties, new RatisTransport());
    var parameters = new Parameters();
    parameters.put(CALLS, calls, RaftCalls.class);
    return parameters;
  }

  @Override
  public String name() {
    return RatisTransport.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new ServerFactory() {
      @Override
      public RpcType getRpcType() {
        return RatisTransport.this;
      }

      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return parameters.getNonNull(CALLS, RaftCalls.class);
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        RaftCalls calls = parameters.getNonNull(CALLS, RaftCalls.class);
        return new PromptAppender(server, leader, follower, calls.damageWatch());
      }
    };
  }
}

# ZooKeeper 3.9. The ports are those of the quorum and of elections.
ports: [2888, 3888]
rules:
  - raise: leading
    return: org.apache.zookeeper.server.quorum.Leader.startZkServer
    note: [epoch, $this.epoch]
  - lower: leading
    entry: org.apache.zookeeper.server.quorum.Leader.shutdown
    note: $1

  - raise: leads
    return: org.apache.zookeeper.server.quorum.Leader.startZkServer
    key: $this.epoch
  - lower: leads
    entry: org.apache.zookeeper.server.quorum.Leader.shutdown
    key: $this.epoch

  - gauge: committed
    entry: org.apache.zookeeper.server.quorum.Leader.commit
    key: $this.epoch
    value: $1
  - gauge: applied
    entry: org.apache.zookeeper.server.quorum.FollowerZooKeeperServer.commit
    key: $this.self.acceptedEpoch
    value: $1

# The controllers of Kafka 4.4. The port is that of their listener.
ports: [9093]
rules:
  - raise: leading
    write: org.apache.kafka.raft.QuorumState.state
    if: $value.name() == Leader
    note: [epoch, $value.epoch()]
  - lower: leading
    write: org.apache.kafka.raft.QuorumState.state
    if: $value.name() != Leader
    note: $value.name()

  - raise: leads
    return: org.apache.kafka.raft.QuorumState.transitionToLeader
    key: $result.epoch
  - lower: leads
    entry: org.apache.kafka.raft.LeaderState.close
    key: $this.epoch

  - gauge: committed
    write: org.apache.kafka.raft.LeaderState.highWatermark
    if: $value.isPresent()
    key: $this.epoch
    value: $value.get().offset()
  - gauge: applied
    return: org.apache.kafka.raft.FollowerState.updateHighWatermark
    if: $this.highWatermark.isPresent()
    key: $this.epoch
    value: $this.highWatermark.get().offset()

# A run of many watches got no base while it was behind

Seen in the fleet on starved cores: the racers surveyed for a minute at a time, and made no base.

**Cause.** A survey did one slice between two steps, and needs at least two for each watch. A checker that is behind takes about ten steps a second, and the asker waits for 60 s.

**Fix.** A survey gets an eighth of each step's time.

**Cost.** While it lasts, the backlog is checked a ninth more slowly. It is still put off for one retention.

**Test.** `NeedsRequestsTest`.

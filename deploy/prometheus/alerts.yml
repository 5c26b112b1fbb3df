# Every expression aggregates, since two nodes are scraped and both tell of the whole cluster.
groups:
  - name: cutwatch
    rules:
      - alert: CutwatchDetected
        expr: max by (project, run, watch) (cutwatch_watch_verdict{verdict="detected", expected="never-held"}) == 1
        labels: {severity: warning}
        annotations:
          summary: The watch {{ $labels.watch }} of the run {{ $labels.run }} has a detection
      - alert: CutwatchNotReached
        expr: max by (project, run, watch) (cutwatch_watch_verdict{verdict="never-held", expected="detected"}) == 1
        labels: {severity: warning}
        annotations:
          summary: The run {{ $labels.run }} never reached the state of the watch {{ $labels.watch }}
      - alert: CutwatchIncomplete
        expr: max by (project, run) (cutwatch_watch_verdict{verdict="incomplete"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The run {{ $labels.run }} has finished with gaps. cutwatch report names them
      - alert: CutwatchUnreachable
        expr: absent(up{job="cutwatch"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node answers Prometheus
      - alert: CutwatchNoLeader
        expr: max(cutwatch_node_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The ledger has no majority, so nothing is reported
      - alert: CutwatchNodeDown
        expr: max by (node) (cutwatch_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node {{ $labels.node }} does not answer
      - alert: CutwatchNodeProblem
        expr: max by (node) (cutwatch_node_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node {{ $labels.node }} has a problem. cutwatch status names it
      - alert: CutwatchCopiesMissing
        expr: max by (node) (cutwatch_node_missing_copies) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The node {{ $labels.node }} lacks its copies of {{ $value }} histories
      - alert: CutwatchDiskFilling
        expr: min by (node) (cutwatch_node_disk_full_seconds) < 2 * 3600
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.node }} will be full in {{ $value | humanizeDuration }}
      - alert: CutwatchZoneRisk
        expr: min(cutwatch_zone_risks) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster would not survive the loss of a zone. cutwatch status says why
      - alert: CutwatchShipperAway
        expr: max by (project, host) (cutwatch_host_connected) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The shipper of {{ $labels.host }} is away, so verdicts wait for it
      - alert: CutwatchHostProblem
        expr: max by (project, host) (cutwatch_host_problems) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A spool of {{ $labels.host }} is not shipped. cutwatch status says why
      - alert: CutwatchRunBehind
        expr: max by (run, cause) (cutwatch_run_behind_seconds) > 60
        labels: {severity: warning}
        annotations:
          summary: The run {{ $labels.run }} is behind. The cause is {{ $labels.cause }}

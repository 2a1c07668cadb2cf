# Prometheus alert rules for Tideline's nodes. docs/operations/monitoring.md says how to use them.
# A critical alert means that a node or shard serves no requests, or no writes.
groups:
  - name: tideline
    rules:
      - alert: TidelineNodeDown
        expr: up{job="tideline"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus cannot scrape the node."
      - alert: TidelineNodeNotServing
        expr: tideline_is_serving == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The node does not serve. `tideline status` names the cause."
      - alert: TidelineShardWithoutLeader
        expr: tideline_shard_has_leader == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The node knows no leader of shard {{ $labels.shard }}."
      - alert: TidelineShardStalled
        expr: tideline_shard_stalled_seconds > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} confirms nothing."
      - alert: TidelineWritesRefusedForDiskSpace
        expr: tideline_is_disk_space_low == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The node's shards refuse writes for lack of disk space."
      - alert: TidelineNodeRestarting
        expr: increase(tideline_starts_total[30m]) >= 4
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The node has restarted at least four times in half an hour. Its log has the cause."
      - alert: TidelinePeerDisconnected
        expr: tideline_peer_is_connected == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The node has no link to {{ $labels.peer }}."
      - alert: TidelinePeerSendErrors
        expr: increase(tideline_peer_send_errors_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The host's routes or firewall block {{ $labels.peer }}. The log has the cause."
      - alert: TidelineReplicationLag
        expr: tideline_replication_lag_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} takes over a second to replicate."
      - alert: TidelineReplicaImpaired
        expr: tideline_impaired_replicas > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Replicas of the node cannot lead: {{ $labels.cause }}."
      - alert: TidelineReplicaRebuilding
        expr: tideline_replica_is_recovering == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The replica of shard {{ $labels.shard }} has not finished its rebuild."
      # The counter of damage that a start has found need not have an earlier sample.
      - alert: TidelineStoreDamaged
        expr: increase(tideline_store_rebuilds_total[1h]) > 0 or (tideline_store_rebuilds_total > 0 unless tideline_store_rebuilds_total offset 1h)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The node has discarded a damaged store. Check its disk."
      - alert: TidelineLogDamaged
        expr: increase(tideline_log_repairs_total[1h]) > 0 or (tideline_log_repairs_total > 0 unless tideline_log_repairs_total offset 1h)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The node has found its log damaged. Check its disk."
      - alert: TidelineRepeatedElections
        expr: increase(tideline_elections_total[10m]) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "The node keeps starting elections."
      - alert: TidelineClockError
        expr: abs(tideline_clock_error_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node's clock differs from those of the other sites by over a second."
      - alert: TidelineDiskFilling
        expr: predict_linear(tideline_disk_available_bytes[1h], 86400) < tideline_disk_reserve_bytes
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At this rate, the node refuses writes within a day."
      - alert: TidelineCertificateExpiring
        expr: tideline_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A certificate of the node's chain expires within 30 days."
      - alert: TidelineAccessReloadFailed
        expr: tideline_failed_access_reloads > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A node or an archiver still enforces its previous grants and revocations. `tideline status` names it."
      - alert: TidelineSendsAborted
        expr: rate(tideline_aborted_sends_total[5m]) / ignoring (cause) group_left rate(tideline_sends_total[5m]) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the sends are aborted: {{ $labels.cause }}."
      - alert: TidelineOutcomesUnknown
        expr: increase(tideline_unknown_sends_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Sends keep ending without a known outcome: {{ $labels.cause }}."
      - alert: TidelineRequestsSlow
        expr: rate(tideline_slow_requests_total[5m]) / rate(tideline_final_latency_seconds_count[5m]) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the requests are slow. The node's log has their waits."
      - alert: TidelineResultsDropped
        expr: increase(tideline_dropped_results_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "memory_budget is too small for the results in flight, or a client reads slowly."
      - alert: TidelineStreamsNearLimit
        expr: tideline_client_streams / tideline_client_stream_limit > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node has over 80% of the streams that memory_budget allows."
      - alert: TidelineConnectionsNearLimit
        expr: tideline_client_connections / tideline_client_connection_limit > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node has over 80% of the connections that its limit on open files allows."
      - alert: TidelineLogLinesDropped
        expr: increase(tideline_dropped_log_lines_total[5m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The node's standard error is blocked or closed."

# Alert rules for Prometheus. docs/guide/operations.md has a section for each, under the same name.
# They expect one cluster to a Prometheus, in jobs whose names begin with "tallyfs".
groups:
  - name: tallyfs-cluster
    rules:
      - alert: TallyfsNoLeader
        expr: (max(tallyfs_coordinator_leader) or vector(0)) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No coordinator leads, so appends and reads have stopped; `tallyfs member list` says what to do"}
      - alert: TallyfsHistoryLost
        expr: max(tallyfs_history_lost) == 1
        labels: {severity: page}
        annotations: {summary: "The coordinators lack decisions that servers have acted on, and have stopped"}
      - alert: TallyfsChunksUnavailable
        expr: max(tallyfs_chunks_unavailable) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} chunks have no copy within reach"}
      - alert: TallyfsChunksAtOneCopy
        expr: max(tallyfs_chunks_with_one_copy) > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} chunks are down to one copy"}
      - alert: TallyfsLeaseUnsealed
        expr: max(tallyfs_leases_unsealed) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Part of a file can't be sealed, and its readers are waiting"}
      - alert: TallyfsFrameUnreadable
        expr: max(tallyfs_frames_unreadable) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "A seal is waiting for a frame that no disk can read"}
      - alert: TallyfsTooFewServers
        expr: max(tallyfs_servers{state="up"}) < 3
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Fewer than three servers are up, so appends have stopped"}
      - alert: TallyfsSpaceLow
        expr: max(tallyfs_cluster_free_bytes / tallyfs_cluster_size_bytes) < 0.15
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of the cluster's space is free"}
      - alert: TallyfsQuotaNearlyUsed
        expr: max(tallyfs_directory_used_bytes / tallyfs_directory_quota_bytes or tallyfs_token_byte_quota_used_ratio) > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A directory or a token has used {{ $value | humanizePercentage }} of its quota on bytes"}
      - alert: TallyfsFileShortOfIndices
        expr: max(max_over_time(tallyfs_files_short_of_indices[1d])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} files have used over half of their chunk indices"}
      - alert: TallyfsRecordsBeyondSeal
        expr: max(tallyfs_replicas_beyond_seal) > 0
        labels: {severity: ticket}
        annotations: {summary: "A disk has come back with records that no reader gets, and that may have been acknowledged"}
      - alert: TallyfsRepairStuck
        expr: max(tallyfs_repair_stuck_chunks) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} chunks need repair and can't get it"}
      - alert: TallyfsFrequentFailovers
        expr: increase(max(tallyfs_failovers_total)[5m:]) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Leases have kept failing for half an hour"}
      - alert: TallyfsServerSlow
        # A slow server is tried again now and then, and isn't named until that has failed.
        expr: max by (server) (count_over_time(tallyfs_server_slow[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Server {{ $labels.server }} is far slower than its peers"}
      - alert: TallyfsAppendsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tallyfs_append_latency_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "One append in a hundred takes over {{ $value | humanizeDuration }}"}

  - name: tallyfs-nodes
    rules:
      - alert: TallyfsCoordinatorDown
        expr: max(tallyfs_coordinators{state="down"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} coordinators aren't taking part"}
      - alert: TallyfsServerDown
        expr: max(tallyfs_servers{state="down"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} chunkservers are silent, or out of their peers' reach"}
      - alert: TallyfsNodeDown
        expr: up{job=~"tallyfs.*"} == 0 or tallyfs_node_healthy == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down, or out of touch"}
      - alert: TallyfsDiskFailed
        expr: tallyfs_disk_failed == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.dir }} on {{ $labels.instance }} has failed"}
      - alert: TallyfsDiskDamaged
        expr: max_over_time(tallyfs_disk_damaged_replicas[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.dir }} on {{ $labels.instance }} has damaged a replica"}
      - alert: TallyfsGatewayRefusing
        expr: |
          sum by (instance) (rate(tallyfs_gateway_appends_total{code=~"429|503"}[5m]))
            / sum by (instance) (rate(tallyfs_gateway_appends_total[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} turns away {{ $value | humanizePercentage }} of appends"}
      - alert: TallyfsConsumerNearRetention
        expr: max by (consumer, path) (tallyfs_consumer_retention_used_ratio) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Retention is about to drop records of {{ $labels.path }} that {{ $labels.consumer }} hasn't had"}
      - alert: TallyfsConsumerOvertaken
        expr: max(tallyfs_consumers_overtaken) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} consumers have stopped, since their next records were trimmed"}

# Prometheus alert rules for nodes scraped under the job name "slotfin". See docs/monitoring.md.
groups:
  - name: slotfin
    # With the default of a minute, no `for` could end before the second minute.
    interval: 5s
    rules:
      - alert: SlotfinNodeDown
        expr: up{job="slotfin"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbook.md#a-node-is-down

      - alert: SlotfinFinalityStalled
        expr: (slotfin_stale == 1 or slotfin_finality_lag_slots > 3) and slotfin_ready == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not finalizing. See diagnosis in /v1/status."
          runbook: docs/runbook.md#finality-is-stalled

      - alert: SlotfinNoQuorum
        expr: slotfin_live_stake_ratio < 2 / 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees {{ $value | humanizePercentage }} of stake live, less than two thirds."
          runbook: docs/runbook.md#finality-is-stalled

      # A label that changes during one incident, such as reason or code, would restart `for`.
      - alert: SlotfinSigningBlocked
        expr: max without (reason) (slotfin_signing_blocked{reason!="no_validators"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} signs nothing. See signing_blocker in /v1/status."
          runbook: docs/runbook.md#finality-is-stalled

      - alert: SlotfinEquivocation
        expr: delta(slotfin_equivocations[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has new conflicting signatures in /v1/evidence."
          runbook: docs/runbook.md#a-validator-equivocates

      - alert: SlotfinQuorumAtRisk
        expr: slotfin_live_stake_ratio >= 2 / 3 and slotfin_live_stake_ratio < 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sees only {{ $value | humanizePercentage }} of stake live."
          runbook: docs/runbook.md#a-node-is-down

      - alert: SlotfinNotReady
        expr: slotfin_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers 503. See diagnosis in /v1/status."
          runbook: docs/runbook.md#finality-is-stalled

      - alert: SlotfinClockOffset
        expr: abs(slotfin_clock_offset_seconds) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} s from its peers' median clock. It stops signing at 1 s."
          runbook: docs/runbook.md#a-clock-is-wrong

      - alert: SlotfinFinalityLatencyHigh
        expr: histogram_quantile(0.99, rate(slotfin_finality_latency_seconds_bucket[5m])) > 8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a p99 finality latency of {{ $value | humanize }} s."
          runbook: docs/runbook.md#finality-is-slow

      - alert: SlotfinRefusingPayments
        expr: sum without (code) (rate(slotfin_payments_refused_total{code=~"overloaded|no_finality"}[1m])) > 0 unless on (instance) slotfin_upstream_up
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} payments/s as overloaded or no_finality."
          runbook: docs/runbook.md#finality-is-slow

      - alert: SlotfinProverSlow
        expr: slotfin_prover_job_time_ratio > 1.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} proves {{ $value }} times slower than modelled."
          runbook: docs/runbook.md#finality-is-slow

      - alert: SlotfinAggregationFallback
        expr: sum without (level) (increase(slotfin_pieces_fallback_total[1m])) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps broadcasting fallback pieces, so proof trees miss their deadlines."
          runbook: docs/runbook.md#finality-is-slow

      - alert: SlotfinHistoryIncomplete
        expr: slotfin_chain_missing_blocks > 0 and delta(slotfin_chain_missing_blocks[5m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} finalized blocks and is not fetching them."
          runbook: docs/runbook.md#history-is-unavailable

      # The archives lack a day of blocks, or half of those that the node retains.
      - alert: SlotfinArchiveBehind
        expr: >-
          (slotfin_finalized_height - slotfin_archive_height > 21600
            or slotfin_finalized_height - slotfin_archive_height > (slotfin_retained_blocks > 0) / 2)
          and slotfin_archives > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The archives of {{ $labels.instance }} lack one or more of the last {{ $value }} blocks."
          runbook: docs/runbook.md#an-archive-is-behind

      - alert: SlotfinArchiveDelaysPruning
        expr: slotfin_archive_delayed_blocks > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} waits for an archive before it prunes {{ $value }} blocks, so its disk fills."
          runbook: docs/runbook.md#an-archive-is-behind

      - alert: SlotfinArchiveFailing
        expr: slotfin_archives_failing > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use {{ $value }} of its chain.archive_urls."
          runbook: docs/runbook.md#an-archive-is-behind

      - alert: SlotfinDiskAlmostFull
        expr: slotfin_disk_available_bytes / slotfin_disk_size_bytes < 0.1 or slotfin_disk_available_inodes / slotfin_disk_inodes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of the bytes or inodes of the volume of {{ or $labels.volume `data_dir` }} left."
          runbook: docs/runbook.md#a-resource-is-running-out

      - alert: SlotfinOpenFilesHigh
        expr: process_open_fds{job="slotfin"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of RLIMIT_NOFILE."
          runbook: docs/runbook.md#a-resource-is-running-out

      # Long expiries are refused from two thirds of a limit. Earlier refusals of busy senders fire
      # SlotfinStateLimitRefusals.
      - alert: SlotfinAccountsNearLimit
        expr: (slotfin_state_charged_accounts or slotfin_state_accounts) / slotfin_state_max_accounts > 0.6
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of max_accounts."
          runbook: docs/runbook.md#a-state-limit-is-near

      - alert: SlotfinUnexpiredIdsNearLimit
        expr: slotfin_state_unexpired_ids / slotfin_state_max_unexpired_ids > 0.6
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of max_unexpired_ids."
          runbook: docs/runbook.md#a-state-limit-is-near

      - alert: SlotfinUpgradeRequired
        expr: slotfin_pending_protocol_version > slotfin_max_protocol_version
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will exit when protocol version {{ $value }} is activated."
          runbook: docs/runbook.md#rolling-upgrade

      - alert: SlotfinStateLimitRefusals
        expr: rate(slotfin_state_refused_payments_total[1m]) + rate(slotfin_state_refused_batches_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses payments or batches for a state limit."
          runbook: docs/runbook.md#a-state-limit-is-near

      - alert: SlotfinMemoryHigh
        expr: process_resident_memory_bytes / slotfin_memory_limit_bytes > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory limit."
          runbook: docs/runbook.md#a-resource-is-running-out

# Prometheus alert rules for nodes scraped under the job name "slotfin". See docs/monitoring.md.
groups:
  - name: slotfin
    rules:
      - alert: SlotfinNodeDown
        expr: up{job="slotfin"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: SlotfinFinalityStalled
        expr: (slotfin_clock_lag_slots > 3 or slotfin_finality_lag_slots > 3) and slotfin_ready == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a finality lag of {{ $value }} slots. Its dashboard names the cause."

      - alert: SlotfinNoQuorum
        expr: slotfin_live_stake_ratio < 2 / 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees {{ $value | humanizePercentage }} of stake live, less than two thirds."

      - alert: SlotfinSigningBlocked
        expr: slotfin_signing_blocked{reason!="no_validators"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} signs nothing: {{ $labels.reason }}."

      - alert: SlotfinEquivocation
        expr: delta(slotfin_equivocations[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has new conflicting signatures in /v1/evidence."

      - alert: SlotfinQuorumAtRisk
        expr: slotfin_live_stake_ratio >= 2 / 3 and slotfin_live_stake_ratio < 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sees only {{ $value | humanizePercentage }} of stake live."

      - alert: SlotfinNotReady
        expr: slotfin_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers 503. See sync_state and sync_progress in /v1/status."

      - alert: SlotfinClockOffset
        expr: abs(slotfin_clock_offset_seconds) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} s from its peers' median clock. It stops signing at 1 s."

      - alert: SlotfinFinalityLatencyHigh
        expr: histogram_quantile(0.99, rate(slotfin_finality_latency_seconds_bucket[5m])) > 8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a p99 finality latency of {{ $value | humanize }} s."

      - alert: SlotfinRefusingPayments
        expr: rate(slotfin_payments_refused_total{code=~"overloaded|no_finality"}[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} payments/s as {{ $labels.code }}."

      - alert: SlotfinProverSlow
        expr: slotfin_prover_job_time_ratio > 1.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} proves {{ $value }} times slower than modelled."

      - alert: SlotfinAggregationFallback
        expr: sum without (level) (increase(slotfin_pieces_fallback_total[1m])) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps broadcasting fallback pieces, so proof trees miss their deadlines."

      - alert: SlotfinHistoryIncomplete
        expr: slotfin_chain_missing_blocks > 0 and delta(slotfin_chain_missing_blocks[5m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} finalized blocks and is not fetching them."

      - alert: SlotfinOpenFilesHigh
        expr: process_open_fds{job="slotfin"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of RLIMIT_NOFILE."

      # Busy senders and long expiries are refused from two thirds of a limit.
      - alert: SlotfinAccountsNearLimit
        expr: slotfin_state_accounts / slotfin_state_max_accounts > 0.6
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of max_accounts."

      - alert: SlotfinUnexpiredIdsNearLimit
        expr: slotfin_state_unexpired_ids / slotfin_state_max_unexpired_ids > 0.6
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of max_unexpired_ids."

      - alert: SlotfinStateLimitRefusals
        expr: rate(slotfin_state_refused_payments_total[1m]) + rate(slotfin_state_refused_batches_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses payments or batches for a state limit."

      # The threshold suits 2 million wallets. docs/memory.md has the formula.
      - alert: SlotfinMemoryHigh
        expr: process_resident_memory_bytes{job="slotfin"} > 4 * 2 ^ 30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanize1024 }}B of memory."

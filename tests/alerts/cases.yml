# Unit tests for `promtool test rules`. Each case lists all alerts that fire.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 30s
tests:
  - name: signing stays blocked while the reason alternates, and an observer is exempt
    interval: 30s
    input_series:
      - {series: 'slotfin_signing_blocked{instance="a",reason="clock_skew"}', values: 1 stale 1 stale 1}
      - {series: 'slotfin_signing_blocked{instance="a",reason="recovering"}', values: _ 1 stale 1 stale}
      - {series: 'slotfin_signing_blocked{instance="b",reason="no_validators"}', values: 1+0x4}
      - {series: 'slotfin_signing_blocked{instance="c",reason="none"}', values: 0+0x4}
    promql_expr_test:
      - expr: &firing count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="SlotfinSigningBlocked",instance="a"}', value: 1}]

  - name: a clock that stepped back hides the lag, but not the stall
    interval: 30s
    input_series:
      - {series: 'slotfin_clock_lag_slots{instance="a"}', values: 0+0x4}
      - {series: 'slotfin_finality_lag_slots{instance="a"}', values: 0+0x4}
      - {series: 'slotfin_stale{instance="a"}', values: 1+0x4}
      - {series: 'slotfin_ready{instance="a"}', values: 1+0x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{labels: '{alertname="SlotfinFinalityStalled",instance="a"}', value: 1}]

  - name: refusals continue while their code alternates
    interval: 30s
    input_series:
      - {series: 'slotfin_payments_refused_total{instance="a",code="overloaded"}', values: 0 1 2 2 2 3 4 4 4}
      - {series: 'slotfin_payments_refused_total{instance="a",code="no_finality"}', values: 0 0 0 1 2 2 2 3 4}
      # A follower refuses every submission.
      - {series: 'slotfin_payments_refused_total{instance="b",code="no_finality"}', values: 0+1x8}
      - {series: 'slotfin_upstream_up{instance="b",upstream="http://a"}', values: 1+0x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: [{labels: '{alertname="SlotfinRefusingPayments",instance="a"}', value: 1}]

  - name: bytes or inodes run out, and a file system without an inode limit is exempt
    interval: 1m
    input_series:
      - {series: 'slotfin_disk_available_bytes{instance="a"}', values: 9+0x6}
      - {series: 'slotfin_disk_size_bytes{instance="a"}', values: 100+0x6}
      - {series: 'slotfin_disk_available_inodes{instance="b"}', values: 9+0x6}
      - {series: 'slotfin_disk_inodes{instance="b"}', values: 100+0x6}
      - {series: 'slotfin_disk_available_inodes{instance="c"}', values: 0+0x6}
      - {series: 'slotfin_disk_inodes{instance="c"}', values: 0+0x6}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="SlotfinDiskAlmostFull",instance="a"}', value: 1}
          - {labels: '{alertname="SlotfinDiskAlmostFull",instance="b"}', value: 1}

  - name: memory is high in relation to the node's own limit
    interval: 1m
    input_series:
      - {series: 'process_resident_memory_bytes{job="slotfin",instance="a"}', values: 950000000+0x11}
      - {series: 'slotfin_memory_limit_bytes{job="slotfin",instance="a"}', values: 1000000000+0x11}
      - {series: 'process_resident_memory_bytes{job="slotfin",instance="b"}', values: 5000000000+0x11}
      - {series: 'slotfin_memory_limit_bytes{job="slotfin",instance="b"}', values: 16000000000+0x11}
    promql_expr_test:
      - expr: *firing
        eval_time: 11m
        exp_samples: [{labels: '{alertname="SlotfinMemoryHigh",instance="a"}', value: 1}]

  - name: an archive lacks a day or half of the retained blocks, also before the first pruning, or fails or delays pruning; a node without one is exempt
    interval: 1m
    input_series:
      - {series: 'slotfin_archives{instance="b"}', values: 1+0x11}
      - {series: 'slotfin_finalized_height{instance="b"}', values: 100000+0x11}
      - {series: 'slotfin_first_retained_height{instance="b"}', values: 0+0x11}
      - {series: 'slotfin_archive_height{instance="b"}', values: 78000+0x11}
      - {series: 'slotfin_archives{instance="c"}', values: 1+0x11}
      - {series: 'slotfin_finalized_height{instance="c"}', values: 10000+0x11}
      - {series: 'slotfin_first_retained_height{instance="c"}', values: 0+0x11}
      - {series: 'slotfin_retained_blocks{instance="c"}', values: 6000+0x11}
      - {series: 'slotfin_archive_height{instance="c"}', values: 6900+0x11}
      - {series: 'slotfin_archives{instance="d"}', values: 1+0x11}
      - {series: 'slotfin_finalized_height{instance="d"}', values: 10000+0x11}
      - {series: 'slotfin_retained_blocks{instance="d"}', values: 6000+0x11}
      - {series: 'slotfin_archive_delayed_blocks{instance="d"}', values: 1+15x11}
      - {series: 'slotfin_archive_height{instance="d"}', values: 7100+0x11}
      - {series: 'slotfin_archives_failing{instance="d"}', values: 1+0x11}
      - {series: 'slotfin_archives{instance="e"}', values: 0+0x11}
      - {series: 'slotfin_finalized_height{instance="e"}', values: 100000+0x11}
      - {series: 'slotfin_retained_blocks{instance="e"}', values: 60000+0x11}
      - {series: 'slotfin_archive_delayed_blocks{instance="e"}', values: 0+0x11}
      - {series: 'slotfin_archive_height{instance="e"}', values: 0+0x11}
      - {series: 'slotfin_archives{instance="f"}', values: 1+0x11}
      - {series: 'slotfin_finalized_height{instance="f"}', values: 10000+0x11}
      - {series: 'slotfin_retained_blocks{instance="f"}', values: 0+0x11}
      - {series: 'slotfin_archive_height{instance="f"}', values: 0+0x11}
    promql_expr_test:
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="SlotfinArchiveBehind",instance="b"}', value: 1}
          - {labels: '{alertname="SlotfinArchiveBehind",instance="c"}', value: 1}
          - {labels: '{alertname="SlotfinArchiveDelaysPruning",instance="d"}', value: 1}
          - {labels: '{alertname="SlotfinArchiveFailing",instance="d"}', value: 1}

  - name: lanes count toward max_accounts, and a node without that metric counts its accounts
    interval: 30s
    input_series:
      - {series: 'slotfin_state_accounts{instance="a"}', values: 2+0x2}
      - {series: 'slotfin_state_charged_accounts{instance="a"}', values: 702+0x2}
      - {series: 'slotfin_state_max_accounts{instance="a"}', values: 1000+0x2}
      - {series: 'slotfin_state_accounts{instance="b"}', values: 702+0x2}
      - {series: 'slotfin_state_max_accounts{instance="b"}', values: 1000+0x2}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="SlotfinAccountsNearLimit",instance="a"}', value: 1}
          - {labels: '{alertname="SlotfinAccountsNearLimit",instance="b"}', value: 1}

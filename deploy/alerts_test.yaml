# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: one node is cut off, and the other sees a sound cluster
    interval: 1m
    input_series:
      - {series: 'braid_site_up{instance="cut", site="b"}', values: 0x20}
      - {series: 'braid_site_up{instance="sound", site="b"}', values: 1x20}
      - {series: 'braid_thin_parts{instance="cut"}', values: 9x20}
      - {series: 'braid_thin_parts{instance="sound"}', values: 0x20}
      - {series: 'braid_ledger_voters{instance="sound"}', values: 5x20}
      - {series: 'braid_ledger_voters_serving{instance="cut"}', values: 1x20}
      - {series: 'braid_ledger_voters_serving{instance="sound"}', values: 4x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
  - name: a site is dark, a job waits for it, two of five voters are out, and the ledger fills
    interval: 1m
    input_series:
      - {series: 'braid_site_up{site="b"}', values: 0x20}
      - {series: 'braid_job_held{id="1", name="rollup"}', values: 1x20}
      - {series: braid_thin_parts, values: 9x20}
      - {series: braid_ledger_voters, values: 5x20}
      - {series: braid_ledger_voters_serving, values: 3x20}
      - {series: braid_ledger_used_bytes, values: 8x20}
      - {series: braid_ledger_quota_bytes, values: 10x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="BraidSiteDark"}', value: 1}
          - {labels: '{alertname="BraidJobWaiting"}', value: 1}
          - {labels: '{alertname="BraidTooFewCopies"}', value: 1}
          - {labels: '{alertname="BraidQuorumAtRisk"}', value: 1}
          - {labels: '{alertname="BraidLedgerNearlyFull"}', value: 1}

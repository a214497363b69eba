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
  - name: a held job fails, and an alert goes on firing
    interval: 1m
    input_series:
      - {series: braid_ledger_voters, values: 5x30}
      - {series: 'braid_job_held{id="1", name="rollup"}', values: 1x14 stale}
      - {series: 'braid_job_last_run_failed{name="rollup"}', values: _x15 1x15}
    promql_expr_test:
      - expr: count by (alertname, name) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="BraidJobFailed", name="rollup"}', value: 1}
  - name: one job runs again after a day, and the other is never submitted
    interval: 1m
    input_series:
      - {series: braid_ledger_voters, values: 5x1560}
      - {series: 'braid_job_last_success_timestamp_seconds{name="nightly"}', values: 0x1469 88200x90}
      - {series: 'braid_job_last_success_timestamp_seconds{name="forgotten"}', values: 0x1560}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 24h20m, exp_samples: []}
      - expr: count by (alertname, name) (ALERTS{alertstate="firing"})
        eval_time: 26h
        exp_samples:
          - {labels: '{alertname="BraidJobHasNotSucceeded", name="forgotten"}', value: 1}

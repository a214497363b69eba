# Example alerts. `braid doctor` says what to do about each.
#
# Several nodes report on the cluster, and one that is cut off sees every other
# site as dark. So where views may differ, these go by the most hopeful.
groups:
  - name: braid
    rules:
      - alert: BraidJobWaiting
        expr: max by (id, name) (braid_job_held) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.name }} waits for a site or its input; see braid status {{ $labels.id }}"
      - alert: BraidJobStalled
        expr: max by (id, name) (braid_job_stalled) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.name }} holds slots without progress; see braid status {{ $labels.id }}"
      - alert: BraidJobWillBeLate
        expr: max by (id, name) (braid_job_late_seconds) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.name }} is expected to miss its deadline by {{ $value | humanizeDuration }}"
      - alert: BraidJobFailed
        expr: max by (name) (braid_job_last_run_failed) == 1
        labels: {severity: warning}
        annotations:
          summary: "The last run of {{ $labels.name }} failed; see braid jobs --name {{ $labels.name }}"
      - alert: BraidJobHasNotSucceeded
        # This also catches a night that was never submitted. Leave out weekly or one-off jobs by their names.
        expr: time() - max by (name) (braid_job_last_success_timestamp_seconds) > 24 * 3600
        for: 1h # a nightly job does not end at the same minute each night
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.name }} has not succeeded for {{ $value | humanizeDuration }}"
      - alert: BraidSiteDark
        expr: max by (site) (braid_site_up) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} does not answer"
      - alert: BraidRepairIsSlow
        expr: min by (site) (braid_site_short_files) > 0
        for: 45m # an absent node's ten minutes, and then a throttled repair
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files are on too few nodes of site {{ $labels.site }}"
      - alert: BraidTooFewCopies
        expr: min by (site) (braid_site_lacking_parts) > 0 or min(braid_thin_parts) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files have too few copies, and braid has not been able to make more"
      - alert: BraidInputLost
        expr: min by (site) (braid_site_lost_splits) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No live node at {{ $labels.site }} has {{ $value }} of its splits"
      - alert: BraidQuorumAtRisk
        # A voter is out, and the ledger could not lose one more.
        expr: |
          max(braid_ledger_voters_serving) < max(braid_ledger_voters)
          and max(braid_ledger_voters_serving) - 1 <= max(braid_ledger_voters) / 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} of the ledger's voters serve"
      - alert: BraidLedgerNearlyFull
        expr: max(braid_ledger_used_bytes / braid_ledger_quota_bytes) > 0.75
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The ledger holds {{ $value | humanizePercentage }} of its quota, above which it takes no new job or load"
      - alert: BraidDiskLow
        expr: min by (site) (braid_site_disk_free_ratio) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A disk at {{ $labels.site }} has {{ $value | humanizePercentage }} free"
      - alert: BraidUnwatched
        expr: absent(braid_ledger_voters)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No node gives the cluster's metrics, so the other alerts cannot fire"

# Every node reports the whole ledger, so a rule about it takes the maximum.
# What to do about each alert is in docs/monitoring.md, under its name.
groups:
  - name: twinstep
    rules:
      - alert: WrongResultAccepted
        expr: max(twinstep_alarms) > (max(max_over_time(twinstep_alarms[1d] offset 1d)) or vector(0))
        labels: {severity: page}
        annotations: {summary: "An accepted output is wrong. See `twinstep alarms`."}

      - alert: OwnersShareAWrongRoot
        expr: max(twinstep_shared_wrong_roots) > (max(max_over_time(twinstep_shared_wrong_roots[1d] offset 1d)) or vector(0))
        labels: {severity: ticket}
        annotations: {summary: "Two owners committed the same wrong run, so they may be colluding. See `twinstep owner`."}

      - alert: NoLeader
        expr: absent(twinstep_node_leader == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node leads, so nothing is accepted. See `twinstep cluster status`."}

      - alert: TooFewParties
        expr: max(twinstep_parties_online) < 2 and max(twinstep_jobs_left) > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Jobs are waiting, and fewer than two parties can work. See `twinstep owner --by party`."}

      - alert: TooLittleWeight
        expr: max(twinstep_batches_short_of_weight) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: >-
            Jobs are waiting for trusted replays, because the parties that are online hold too few of the declared slots for a draw.
            `twinstep status` names the largest that is missing. If it has left, run `twinstep owner add NAME --slots 0`.

      - alert: DiskFilling
        expr: twinstep_node_disk_free_bytes / twinstep_node_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has under a tenth of its disk left."}

      - alert: Outage
        # Workers move from node to node during one, so no single node need have it throughout.
        expr: max(max_over_time(twinstep_node_outage[1m])) == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Jobs are waiting for the bucket, the disks or the referee. `twinstep cluster status` says which."}

      - alert: BucketDown
        expr: twinstep_node_bucket_down == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot reach the bucket. Its log says why."}

      - alert: ClockWrong
        expr: abs(twinstep_node_time_seconds - timestamp(twinstep_node_time_seconds)) > 60
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} is over a minute from Prometheus's."}

      - alert: CertificateEnding
        expr: twinstep_node_certificate_end_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} ends within 30 days. Restart that node."}

      - alert: OutOfDescriptors
        expr: process_open_fds{job="twinstep"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is near its limit of open files, and will refuse workers."}

      - alert: NodeNotServing
        expr: up{job="twinstep"} == 0 or twinstep_node_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is not serving. Do not restart another node."}

      - alert: LedgerRebuilt
        expr: twinstep_node_rebuilt == 1 and time() - process_start_time_seconds < 86400
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} found its ledger damaged, and rebuilt it from the others. Check its hardware."}

      - alert: RecallsBlocked
        expr: max(twinstep_recalls_blocked) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Results that are in doubt cannot be checked, mostly for want of a third party. See `twinstep status`."}

      - alert: BlobsLost
        expr: max(twinstep_blobs_lost) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "No node has some outputs, inputs or programs, and the jobs that need them are parked. See `twinstep status`."}

      - alert: BlobsMissing
        expr: twinstep_node_missing_blobs > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has lacked blobs for an hour."}

      - alert: LeaderUnsteady
        expr: max(delta(twinstep_node_term[30m])) > 8
        labels: {severity: ticket}
        annotations: {summary: "Elections keep happening. Look at the nodes' disks, load and network."}

      - alert: SlowLog
        expr: histogram_quantile(0.9, sum by (le) (rate(twinstep_log_write_seconds_bucket[10m]))) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A tenth of the writes to the log take over a second."}

      - alert: BatchHeldUp
        expr: max(twinstep_batches_held_up) > 0 and max(delta(twinstep_jobs_ended_total{outcome="accepted"}[30m])) == 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "A batch is held up, and nothing is being accepted. `twinstep status` says why."}

      - alert: WorkerConvicted
        expr: max(delta(twinstep_verdicts_total{kind="fault"}[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A worker was proved wrong. See `twinstep verdicts`."}

      - alert: JobsNotAccepted
        expr: max(delta(twinstep_jobs_ended_total{outcome!="accepted"}[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Jobs ended without a result. See `twinstep status`, then `twinstep retry`."}

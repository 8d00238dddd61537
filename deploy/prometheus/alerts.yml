# Alert rules for rankfs. Every monitor reports the whole cluster, so each rule folds their views into one.
# Scrape them as the job `rankfs`, as in prometheus.yml beside this file.
groups:
  - name: rankfs
    rules:
      - alert: RankfsRankNotServing
        expr: max by (rank) (rankfs_rank_phase{phase="active"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Rank {{ $labels.rank }} is down or still recovering, and its jobs wait. `rankfs status` says why.
      - alert: RankfsStoreTrouble
        expr: max by (code) (rankfs_warnings{code=~"rank_damaged|rank_store|monitor_store|standby_trouble"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The object store is unreachable, full or damaged ({{ $labels.code }}). `rankfs status` has the remedy.
      - alert: RankfsNoLeader
        expr: absent(rankfs_monitor_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No monitor leads, or none can be scraped. Ranks go on serving, but none can be taken over.
      - alert: RankfsMonitorDown
        # One that is cut off still hears itself, and misses the others.
        expr: avg by (monitor) (rankfs_monitor_up) <= 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Monitor {{ $labels.monitor }} is down.
      - alert: RankfsMonitorApart
        expr: max(rankfs_warnings{code="monitor_apart"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A monitor runs, but has another list of monitors or misses some daemons. `rankfs status` says which.
      - alert: RankfsNoStandby
        expr: max(sum by (instance) (rankfs_standbys)) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: There is no standby, so the next server that dies takes its rank down. Start another.
      - alert: RankfsServerLimps
        expr: max(rankfs_warnings{code="server_limping"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A server keeps standing still. `rankfs status` names it. See whether its machine swaps or lacks cores.
      - alert: RankfsRackIsVital
        expr: max(rankfs_warnings{code="rack_is_vital"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The loss of one rack would stop jobs. `rankfs status` says which, and why.
      - alert: RankfsRankKeepsMoving
        expr: max by (rank) (delta(rankfs_rank_epoch[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: Rank {{ $labels.rank }} keeps changing hands. `rankfs status` gives the cause of each move.
      - alert: RankfsRankWaits
        expr: max(rankfs_warnings{code="rank_waiting"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A rank has long been waiting for a client or another rank. See `rankfs blocked`.
      - alert: RankfsBackgroundWorkStopped
        expr: max(rankfs_warnings{code=~"background_stuck|task_set_aside"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A migration, drain or purge is stuck or has been set aside. `rankfs status` names it.
      - alert: RankfsStoreFull
        expr: max(rankfs_warnings{code="store_full"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A pool is full or nearly so. Delete files, remove snapshots or add space.
      - alert: RankfsOsdsUnwatched
        expr: max(rankfs_warnings{code=~"osd_watch|osd_silent"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A silent OSD has not been marked down, or could not be quickly. `rankfs status` says why.
      - alert: RankfsInodeNumbersLow
        expr: max(rankfs_warnings{code="inode_numbers_low"}) > 0
        labels: {severity: warning}
        annotations:
          summary: A rank has used most of its inode numbers. `rankfs status` names it. Pin its directories to another rank.
      - alert: RankfsBackupOld
        expr: max(rankfs_warnings{code="backup_old"}) > 0
        labels: {severity: warning}
        annotations:
          summary: The last good backup is older than its --warn-after. See why `rankfs backup` fails, or does not run.
      - alert: RankfsJobsWait
        expr: max(rankfs_warnings{code="client_waiting"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Jobs have long been waiting for a rank or the data pool. `rankfs status` names a client and the cause.
      - alert: RankfsClientStopped
        expr: max(rankfs_warnings{code="client_stopped"}) > 0
        labels: {severity: warning}
        annotations:
          summary: An eviction has cost a client something, and all its calls fail. `rankfs status` names it. End its jobs, and mount again.
      - alert: RankfsManyEvictions
        expr: max by (rank) (increase(rankfs_rank_evictions_total[10m])) > 20
        labels: {severity: warning}
        annotations:
          summary: Rank {{ $labels.rank }} evicts many clients. Check the network to the compute nodes.

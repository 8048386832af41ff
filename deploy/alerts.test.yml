# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: one node is cut off, and then all epochs stop
    interval: 1m
    input_series:
      - { series: 'tidemark_epoch_age_seconds{job="tidemark", instance="a"}', values: 1x9 60+60x9 }
      - { series: 'tidemark_epoch_age_seconds{job="tidemark", instance="b"}', values: 1+60x19 }
      - { series: 'tidemark_ready{job="tidemark", instance="b"}', values: 0x9 1x9 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{ labels: '{alertname="TidemarkNodeUnwell"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{ labels: '{alertname="TidemarkEpochsStalled"}', value: 1 }]

  - name: a tenth of the time is stale, though no scrape sees it
    interval: 1m
    input_series:
      - { series: 'tidemark_epoch_age_seconds{job="tidemark"}', values: 1x20 }
      - { series: 'tidemark_freshness_seconds_bucket{job="tidemark", le="3"}', values: 0+108x20 }
      - { series: 'tidemark_freshness_seconds_bucket{job="tidemark", le="5"}', values: 0+120x20 }
      - { series: 'tidemark_freshness_seconds_bucket{job="tidemark", le="+Inf"}', values: 0+120x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{ labels: '{alertname="TidemarkViewsStale"}', value: 1 }]

  - name: epochs are fresh, but lack a region and a view
    interval: 1m
    input_series:
      - { series: 'tidemark_lagging_regions{job="tidemark"}', values: 2x5 }
      - { series: 'tidemark_failed_views{job="tidemark"}', values: 1x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="TidemarkRegionsLagging"}', value: 1 }
          - { labels: '{alertname="TidemarkViewsFailing"}', value: 1 }

  - name: a suspended view's backlog grows
    interval: 1m
    input_series:
      - { series: 'tidemark_suspended_views{job="tidemark"}', values: 1x30 }
      - { series: 'tidemark_view_backlog_age_seconds{job="tidemark"}', values: 0+60x30 }
      - { series: 'tidemark_view_backlog_bytes{job="tidemark"}', values: 0+500000000x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="TidemarkViewsSuspended"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="TidemarkViewsSuspended"}', value: 1 }
          - { labels: '{alertname="TidemarkViewBacklogOld"}', value: 1 }
          - { labels: '{alertname="TidemarkViewBacklogLarge"}', value: 1 }

  - name: a source rejects a record, and then stops
    interval: 1m
    input_series:
      - { series: 'tidemark_failed_sources{job="tidemark"}', values: 0x5 1x25 }
      - { series: 'tidemark_source_lag_records{job="tidemark"}', values: 10x5 600+600x25 }
      - { series: 'tidemark_source_records_total{job="tidemark"}', values: 0+600x5 3000x25 }
      - { series: 'tidemark_source_rejects_total{job="tidemark"}', values: 0 1x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="TidemarkSourceRejecting"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="TidemarkSourceFailing"}', value: 1 }
          - { labels: '{alertname="TidemarkSourceBehind"}', value: 1 }

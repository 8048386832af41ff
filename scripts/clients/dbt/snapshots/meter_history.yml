snapshots:
  - name: meter_history
    relation: ref('meters')
    config: { unique_key: meter, strategy: check, check_cols: [district] }

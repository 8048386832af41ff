sources:
  - name: raw
    schema: landing
    tables:
      - name: readings

models:
  - name: good_readings
    description: The readings that a meter has really taken.
    columns:
      - name: meter
        description: The meter's number
        data_tests:
          - not_null
          - relationships:
              arguments: { to: ref('meters'), field: meter }
  - name: districts
    description: Energy by district, as of the last run.
    columns:
      - name: district
        data_tests:
          - unique
          - accepted_values:
              arguments: { values: [north, south] }
  - name: daily
    columns:
      - name: kwh
        description: Energy on that day
  - name: totals
    description: Always up to date.

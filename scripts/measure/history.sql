-- meter_year
SELECT date_trunc('day', ts) AS day, sum(kw) / 4 AS kwh FROM readings
WHERE meter = 2424 AND ts >= '2025-12-01' AND ts < '2026-12-01' GROUP BY 1 ORDER BY 1;
-- meter_week
SELECT ts, kw, voltage FROM readings WHERE meter = 1717 AND ts >= '2026-03-02' AND ts < '2026-03-09' ORDER BY ts;
-- meter_latest
SELECT ts, kw FROM readings WHERE meter = 777 ORDER BY ts DESC LIMIT 1;
-- feeder_quarter
SELECT date_trunc('hour', r.ts) AS hr, sum(r.kw) / 4 AS kwh FROM readings r JOIN meters m ON m.meter = r.meter
WHERE m.feeder = 33 AND r.ts >= '2026-01-01' AND r.ts < '2026-04-01' GROUP BY 1 ORDER BY 1;
-- district_month
SELECT r.ts, sum(r.kw) AS load FROM readings r JOIN meters m ON m.meter = r.meter
WHERE m.district = 'district-07' AND r.ts >= '2026-02-01' AND r.ts < '2026-03-01' GROUP BY 1 ORDER BY 1;
-- feeder_peaks
SELECT feeder, max(load) AS peak FROM (
  SELECT m.feeder AS feeder, r.ts, sum(r.kw) AS load FROM readings r JOIN meters m ON m.meter = r.meter
  WHERE r.ts >= '2026-01-01' AND r.ts < '2026-04-01' GROUP BY 1, 2) x GROUP BY 1 ORDER BY 1;
-- top_consumers
SELECT meter, sum(kw) / 4 AS kwh FROM readings WHERE ts >= '2025-12-01' AND ts < '2026-12-01'
GROUP BY 1 ORDER BY 2 DESC LIMIT 20;
-- voltage_percentiles
SELECT m.district, percentile_cont(0.05) WITHIN GROUP (ORDER BY r.voltage) AS low,
  percentile_cont(0.95) WITHIN GROUP (ORDER BY r.voltage) AS high
FROM readings r JOIN meters m ON m.meter = r.meter WHERE r.ts >= '2026-06-01' AND r.ts < '2026-07-01' GROUP BY 1 ORDER BY 1;
-- voltage_percentiles: clickhouse
SELECT m.district, quantileExactInclusive(0.05)(r.voltage) AS low, quantileExactInclusive(0.95)(r.voltage) AS high
FROM readings r JOIN meters m ON m.meter = r.meter WHERE r.ts >= '2026-06-01' AND r.ts < '2026-07-01' GROUP BY 1 ORDER BY 1;
-- meter_p99
SELECT meter, percentile_cont(0.99) WITHIN GROUP (ORDER BY kw) AS p99 FROM readings
WHERE ts >= '2026-01-01' AND ts < '2026-04-01' GROUP BY 1 ORDER BY 1;
-- meter_p99: clickhouse
SELECT meter, quantileExactInclusive(0.99)(kw) AS p99 FROM readings
WHERE ts >= '2026-01-01' AND ts < '2026-04-01' GROUP BY 1 ORDER BY 1;
-- reporting_meters
SELECT date_trunc('day', ts) AS day, count(DISTINCT meter) AS meters FROM readings
WHERE ts >= '2026-01-01' AND ts < '2026-07-01' AND quality = 0 GROUP BY 1 ORDER BY 1;
-- gaps
SELECT meter, count(*) AS gaps FROM (
  SELECT meter, ts, lag(ts) OVER (PARTITION BY meter ORDER BY ts) AS earlier FROM readings
  WHERE ts >= '2026-05-01' AND ts < '2026-06-01') x
WHERE ts > earlier + interval '15 minutes' GROUP BY 1 ORDER BY 1;
-- gaps: clickhouse
SELECT meter, count(*) AS gaps FROM (
  SELECT meter, ts, lag(ts, 1, ts) OVER (PARTITION BY meter ORDER BY ts) AS earlier FROM readings
  WHERE ts >= '2026-05-01' AND ts < '2026-06-01') x
WHERE ts > earlier + interval '15 minutes' GROUP BY 1 ORDER BY 1;
-- bill_asof
SELECT x.tariff, sum(x.kw / 4 * p.price) AS bill FROM (
  SELECT m.tariff AS tariff, r.ts AS ts, r.kw AS kw FROM readings r JOIN meters m ON m.meter = r.meter
  WHERE r.ts >= '2026-09-01' AND r.ts < '2026-10-01') x
ASOF JOIN prices p ON x.tariff = p.tariff AND x.ts >= p.valid_from GROUP BY 1 ORDER BY 1;
-- year_on_year
SELECT m.district, sum(r.kw) FILTER (WHERE r.ts >= '2026-11-01') / sum(r.kw) FILTER (WHERE r.ts < '2025-12-01') AS growth
FROM readings r JOIN meters m ON m.meter = r.meter
WHERE (r.ts >= '2025-11-01' AND r.ts < '2025-12-01') OR (r.ts >= '2026-11-01' AND r.ts < '2026-12-01') GROUP BY 1 ORDER BY 1;
-- overvoltage
SELECT meter, ts, voltage FROM readings WHERE voltage > 260 ORDER BY meter, ts;
-- extent
SELECT count(*) AS n, min(ts) AS oldest, max(ts) AS newest FROM readings;
-- daily_load
SELECT date_trunc('day', ts) AS day, sum(kw) / 4 AS kwh, max(kw) AS most FROM readings GROUP BY 1 ORDER BY 1;
-- one_day_by_date
SELECT count(*) AS n, avg(kw) AS mean FROM readings WHERE CAST(ts AS date) = '2026-08-14';
-- local_hour_profile
SELECT m.kind, extract(hour FROM r.ts AT TIME ZONE 'Europe/Oslo') AS hr, avg(r.kw) AS mean
FROM readings r JOIN meters m ON m.meter = r.meter WHERE r.ts >= '2026-03-01' AND r.ts < '2026-06-01' GROUP BY 1, 2 ORDER BY 1, 2;
-- local_hour_profile: clickhouse
SELECT m.kind, toHour(r.ts, 'Europe/Oslo') AS hr, avg(r.kw) AS mean
FROM readings r JOIN meters m ON m.meter = r.meter WHERE r.ts >= '2026-03-01' AND r.ts < '2026-06-01' GROUP BY 1, 2 ORDER BY 1, 2;
-- local_hour_profile: duckdb
SELECT m.kind, extract(hour FROM r.ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Oslo') AS hr, avg(r.kw) AS mean
FROM readings r JOIN meters m ON m.meter = r.meter WHERE r.ts >= '2026-03-01' AND r.ts < '2026-06-01' GROUP BY 1, 2 ORDER BY 1, 2;
-- latest_per_meter
SELECT DISTINCT ON (meter) meter, ts, kw FROM readings WHERE ts >= '2026-09-01' ORDER BY meter, ts DESC;
-- latest_per_meter: clickhouse
SELECT meter, max(ts) AS newest, argMax(kw, ts) AS last_kw FROM readings WHERE ts >= '2026-09-01' GROUP BY 1 ORDER BY 1;
-- latest_per_meter: duckdb
SELECT meter, max(ts) AS newest, arg_max(kw, ts) AS last_kw FROM readings WHERE ts >= '2026-09-01' GROUP BY 1 ORDER BY 1;
-- largest_readings
SELECT meter, ts, kw, kvar, voltage FROM readings ORDER BY kw DESC, meter, ts LIMIT 100;
-- idle_days
SELECT meter, count(*) AS days FROM (
  SELECT meter, date_trunc('day', ts) AS day, max(kw) AS most FROM readings GROUP BY 1, 2) x
WHERE most < 0.45 GROUP BY 1 ORDER BY 1;
-- district_year
SELECT m.district, date_trunc('month', r.ts) AS mon, sum(r.kw) / 4 AS kwh, avg(r.voltage) AS volts
FROM readings r JOIN meters m ON m.meter = r.meter WHERE r.ts >= '2025-12-01' AND r.ts < '2026-12-01' GROUP BY 1, 2 ORDER BY 1, 2;
-- rolling_peak
SELECT meter, max(mean) AS peak FROM (
  SELECT meter, avg(kw) OVER (PARTITION BY meter ORDER BY ts ROWS BETWEEN 15 PRECEDING AND CURRENT ROW) AS mean
  FROM readings WHERE ts >= '2026-01-01' AND ts < '2026-01-15') x GROUP BY 1 ORDER BY 1;
-- newest_rows
SELECT meter, ts, kw, voltage FROM readings ORDER BY ts DESC, meter LIMIT 10;

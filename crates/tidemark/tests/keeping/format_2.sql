-- What the archive of format 2 has besides the sampler. No answer depends on today's date before 2100.

-- Definitions.

CREATE TABLE samples (id int, site int, ts timestamptz, volts real, kw double precision);

CREATE TABLE sites (site int PRIMARY KEY, region int);

CREATE TABLE aging (ts timestamptz, volts real, n int) WITH (time_column = 'ts', retention = '1 day');

CREATE TABLE guarded (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day');

CREATE TABLE flow (ts timestamptz, meter int, kw int)
  WITH (shard_by = 'meter', time_column = 'ts', retention = '1 day');

CREATE TABLE status (meter int PRIMARY KEY, seen timestamptz);

CREATE TABLE spare (n int);

CREATE MATERIALIZED VIEW listed AS SELECT id FROM samples WHERE volts IN (229.9, 230.1);

CREATE MATERIALIZED VIEW over_reals AS SELECT id, count(*) OVER (ORDER BY volts
  RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING) AS n FROM samples;

CREATE MATERIALIZED VIEW descending AS SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY kw DESC) AS kw
  FROM samples WHERE id <= 5;

CREATE MATERIALIZED VIEW histogram AS SELECT region, round(kw)::text AS kw, count(*) AS n
  FROM samples JOIN sites USING (site) GROUP BY 1, 2;

CREATE MATERIALIZED VIEW of_listed AS SELECT count(*) AS n FROM listed;

SET TIME ZONE 'Europe/Berlin';

CREATE MATERIALIZED VIEW rolling AS SELECT id, count(*) OVER (ORDER BY ts
  RANGE BETWEEN interval '1 day' PRECEDING AND CURRENT ROW) AS n FROM samples;

SET TIME ZONE 'UTC';

CREATE MATERIALIZED VIEW aging_listed AS SELECT count(*) AS n FROM aging WHERE volts IN (229.9, 230.1);

CREATE MATERIALIZED VIEW aging_total AS SELECT count(*) AS n, sum(n) AS total, max(n) AS most FROM aging;

CREATE MATERIALIZED VIEW ratio AS SELECT sum(100 / n) AS total FROM guarded;

CREATE MATERIALIZED VIEW backlogged AS SELECT id, region + 1 AS region FROM samples JOIN sites USING (site);

CREATE MATERIALIZED VIEW flow_hours AS SELECT meter, date_trunc('hour', ts) AS hour, count(*) AS n, max(kw) AS peak
  FROM flow GROUP BY 1, 2;

CREATE MATERIALIZED VIEW flow_meters AS SELECT meter, sum(kw) AS kw FROM flow GROUP BY 1;

CREATE MATERIALIZED VIEW flow_total AS SELECT sum(kw) AS kw FROM flow_meters WHERE meter >= 0;

CREATE MATERIALIZED VIEW online WITH (time_column = 'seen', retention = '16 seconds') AS SELECT * FROM status;

CREATE MATERIALIZED VIEW usage AS SELECT site, region AS n FROM sites;

CREATE MATERIALIZED VIEW billed AS SELECT sum(n) AS n FROM (SELECT n FROM usage UNION ALL SELECT n FROM aging) AS u;

INSERT INTO sites VALUES (1, 1), (2, 2);

INSERT INTO samples VALUES (1, 1, '2024-10-26 10:00Z', 229.9, 1), (2, 1, '2024-10-27 11:00Z', 230.1, 2),
  (3, 2, NULL, 0.1, 3), (4, 2, NULL, 1.1, 4), (5, 2, NULL, NULL, 'NaN'), (6, 1, NULL, NULL, 0.3), (7, 1, NULL, NULL, -0.3);

INSERT INTO aging VALUES ('2020-01-01', 229.9, 1000), ('2200-01-01', 230.1, 1);

INSERT INTO flow VALUES ('2020-01-01', -1, 7);

ALTER MATERIALIZED VIEW backlogged SUSPEND;

INSERT INTO samples VALUES (8, 2, NULL, 5, 5);

-- Only in the log.

CREATE OR REPLACE MATERIALIZED VIEW usage AS SELECT site, region * 10 AS n FROM sites;

INSERT INTO guarded VALUES ('2020-01-01', 0), ('2020-01-01', 1), ('2200-01-01', 50);

BEGIN; CREATE MATERIALIZED VIEW spare_total AS SELECT sum(n) AS n FROM spare; INSERT INTO spare VALUES (1); COMMIT;

TRUNCATE spare;

ALTER MATERIALIZED VIEW spare_total SUSPEND;

INSERT INTO spare VALUES (2);

ALTER MATERIALIZED VIEW spare_total RESUME;

UPDATE sites SET region = 3 WHERE site = 2;

-- After the upgrade.

INSERT INTO samples VALUES (9, 1, '2024-10-27 12:00Z', 229.9, -0.4);

DELETE FROM samples WHERE id = 2;

DELETE FROM guarded WHERE n = 0;

INSERT INTO aging VALUES ('2200-01-01', 5, 2);

UPDATE sites SET region = 4 WHERE site = 1;

INSERT INTO flow SELECT '2200-01-01', n, 1000 FROM generate_series(0, 9) AS n;

DELETE FROM flow WHERE meter = 3 AND kw = 1000;

ALTER MATERIALIZED VIEW backlogged RESUME;

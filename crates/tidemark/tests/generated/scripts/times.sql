CREATE TABLE bands (name text, opens time PRIMARY KEY, closes time without time zone);
INSERT INTO bands VALUES ('night', '00:00', '06:59:59.999999'), ('day', '7:00 am', '9:59 PM'), ('late', '22:00:00+02', '24:00'), ('odd', '2024-01-31 12:30:01.5', NULL);
CREATE TABLE reads (meter int, ts timestamptz, tz text, at time);
INSERT INTO reads VALUES (1, '2026-10-25 00:30Z', 'Europe/Berlin', '23:59:60'), (1, '2026-10-25 01:30Z', 'CET', '1:2'), (2, '2026-07-01 22:30Z', 'PDT', NULL), (3, NULL, NULL, '12:00');
CREATE MATERIALIZED VIEW banded AS SELECT name, count(*) FROM reads JOIN bands ON (ts AT TIME ZONE tz)::time BETWEEN opens AND closes GROUP BY 1;
CREATE MATERIALIZED VIEW extremes AS SELECT meter, min(at), max(at), count(DISTINCT at) FROM reads GROUP BY 1;
CREATE MATERIALIZED VIEW latest AS SELECT at, meter FROM reads ORDER BY at DESC NULLS LAST, meter LIMIT 2;
INSERT INTO reads VALUES (2, '2026-01-01 12:00Z', '+3', '00:00:00.0000005'), (4, '1960-01-01 12:00Z', 'UTC+5:30', '12:00');
DELETE FROM reads WHERE at = '24:00';
-- ordered
SELECT *, closes - opens, opens + interval '1 day 25 hours', opens - interval '1 min', date '2024-01-31' + opens, opens::interval, opens::text FROM bands ORDER BY opens;
SELECT name FROM bands WHERE opens = '07:00' OR opens IN ('22:00', '23:00');
SELECT extract(hour FROM closes), extract(second FROM closes), extract(epoch FROM closes), date_part('epoch', closes), date_part('minute', closes), date_part('ms', closes) FROM bands;
SELECT interval '-1 hour'::time, interval '3 days 26:00'::time, timestamp '1969-12-31 23:00:01'::time, time '10:00' - '9:00', time '10:00' * 2, timestamp '2024-01-01' + time '10:00', date '2024-01-01' - time '10:00';
SELECT make_time(8, 15, 23.5), make_time(24, 0, 0), greatest(time '1:00', '2:00'), time '23:59:59.9'::time(0), pg_typeof(localtime)::text;
SELECT make_time(24, 0, 1);
SELECT time '25:00';
SELECT time 'noon';
SELECT date '2024-01-01'::time;
SELECT mode() WITHIN GROUP (ORDER BY at), percentile_disc(0.5) WITHIN GROUP (ORDER BY at) FROM reads;
SELECT at, lag(at) OVER (ORDER BY at, meter), count(*) OVER (ORDER BY at) FROM reads;
SELECT ts AT TIME ZONE tz, ts::timestamp AT TIME ZONE tz, date_trunc('day', ts, tz) FROM reads;
SELECT ts AT TIME ZONE (tz || 'x/y') FROM reads WHERE meter = 1;
SELECT timestamp(0) '2024-01-01 00:00:00.5', timestamp(0) '1999-01-01 00:00:00.5', '2024-01-01 00:00:00.12345Z'::timestamptz(3), '2024-12-31 23:59:59.999'::timestamp(2) with time zone;
SELECT extract(microseconds FROM current_timestamp(0))::int % 1000000, extract(microseconds FROM localtimestamp(3))::int % 1000;
SELECT to_date('20261025', 'YYYYMMDD') + 3 * interval '30 min';

-- Infinite times.
CREATE TABLE feeds (id int, valid_from timestamp, valid_to timestamptz, day date);
CREATE TABLE ends (ts timestamptz PRIMARY KEY, day date);
CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', valid_to), count(*), max(day) FROM feeds GROUP BY 1;
CREATE MATERIALIZED VIEW binned AS SELECT date_bin('15 min', valid_from, '2000-01-01'), valid_to::date, count(*) FROM feeds GROUP BY 1, 2;
CREATE MATERIALIZED VIEW current AS SELECT id FROM feeds WHERE valid_to > now();
CREATE MATERIALIZED VIEW ended AS SELECT id, max(valid_to) FROM feeds GROUP BY id HAVING max(valid_to) < now() - interval '1 day';
CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM feeds WHERE day >= current_date - 7;
CREATE MATERIALIZED VIEW fed AS SELECT id, count(*) FROM reads JOIN feeds ON ts >= valid_from AND ts < valid_to GROUP BY 1;
CREATE MATERIALIZED VIEW yearly AS SELECT extract(year FROM valid_to), name, count(*) FROM feeds JOIN bands ON length(name) = id WHERE isfinite(valid_to) GROUP BY 1, 2;
CREATE MATERIALIZED VIEW guarded AS SELECT CASE WHEN isfinite(valid_to) THEN extract(hour FROM valid_to) END AS hour, count(*) FROM feeds GROUP BY 1;
CREATE MATERIALIZED VIEW filtered AS SELECT extract(month FROM valid_to), max(valid_to::time) FROM feeds WHERE valid_to < 'infinity' AND valid_to > '-infinity' GROUP BY 1;
INSERT INTO feeds VALUES (1, '-infinity', 'infinity', 'infinity'), (2, '2020-01-01', ' Infinity ', '-infinity'), (3, 'infinity', '-infinity', '2020-01-01'), (4, '1950-01-01', '2020-01-01Z', NULL);
INSERT INTO ends SELECT DISTINCT ON (valid_to) valid_to, day FROM feeds ORDER BY valid_to, id;
UPDATE feeds SET valid_to = 'infinity' WHERE id = 4;
DELETE FROM feeds WHERE valid_from = 'infinity';
INSERT INTO feeds VALUES (5, '2020-01-01', '2020-01-02Z', '2020-01-01'), (6, 'infinity', '-infinity', NULL);
-- ordered
SELECT * FROM ends ORDER BY ts;
SELECT * FROM ends WHERE ts = 'infinity';
SELECT * FROM ends WHERE ts > '-infinity' AND ts < 'infinity';
SELECT id, day < timestamp 'infinity', day <= timestamp '-infinity', day = valid_to, isfinite(day), day - 1, day + interval '1 day', valid_to - interval '1 year', valid_to::timestamp(0) FROM feeds;
SELECT id FROM feeds WHERE day < timestamp 'infinity';
SELECT id FROM feeds WHERE day >= timestamp '-infinity';
SELECT valid_to - valid_from FROM feeds;
SELECT day - date '2020-01-01' FROM feeds;
SELECT valid_to AT TIME ZONE 'Asia/Tokyo', date_trunc('month', valid_to, 'Asia/Tokyo'), valid_from::text, day::timestamptz FROM feeds;
-- refused
SELECT id, count(*) OVER (ORDER BY valid_to RANGE BETWEEN '1 day' PRECEDING AND '1 day' FOLLOWING) FROM feeds;
SELECT id, count(*) OVER (ORDER BY valid_to RANGE BETWEEN '1 day' PRECEDING AND '1 day' FOLLOWING) FROM feeds WHERE isfinite(valid_to);
-- refused
SELECT extract(year FROM valid_to) FROM feeds;
-- refused
SELECT valid_to::time FROM feeds;

-- Columns that keep fewer digits of a second.
CREATE TABLE stamps (ts timestamptz(3) PRIMARY KEY, local timestamp(0) without time zone DEFAULT '2024-01-01 00:00:00.5', at time(1), n int);
CREATE MATERIALIZED VIEW stamped AS SELECT ts, local, at FROM stamps;
INSERT INTO stamps VALUES ('2024-01-01 00:00:00.12345Z', DEFAULT, '23:59:59.96', 1), ('infinity', '1999-01-01 00:00:00.5', NULL, 2) RETURNING *;
INSERT INTO stamps (ts) SELECT ts + interval '1.0006 s' FROM stamps WHERE n = 1 RETURNING *;
INSERT INTO stamps VALUES ('2024-01-01 00:00:00.1226Z') ON CONFLICT (ts) DO UPDATE SET at = '1:02:03.45';
UPDATE stamps SET local = local + interval '1.4 s';
ALTER TABLE stamps ADD COLUMN seen timestamp(1) NOT NULL DEFAULT '2024-01-01 00:00:00.26';
SELECT * FROM stamps;
ALTER TABLE stamps ALTER COLUMN seen TYPE timestamp;
UPDATE stamps SET seen = seen + interval '1 ms' RETURNING seen;

-- The first of these buckets begins before the first timestamp, and -infinity is not in it.
CREATE TABLE early (ts timestamp, n int);
CREATE MATERIALIZED VIEW early_bins AS SELECT date_bin('15 min', ts, '2000-01-01 00:07'), sum(n) FROM early GROUP BY 1;
INSERT INTO early VALUES ('-infinity', 1), ('2020-01-01', 2), (NULL, 4), ('infinity', 8);
DELETE FROM early WHERE n = 1;
SELECT avg(t), sum(t) FROM (VALUES (time '23:00'), ('02:00:01'), (NULL)) v (t);

CREATE TABLE stamps (a timestamptz(0), b timestamptz(2));
INSERT INTO stamps VALUES ('2024-01-01 00:00:01.555Z', '2024-01-01 00:00:01.555Z');
CREATE TABLE copied_stamps AS SELECT a, s.b, s.a::timestamp AS c, lag(s.a, 1, s.b) OVER () AS d, v.*
  FROM stamps s FULL JOIN (SELECT b AS a FROM stamps GROUP BY b) t USING (a),
  (VALUES ('2024-01-01 00:00:01.55'::timestamp(0), '2024-01-01'::timestamp(1)), ('2024-01-01 00:00:01.55'::timestamp(1), NULL::timestamp(1))) v (e, f);
INSERT INTO copied_stamps SELECT t, t, t, t, t, t FROM (VALUES (timestamptz '2024-01-01 00:00:07.777Z')) v (t);
SELECT * FROM copied_stamps;
CREATE TABLE joined_stamps AS WITH RECURSIVE r (r, n) AS (SELECT a::timestamptz, 0 FROM stamps UNION SELECT r + '0.1 s', 1 FROM r WHERE n = 0)
  SELECT a, r, g, x FROM stamps s RIGHT JOIN (SELECT b AS a FROM stamps) t USING (a), r,
  generate_series(a, a + '1 ms', '1 ms') g, (SELECT b FROM stamps EXCEPT SELECT a FROM stamps) e (x);
INSERT INTO joined_stamps SELECT t, t, t, t FROM (VALUES (timestamptz '2024-01-01 00:00:07.777Z')) v (t);
SELECT * FROM joined_stamps;

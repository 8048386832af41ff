-- The larger archive's database. No answer depends on today's date before 2100. Views of `ticks` hold
-- rows that have expired, so they cannot be filled again. `{n}` is the round, from 0.

-- Definitions.

CREATE TABLE readings (id bigint, site int, ts timestamptz, kw double precision, volts real,
  price numeric(12,2), ratio numeric, note text) WITH (shard_by = 'site', time_column = 'ts');

CREATE TABLE meters (serial text PRIMARY KEY, site int, kind text, reading numeric);

CREATE TABLE tariffs (area text, day date, band int, rate numeric(8,4), PRIMARY KEY (area, day, band));

CREATE TABLE sites (id int PRIMARY KEY, area text, cap int);

CREATE TABLE ticks (site int, ts timestamptz, n int, amount numeric, price numeric(12,2), kw double precision,
  tag text) WITH (shard_by = 'site', time_column = 'ts', retention = '1 day');

CREATE TABLE samples (id int, spiky bigint, cycle int, gappy smallint);

CREATE TABLE digests (digest text);

CREATE MATERIALIZED VIEW wide AS SELECT id, site, note FROM readings WHERE id % 3 = 0;

CREATE MATERIALIZED VIEW by_note AS SELECT note, site, count(*) AS n, sum(price) AS price, max(kw) AS kw
  FROM readings GROUP BY 1, 2;

CREATE MATERIALIZED VIEW left_joined AS SELECT m.serial, s.area FROM meters m LEFT JOIN sites s ON s.id = m.site;

CREATE MATERIALIZED VIEW left_totals AS SELECT s.id, count(r.id) AS n, sum(r.price) AS price
  FROM sites s LEFT JOIN readings r ON r.site = s.id GROUP BY 1;

CREATE MATERIALIZED VIEW semi_joined AS SELECT serial FROM meters WHERE site IN (SELECT id FROM sites WHERE cap > 30);

CREATE MATERIALIZED VIEW marked AS SELECT id, id IN (SELECT site FROM meters WHERE kind = 'kind 0') AS is_metered,
  EXISTS (SELECT 1 FROM tariffs t WHERE t.area = s.area AND t.band > s.cap % 4) AS has_tariff FROM sites s;

CREATE MATERIALIZED VIEW looked_up AS SELECT id, (SELECT cap FROM sites o WHERE o.id = s.id + 1) AS next_cap,
  (SELECT max(rate) FROM tariffs t WHERE t.area = s.area) AS rate FROM sites s;

CREATE MATERIALIZED VIEW by_tariff AS SELECT t.area, t.day, t.band, count(*) AS n FROM tariffs t
  JOIN sites s ON s.area = t.area GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW means AS SELECT site, avg(price) AS price, avg(id) AS id, sum(ratio) / 7 AS seventh,
  variance(price) AS spread FROM readings GROUP BY site;

CREATE MATERIALIZED VIEW of_means AS SELECT max(price) AS price FROM means;

CREATE MATERIALIZED VIEW matching AS SELECT serial, regexp_replace(kind, '\d+', '#') AS kind FROM meters
  WHERE serial ~ '^M-1\d?7$';

CREATE MATERIALIZED VIEW squares AS SELECT s.id, sum(r.site * r.site) AS total
  FROM sites s LEFT JOIN readings r ON r.site = s.id GROUP BY 1;

CREATE MATERIALIZED VIEW plain_time AS SELECT (timestamp '2026-01-03' + id * interval '1 hour')::text AS at FROM sites;

CREATE MATERIALIZED VIEW zoned_time AS SELECT (timestamptz '2026-01-03 00:00Z' + id * interval '1 hour')::text AS at FROM sites;

CREATE MATERIALIZED VIEW tick_totals AS SELECT site, count(*) AS n, sum(amount) AS amount, min(n) AS low,
  sum(kw) AS kw, avg(kw) AS mean, var_samp(kw) AS spread, count(DISTINCT tag) AS tags FROM ticks GROUP BY site;

CREATE MATERIALIZED VIEW tick_means AS SELECT site, avg(n) AS n, avg(price) AS price, sum(amount / 3) AS thirds,
  stddev(price) AS spread, sum(CASE WHEN n % 2 = 0 THEN price ELSE amount END) AS mixed FROM ticks GROUP BY site;

CREATE MATERIALIZED VIEW tick_ratios AS SELECT price / 3 AS third, kw::numeric AS kw, count(*) AS n FROM ticks
  WHERE n % 10 = 0 GROUP BY 1, 2;

CREATE MATERIALIZED VIEW tick_tags AS SELECT substring(tag FROM '\d+') AS number, count(*) AS n FROM ticks
  WHERE tag ~* '^TAG [1-3]' AND (n = 0 OR 1000 / n > 2) GROUP BY 1;

CREATE MATERIALIZED VIEW tick_squares AS SELECT s.area, sum(t.n * t.n) AS total, count(t.n) AS n
  FROM sites s LEFT JOIN ticks t ON t.site = s.id GROUP BY 1;

CREATE MATERIALIZED VIEW tick_areas AS SELECT s.area, date_trunc('day', t.ts) AS day, sum(t.price) AS price
  FROM ticks t JOIN sites s ON s.id = t.site GROUP BY 1, 2;

CREATE MATERIALIZED VIEW tick_sites AS SELECT id, id IN (SELECT site FROM ticks WHERE n < 3) AS is_early,
  (SELECT max(n) FROM ticks t WHERE t.site = s.id) AS last FROM sites s
  WHERE EXISTS (SELECT 1 FROM ticks t WHERE t.site = s.id);

CREATE MATERIALIZED VIEW tick_ranks AS SELECT site, n, row_number() OVER w AS place, sum(kw) OVER w AS so_far,
  lag(tag) OVER w AS before FROM ticks WHERE n % 25 = 0 WINDOW w AS (PARTITION BY site ORDER BY n);

CREATE MATERIALIZED VIEW tick_middles AS SELECT site, percentile_cont(0.5) WITHIN GROUP (ORDER BY n) AS middle,
  string_agg(tag, ',' ORDER BY n) AS tags, round(corr(n, kw)::numeric, 6) AS fit FROM ticks WHERE n % 20 < 2 GROUP BY site;

CREATE MATERIALIZED VIEW ticks_to_come AS SELECT site, n FROM ticks WHERE ts > now() - interval '1 hour' AND n % 7 = 0;

CREATE MATERIALIZED VIEW ticks_by_age AS SELECT site, count(*) FILTER (WHERE ts < now()) AS past,
  count(*) FILTER (WHERE date_trunc('hour', ts) >= now()) AS future FROM ticks GROUP BY site;

CREATE MATERIALIZED VIEW of_ticks AS SELECT sum(n) AS n, max(price) AS price FROM tick_means;

SET TIME ZONE 'Europe/Oslo';

CREATE MATERIALIZED VIEW oslo_days AS SELECT date_trunc('day', ts) AS day, ts::date AS date, count(*) AS n
  FROM readings GROUP BY 1, 2;

CREATE MATERIALIZED VIEW tick_days AS SELECT date_trunc('day', ts) AS day, to_char(max(ts), 'HH24:MI') AS last,
  min(ts) AS first FROM ticks GROUP BY 1;

CREATE MATERIALIZED VIEW tick_hours AS SELECT extract(hour FROM ts AT TIME ZONE 'CET') AS hour, count(*) AS n
  FROM ticks GROUP BY 1;

SET TIME ZONE 'UTC';

CREATE MATERIALIZED VIEW paused AS SELECT site, avg(price) AS price FROM readings GROUP BY site;

ALTER MATERIALIZED VIEW paused SUSPEND;

CREATE USER bob PASSWORD 'his'; GRANT SELECT ON sites, readings TO bob;

ALTER TABLE tariffs OWNER TO bob; ALTER MATERIALIZED VIEW left_totals OWNER TO bob;
  ALTER MATERIALIZED VIEW means OWNER TO bob;

INSERT INTO readings SELECT n, n % 12, timestamptz '2020-03-20Z' + n * interval '67 seconds',
  230 + (n::bigint * n * 7919 % 1000003) / 999983::float8, 49 + (n::bigint * n * 104729 % 10007) / 9973::float8,
  n * 37 % 1000 / 4.0, n % 1000 * 0.001, 'a note that repeats itself, number ' || n % 1500
  FROM generate_series(1000, 24999) AS n;

INSERT INTO samples SELECT n, CASE WHEN n % 29 = 0 THEN 1000000000000 ELSE ascii(md5(n::text)) END,
  n % 100 * (n % 100) * 997, nullif(n % 7, 3) FROM generate_series(1, 70000) AS n;

INSERT INTO meters SELECT 'M-' || n, n % 15, 'kind ' || n % 3, n * 0.125 FROM generate_series(0, 5999) AS n;

INSERT INTO ticks SELECT n % 5, timestamptz '2020-03-28Z' + n * interval '11 minutes', n, n * 0.37, n % 50 * 1.25,
  n * n % 97 / 8.0, 'tag ' || n % 6 FROM generate_series(0, 399) AS n;

-- A round.

INSERT INTO sites SELECT n, 'area ' || (n + {n}) % 3, n * 7 + {n} FROM generate_series({n}, 8 + {n}) AS n;

INSERT INTO tariffs SELECT 'area ' || n % 3, date '2020-01-01' + (n / 12)::int, n % 4, (n + {n}) * 0.0125
  FROM generate_series({n} * 20, {n} * 20 + 47) AS n;

INSERT INTO readings SELECT n, n % 12, timestamptz '2020-03-29Z' + n * interval '1 minute', n / 8.0, n / 4.0,
  n * 0.25, n * 0.5, 'a note that repeats itself, number ' || n FROM generate_series({n} * 100, {n} * 100 + 99) AS n;

INSERT INTO ticks SELECT n % 7, timestamptz '2200-01-01Z' + n * interval '1 minute', n, n * 0.37, n % 50 * 1.25,
  n * n % 97 / 8.0, 'tag ' || n % 8 FROM generate_series(400 + {n} * 50, 449 + {n} * 50) AS n;

DELETE FROM readings WHERE id % 1999 = {n};

UPDATE readings SET price = price + 1 WHERE id % 2003 = {n};

UPDATE meters SET site = site + 1, kind = 'kind 1' WHERE site = {n} * 3 AND reading < 100;

DELETE FROM meters WHERE serial LIKE 'M-{n}_7';

DELETE FROM tariffs WHERE band = {n} AND day = '2020-01-02';

DELETE FROM ticks WHERE n = 420 + {n};

FLUSH;

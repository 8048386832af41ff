-- Every column type, and every kind of view operator. No answer depends on today's date before 2100.
-- `ticks` is given only rows that have expired or will not, and `all_ticks` the same rows.

CREATE TABLE events (id bigint NOT NULL, site int, ts timestamptz, flag boolean, small smallint,
  single real, kw double precision, price numeric(12,2), huge numeric(38,9),
  note text, code varchar(8), day date, local timestamp, span interval)
  WITH (shard_by = 'site', time_column = 'ts');

CREATE TABLE latest (id bigint PRIMARY KEY, site int, ts timestamptz, flag boolean, small smallint,
  single real, kw double precision, price numeric(12,2), huge numeric(38,9),
  note text, code varchar(8), day date, local timestamp, span interval);

CREATE TABLE places (id int PRIMARY KEY, area text);

CREATE TABLE "../Odd name" ("a b" int, "a.b" text);

CREATE TABLE nothing (id int);

CREATE TABLE ticks (site int, ts timestamptz, n int) WITH (shard_by = 'site', time_column = 'ts', retention = '1 day');

CREATE TABLE all_ticks (site int, ts timestamptz, n int);

CREATE TABLE by_day (day date, n int) WITH (shard_by = 'day');

CREATE TABLE by_name (name text, n int) WITH (shard_by = 'name');

CREATE MATERIALIZED VIEW copied AS SELECT * FROM events WHERE id % 7 = 0;

CREATE MATERIALIZED VIEW totals AS SELECT site, count(*) AS n, sum(price) AS price, sum(kw) AS kw,
  sum(small) AS small, min(note) AS note, max(ts) AS ts, min(day) AS day, max(span) AS span,
  bool_or(flag) AS flag, count(*) FILTER (WHERE flag) AS flagged, round(avg(price), 4) AS mean,
  round(var_pop(small)::numeric, 2) AS spread FROM events GROUP BY site;

CREATE MATERIALIZED VIEW overall AS SELECT count(*) AS n, max(id) AS last FROM events;

CREATE MATERIALIZED VIEW keyed_totals AS SELECT flag, min(price) AS low, max(huge) AS high,
  count(DISTINCT site) AS places FROM latest GROUP BY flag;

CREATE MATERIALIZED VIEW rolled AS SELECT site, flag, count(*) AS n FROM events GROUP BY ROLLUP (site, flag);

CREATE MATERIALIZED VIEW medians AS SELECT site, percentile_disc(0.5) WITHIN GROUP (ORDER BY id) AS middle,
  string_agg(code, ',' ORDER BY id) AS codes FROM latest GROUP BY site;

CREATE MATERIALIZED VIEW area_days AS SELECT area, date_trunc('day', ts) AS day, sum(price) AS price, max(kw) AS kw
  FROM events e JOIN places s ON s.id = e.site GROUP BY 1, 2;

CREATE MATERIALIZED VIEW joined AS SELECT l.id, s.area FROM latest l FULL JOIN places s ON s.id = l.site AND l.id % 2 = 0;

CREATE MATERIALIZED VIEW unused AS SELECT id FROM places s WHERE NOT EXISTS (SELECT 1 FROM latest l WHERE l.site = s.id AND l.flag);

CREATE MATERIALIZED VIEW above AS SELECT id FROM latest WHERE id > (SELECT avg(id) FROM latest);

CREATE MATERIALIZED VIEW sets AS SELECT site FROM events EXCEPT SELECT id FROM places UNION ALL VALUES (-1), (-2);

CREATE MATERIALIZED VIEW newest AS SELECT DISTINCT ON (site) site, id, note FROM events ORDER BY site, id DESC;

CREATE MATERIALIZED VIEW dearest AS SELECT id, price FROM latest ORDER BY price DESC NULLS LAST, id LIMIT 5 OFFSET 1;

CREATE MATERIALIZED VIEW running AS SELECT id, sum(small) OVER (PARTITION BY site ORDER BY id) AS so_far,
  rank() OVER (PARTITION BY site ORDER BY flag) AS place FROM latest;

CREATE MATERIALIZED VIEW of_view AS SELECT flag, sum(n) AS n FROM totals GROUP BY flag;

CREATE MATERIALIZED VIEW failing AS SELECT id, 100 / id AS share FROM places;

CREATE MATERIALIZED VIEW lifetime AS SELECT site, count(*) AS n, min(n) AS low FROM ticks GROUP BY site;

CREATE MATERIALIZED VIEW past AS SELECT site, count(*) AS n FROM all_ticks WHERE ts < now() GROUP BY site;

CREATE MATERIALIZED VIEW century WITH (time_column = 'day', retention = '36500 days') AS
  SELECT date_trunc('day', ts) AS day, count(*) AS n FROM events GROUP BY 1;

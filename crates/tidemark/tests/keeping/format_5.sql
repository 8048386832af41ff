-- What the archive of format 5 has besides that of format 4. No answer depends on today's date before 2100.

-- Before regions and partitions are split.

CREATE TABLE divisors (id int PRIMARY KEY, n int);

CREATE MATERIALIZED VIEW quotients AS SELECT id, 100 / n AS q FROM divisors;

CREATE MATERIALIZED VIEW doubled AS SELECT id, 2 * n AS n FROM divisors;

ALTER MATERIALIZED VIEW doubled SUSPEND;

INSERT INTO divisors SELECT n, n % 2 FROM generate_series(1, 40) AS n;

-- Views that format 5 plans in a new way, and their tables.

CREATE TABLE plots (id int, n int, kwh int, f float8, name text, until timestamptz, body jsonb, tags text[], price numeric(12,2), raw json, CONSTRAINT plot_key PRIMARY KEY (id));

CREATE TABLE bands (band int PRIMARY KEY, id int, lo int, hi int);

CREATE MATERIALIZED VIEW extremes AS SELECT id, least(f, 0) AS low, greatest(interval '1 day', n * interval '24 hours') AS long, greatest(tags, ARRAY['b']) AS tags FROM plots;

CREATE MATERIALIZED VIEW spelled AS SELECT id, power(price, 0.50)::text AS root, raw #>> '{}' AS raw FROM plots;

CREATE MATERIALIZED VIEW total_of_top AS SELECT id, sum(kwh) OVER () AS kwh FROM (SELECT * FROM plots ORDER BY n DESC LIMIT 3) top;

CREATE MATERIALIZED VIEW open_period AS SELECT p.id, band FROM plots p JOIN bands b ON p.id = b.id AND (lo IS NULL OR lo <= n) AND (hi IS NULL OR n < hi);

CREATE MATERIALIZED VIEW lateral_quotient AS SELECT id, q FROM plots LEFT JOIN LATERAL (SELECT 10 / n AS q) l ON true WHERE n <> 0;

CREATE MATERIALIZED VIEW lateral_total AS SELECT id, s FROM plots, LATERAL (SELECT sum(x::int) AS s FROM jsonb_array_elements(body) x) l WHERE n <> 0;

CREATE MATERIALIZED VIEW asked_totals AS SELECT band, (SELECT sum(f) FROM plots p WHERE p.id = b.id) AS total FROM bands b;

CREATE MATERIALIZED VIEW finite_years AS SELECT id FROM plots WHERE isfinite(until) AND extract(year FROM until) > 2000;

CREATE MATERIALIZED VIEW tag_counts AS SELECT unnest(tags) AS tag, count(*) AS n FROM plots GROUP BY 1;

CREATE MATERIALIZED VIEW body_lists AS SELECT n % 2 AS odd, jsonb_agg(body ORDER BY id) AS bodies FROM plots GROUP BY 1;

CREATE MATERIALIZED VIEW earlier_names AS SELECT id, lag(name) OVER (ORDER BY id) AS name FROM plots;

INSERT INTO plots SELECT n, n - 1, n * 10, CASE WHEN n = 1 THEN float8 '-0' ELSE n - 4 END, 'plot ' || n,
  CASE WHEN n = 2 THEN timestamptz 'infinity' ELSE timestamptz '1997-06-01Z' + n * interval '1 year' END,
  CASE WHEN n = 1 THEN jsonb '{}' ELSE jsonb_build_array(n, 1) END, ARRAY[chr(97 + n % 3), 'z'], 99999999.99, ' 1.50' FROM generate_series(1, 8) AS n;

INSERT INTO bands VALUES (1, 1, NULL, NULL), (2, 3, NULL, 5), (3, 5, 2, NULL), (4, 6, 0, 3), (5, 20, NULL, 30);

-- Before the checkpoints: holds, clocks, history and rights.

CREATE TABLE pulses (ts timestamptz, n int);

CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '5 seconds') AS
  SELECT ts, sum(n) AS n FROM pulses WHERE ts > now() - interval '6 seconds' GROUP BY 1;

CREATE MATERIALIZED VIEW recent_total AS SELECT sum(n) AS n FROM recent;

CREATE MATERIALIZED VIEW resting AS SELECT n FROM recent WHERE n > 0;

CREATE TABLE brief (id int, ts timestamptz, n int, PRIMARY KEY (id, ts)) WITH (time_column = 'ts', retention = '5 seconds');

CREATE MATERIALIZED VIEW brief_share AS SELECT sum(100 / n) AS n FROM brief;

CREATE TABLE guarded (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day');

CREATE MATERIALIZED VIEW ratio AS SELECT sum(100 / n) AS n FROM guarded;

ALTER MATERIALIZED VIEW resting SUSPEND;

FLUSH;

INSERT INTO pulses VALUES (now(), 1), ('2200-01-01Z', 10);

INSERT INTO brief VALUES (1, now(), 0), (2, now(), 1), (3, '2200-01-01Z', 50);

INSERT INTO guarded VALUES ('2020-01-01Z', 0), ('2020-01-01Z', 1), ('2200-01-01Z', 50);

CREATE TABLE peaks (ts timestamptz, site int, kw int) WITH (time_column = 'ts', retention = '1 day');

CREATE MATERIALIZED VIEW site_peaks AS SELECT site, max(kw) AS kw FROM peaks GROUP BY site;

INSERT INTO peaks VALUES ('2001-01-01Z', 1, 100), ('2200-01-01Z', 1, 5), ('2001-01-01Z', 2, 3), ('2200-01-01Z', 2, 50), ('2200-01-01Z', 2, 2);

FLUSH;

CREATE OR REPLACE MATERIALIZED VIEW site_peaks AS SELECT site, max(kw) AS kw, count(*) AS n FROM peaks GROUP BY site;

CREATE TABLE sales (ts timestamptz, k int, n int) WITH (time_column = 'ts');

CREATE TABLE tariffs (k int PRIMARY KEY, price int);

CREATE MATERIALIZED VIEW rates AS SELECT k, price AS rate FROM tariffs;
CREATE MATERIALIZED VIEW bills AS SELECT rate, sum(n) AS n FROM sales JOIN rates USING (k) GROUP BY 1;

ALTER TABLE sales SET (retention = '1 day');

INSERT INTO tariffs VALUES (1, 10);

INSERT INTO sales VALUES ('2001-01-01Z', 1, 100), ('2200-01-01Z', 1, 2);

CREATE TABLE loaded (id int NOT NULL, note text, doc jsonb);

CREATE ROLE keepers; CREATE USER dora PASSWORD 'secret';

GRANT SELECT ON tariffs TO dora, keepers; GRANT CREATE ON SCHEMA public TO dora;

-- Only in the log, and in the second backup.

CREATE MATERIALIZED VIEW newcomer AS SELECT sum(n) AS n FROM recent;

ALTER VIEW vouched OWNER TO keepers; GRANT SELECT ON vouched TO dora; REVOKE SELECT ON tariffs FROM dora;

ALTER MATERIALIZED VIEW earlier_names SUSPEND;

UPDATE plots SET name = 'renamed', kwh = kwh + 1 WHERE id = 7;

DELETE FROM divisors WHERE n = 0 AND id > 20;

-- Later writes.

INSERT INTO plots VALUES (20, 21, 5, 'NaN', 'new', '-infinity', '[7]', '{b,c}', 9999.99, ' 2.0');

DELETE FROM plots WHERE id IN (3, 8);

UPDATE bands SET hi = NULL WHERE band = 4;

ALTER MATERIALIZED VIEW earlier_names RESUME;

ALTER TABLE plots DROP CONSTRAINT IF EXISTS unknown;

DELETE FROM divisors WHERE n = 0;

ALTER MATERIALIZED VIEW doubled RESUME;

INSERT INTO pulses SELECT min(ts), 100 FROM pulses;

FLUSH;

ALTER MATERIALIZED VIEW resting RESUME;

SET read_held = on;

DELETE FROM brief WHERE n = 0;

DELETE FROM guarded WHERE n = 0;

RESET read_held;

INSERT INTO peaks VALUES ('2200-01-01Z', 1, 200);

DELETE FROM peaks WHERE kw = 200;

UPDATE tariffs SET price = 11;

FLUSH

-- What then holds.

SELECT count(*) = 20 AND sum(q) = 2000 FROM quotients

SELECT count(*) = 20 AND sum(n) = 40 FROM doubled

SELECT n = 111 AND (SELECT sum(n) FROM resting) = 111 AND (TABLE newcomer) = 10 FROM recent_total

SELECT n = 102 AND (TABLE ratio) = 102 FROM brief_share

SELECT sum(kw) = 150 AND sum(n) = 5 FROM site_peaks

SELECT rate = 11 AND n = 102 FROM bills

-- What would lose history, and is refused.

DELETE FROM peaks WHERE kw = 50

CREATE OR REPLACE MATERIALIZED VIEW rates AS SELECT k, 2 * price AS rate FROM tariffs

CREATE TABLE reads (meter int, ts timestamptz, kwh numeric(12,3), PRIMARY KEY (meter, ts));
CREATE TABLE raw (id int, n int, x numeric);
INSERT INTO reads VALUES (1, '2026-10-24 22:00Z', 0.5), (1, '2026-10-25 00:00Z', 1.3), (1, '2026-10-25 01:00Z', NULL), (2, '2026-10-24 22:00Z', 2);
INSERT INTO raw VALUES (1, 3, 1.50), (2, 0, 2), (3, NULL, NULL), (4, 2, 0.25), (4, 2, 0.250);

-- Gaps between readings.
CREATE MATERIALIZED VIEW gaps AS
SELECT meter, g AS missing FROM (SELECT meter, ts, lead(ts) OVER (PARTITION BY meter ORDER BY ts) AS next FROM reads) x,
  generate_series(ts + interval '30 min', next - interval '30 min', interval '30 min') g;
CREATE MATERIALIZED VIEW counted AS SELECT g, count(*), max(id) FROM raw, generate_series(1, n) g GROUP BY 1;
CREATE MATERIALIZED VIEW padded AS SELECT id, g FROM raw LEFT JOIN generate_series(1, n) g ON g <> 2;
CREATE MATERIALIZED VIEW listed AS SELECT id, generate_series(1, n) AS a, generate_series(n, 2, -1) AS b FROM raw;
CREATE MATERIALIZED VIEW twice AS SELECT id, a, b FROM raw, generate_series(1, n) a, generate_series(a, n) b WHERE a + b > id;
CREATE MATERIALIZED VIEW months AS
SELECT m::date, sum(kwh) FROM generate_series(timestamp '2026-08-31', '2026-12-01', interval '1 month') m
  LEFT JOIN reads ON date_trunc('month', ts) = date_trunc('month', m) GROUP BY 1;
CREATE MATERIALIZED VIEW quarter AS
SELECT count(*) FROM generate_series(date_trunc('month', now()) - interval '2 months', date_trunc('month', now()), '1 month');
CREATE MATERIALIZED VIEW used AS SELECT meter, ts, kwh - lag(kwh, 1, kwh) OVER (PARTITION BY meter ORDER BY ts) AS used FROM reads;
INSERT INTO reads VALUES (1, '2026-10-24 23:00Z', 0.7), (2, '2026-10-25 08:00Z', 40);
DELETE FROM reads WHERE meter = 1 AND ts = '2026-10-25 00:00Z';
UPDATE raw SET n = 4 WHERE id = 2;
DELETE FROM raw WHERE id = 1;

-- ordered
SELECT m::date FROM generate_series(timestamp '2024-01-31', '2024-06-01', interval '1 month') m;
-- ordered
SELECT generate_series(date '2024-02-29', date '2020-01-01', '-1 year');
-- ordered
SELECT * FROM generate_series(10, 1, -4) WITH ORDINALITY;
-- ordered
SELECT * FROM generate_series(1.5, 3, 0.75) WITH ORDINALITY AS s (v, n);
-- ordered
SELECT generate_series(1, 3) AS a, generate_series(5, 6) AS b;
-- ordered
SELECT id, generate_series(n, 1, -1) FROM raw WHERE id < 4 ORDER BY id;
-- ordered
SELECT m FROM generate_series(timestamp '2000-01-01', '2900-01-01', interval '1 month') m LIMIT 3 OFFSET 9000;
SELECT string_agg(m::date::text, ',') FROM generate_series(timestamp '2024-01-31', '2024-06-01', interval '1 month') m;
SELECT id, g FROM raw, generate_series(x, 3, 0.9) g;
SELECT id, g FROM raw, LATERAL (SELECT generate_series(1, n) * 2 AS g) s;
SELECT id, g FROM raw JOIN generate_series(1, n) g ON g > 1 AND g < id + 2;
SELECT generate_series(1, n) AS g, count(*) FROM raw GROUP BY 1;
SELECT id, generate_series(1, count(*)) FROM raw GROUP BY id;
SELECT id, (SELECT sum(l) FROM (SELECT lag(id, 1, o.id) OVER (ORDER BY id) AS l FROM raw) z) FROM raw o;
CREATE MATERIALIZED VIEW around AS SELECT lag(id, 1, (SELECT max(id) FROM raw x WHERE x.id >= raw.id)) OVER (ORDER BY id) FROM raw;
SELECT DISTINCT generate_series(1, n) FROM raw;
SELECT id FROM raw WHERE EXISTS (SELECT FROM generate_series(1, n) g WHERE g = 3);
SELECT id FROM raw WHERE 2 IN (SELECT generate_series(1, n));
SELECT count(*), sum(b) FROM generate_series(1, 300) a, generate_series(1, a) b;
SELECT g FROM (VALUES (9223372036854775806)) v (n), generate_series(n, 9223372036854775807) g;
SELECT g FROM raw, generate_series(1, 3, n - n) g;
SELECT id, lag(id, 1, count(*)::int) OVER (ORDER BY id) FROM raw GROUP BY id;
SELECT id FROM raw WHERE generate_series(1, n) > 1;
SELECT CASE WHEN id > 1 THEN generate_series(1, n) END FROM raw;
SELECT sum(generate_series(1, n)) FROM raw;

SET TIME ZONE 'Europe/Berlin';
-- ordered
SELECT d, extract(epoch FROM d + interval '1 day' - d) / 1800 AS slots FROM generate_series(timestamptz '2026-10-24', '2026-10-26', interval '1 day') d;
-- A time that the clocks skip moves all later ones.
-- ordered
SELECT generate_series(timestamptz '2026-03-27 02:30', '2026-04-01', interval '1 day');
RESET TIME ZONE;

SELECT DISTINCT ON (a) a, generate_series(1, 2) g FROM (VALUES (1), (1), (2)) v (a) ORDER BY a, g DESC;
-- refused
SELECT DISTINCT ON (a) a, generate_series(1, 2) FROM (VALUES (1), (1), (2)) v (a) ORDER BY a;
SELECT * FROM generate_series('infinity'::timestamp, '2024-01-01', '1 day');
SELECT generate_series(date '2024-01-01', '-infinity', '1 hour');
SELECT * FROM generate_series(timestamptz '2024-01-01Z', 'infinity', '-1 hour') WITH ORDINALITY;
SELECT * FROM generate_series(date '-infinity', now(), '-1 day');
CREATE MATERIALIZED VIEW from_infinity AS SELECT count(*) FROM generate_series('infinity'::timestamp, '2024-01-01', '1 day');

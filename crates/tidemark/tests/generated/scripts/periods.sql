CREATE TABLE reads (meter int, ts timestamptz, kwh numeric(12,3), n int, f float8, x numeric, PRIMARY KEY (meter, ts));
CREATE TABLE feeds (meter int, valid_from timestamptz, valid_to timestamptz, transformer int);
INSERT INTO feeds VALUES (1, '2026-01-01Z', '2026-10-25Z', 100), (1, '2026-10-25Z', NULL, 101), (2, NULL, NULL, 101), (0, NULL, '2026-10-22Z', 102), (0, '2026-10-22Z', '2026-10-22Z', 103);
CREATE MATERIALIZED VIEW fed AS
SELECT transformer, sum(kwh) FROM reads r JOIN feeds f ON f.meter = r.meter AND tstzrange(valid_from, valid_to) @> ts GROUP BY 1;
CREATE MATERIALIZED VIEW weekly AS
SELECT day, avg(kwh) OVER (ORDER BY day RANGE BETWEEN interval '6 days' PRECEDING AND CURRENT ROW)
  FROM (SELECT ts::date AS day, sum(kwh) AS kwh FROM reads GROUP BY 1) x;
CREATE MATERIALIZED VIEW spikes AS
SELECT meter, ts, avg(kwh) OVER w, count(*) OVER w, sum(n) OVER w, min(x) OVER w, max(ts) OVER w FROM reads
  WINDOW w AS (PARTITION BY meter ORDER BY ts ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW);
INSERT INTO reads SELECT g % 3, timestamptz '2026-10-20Z' + g * interval '8 hours', nullif(g % 7, 0) / 4.0, nullif(g % 5, 1), g / 8.0, g * 1.5 FROM generate_series(0, 60) g;
INSERT INTO reads VALUES (9, '2026-10-25Z', 1, 1, 1, 1);
DELETE FROM reads WHERE n = 3;
UPDATE feeds SET valid_to = 'infinity' WHERE transformer = 100;

SELECT transformer, t, tstzrange(valid_from, valid_to, '(]') @> t, t <@ tstzrange(valid_from, valid_to, '[]'), daterange(valid_from::date, valid_to::date, '()') @> t::date, tsrange(NULL, '2026-10-25') @> t::timestamp
  FROM feeds, (VALUES (timestamptz '2026-10-22Z'), ('2026-10-25Z'), (NULL), ('infinity')) v (t);
SELECT tstzrange(ts, ts - interval '1 day') @> ts FROM reads;
-- refused
SELECT tstzrange(valid_from, valid_to) FROM feeds;

SELECT meter, ts, sum(x) OVER w, avg(n) OVER w, avg(f) OVER w, avg(f::real) OVER w, sum(kwh) FILTER (WHERE n > 0) OVER w, count(n) OVER w FROM reads
  WINDOW p AS (PARTITION BY meter), w AS (p ORDER BY ts ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW);
SELECT meter, ts, avg(kwh) OVER (ORDER BY ts, meter ROWS 3 PRECEDING EXCLUDE CURRENT ROW),
  stddev(kwh) OVER (ORDER BY ts, meter ROWS BETWEEN 0 PRECEDING AND 3 FOLLOWING EXCLUDE CURRENT ROW),
  sum(n) OVER (ORDER BY ts, meter ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING EXCLUDE CURRENT ROW),
  count(*) OVER (ORDER BY ts, meter ROWS BETWEEN 3 PRECEDING AND 0 PRECEDING EXCLUDE CURRENT ROW),
  rank() OVER (ORDER BY ts ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM reads;
SELECT ts, count(*) OVER (ORDER BY ts::date DESC RANGE BETWEEN '36 hours' PRECEDING AND '1 month' FOLLOWING) FROM reads;
-- refused
SELECT first_value(n) OVER (ORDER BY ts ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM reads;
-- refused
SELECT sum(n) OVER (ORDER BY ts RANGE UNBOUNDED PRECEDING EXCLUDE CURRENT ROW) FROM reads;
-- refused
SELECT stddev(n) OVER (ORDER BY ts ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW) FROM reads;

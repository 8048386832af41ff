-- What the archive of format 4 has besides the sampler. No answer depends on today's date before 2100.

-- Before regions and partitions are split.

CREATE TABLE usage (meter int, ts timestamptz, kwh int) WITH (shard_by = 'meter', time_column = 'ts', retention = '1 year');

CREATE MATERIALIZED VIEW by_meter AS SELECT meter, sum(kwh) AS kwh FROM usage GROUP BY meter;

INSERT INTO usage SELECT n, ts, n * 10 FROM generate_series(1, 9) AS n, (VALUES (timestamptz '2001-01-01Z'), ('2200-01-01Z')) AS times (ts);

CREATE TABLE flow (ts timestamptz, meter int, kw int) WITH (time_column = 'ts');

CREATE MATERIALIZED VIEW flow_meters AS SELECT meter, sum(kw) AS kw FROM flow GROUP BY meter;

CREATE MATERIALIZED VIEW flow_total AS SELECT sum(kw) AS kw FROM flow;

-- Before the checkpoints.

DELETE FROM usage WHERE meter = 1;

DELETE FROM by_meter WHERE meter = 1;

CREATE OR REPLACE MATERIALIZED VIEW by_meter AS SELECT meter, sum(kwh) AS kwh, count(*) AS n FROM usage GROUP BY meter;

CREATE TABLE raw (meter int, kwh int CHECK (kwh >= 0), volts smallint DEFAULT 230, payload text);

CREATE MATERIALIZED VIEW raw_total AS SELECT sum(kwh) AS kwh FROM raw;

INSERT INTO raw (meter, kwh, payload) SELECT n, n, 'payload ' || n FROM generate_series(1, 20) AS n;

ALTER TABLE raw RENAME COLUMN kwh TO imported;

ALTER TABLE raw DROP COLUMN payload, ALTER COLUMN volts TYPE int, ADD COLUMN channel text NOT NULL DEFAULT 'E1';

ALTER TABLE raw RENAME TO altered;

INSERT INTO altered VALUES (21, 21, 400000, 'E2');

CREATE SCHEMA billing;

CREATE USER cleo PASSWORD 'secret'; ALTER ROLE cleo SET max_statement_time = '7min'; ALTER ROLE cleo SET max_running_queries = 3;

ALTER DEFAULT PRIVILEGES IN SCHEMA billing GRANT SELECT ON TABLES TO cleo;

CREATE TABLE billing.prices (meter int, valid_from timestamptz, price int, PRIMARY KEY (meter, valid_from));

COMMENT ON COLUMN billing.prices.price IS 'In cents';

INSERT INTO billing.prices SELECT n, '2000-01-01Z', 2 FROM generate_series(1, 9) AS n;

CREATE VIEW billing.paid AS SELECT * FROM billing.prices WHERE price > 0;

CREATE MATERIALIZED VIEW priced AS SELECT u.meter, u.ts, kwh * price AS cost
  FROM usage u ASOF JOIN billing.paid p ON u.meter = p.meter AND u.ts >= p.valid_from;

CREATE MATERIALIZED VIEW costs WITH (time_column = 'day', retention = '100 years') AS
  SELECT date_trunc('day', ts) AS day, sum(kwh * price) AS cost FROM usage JOIN billing.prices USING (meter) GROUP BY 1;

CREATE TABLE resent (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', retention = '5 seconds');

CREATE MATERIALIZED VIEW resent_total AS SELECT count(*) AS n, sum(kwh) AS kwh FROM resent;

INSERT INTO resent VALUES (1, now(), 100), (2, '2200-01-01Z', 1), (2, '2200-01-01Z', 2);

CREATE TABLE aged (ts timestamptz, site int, n int) WITH (shard_by = 'site', time_column = 'ts', cold_after = '1 second');

CREATE MATERIALIZED VIEW aged_peak AS SELECT max(n) AS n FROM aged;

INSERT INTO aged SELECT timestamptz '2020-01-01Z' + n * interval '1 hour', n % 7, n FROM generate_series(1, 300) AS n;

CREATE TABLE typed (id uuid, at time, stamp timestamp(3), until date, doc jsonb, raw json, parts int[], tags text[]) WITH (shard_by = 'id');

CREATE TABLE typed_keys (id uuid, at time, doc jsonb, parts int[], PRIMARY KEY (id, at));

CREATE MATERIALIZED VIEW by_doc AS SELECT doc -> 'kind' AS kind, count(*) AS n, max(at) AS at, max(until) AS until FROM typed GROUP BY 1;

CREATE MATERIALIZED VIEW by_part AS SELECT part, count(*) AS n FROM typed, unnest(parts) AS part GROUP BY 1;

CREATE MATERIALIZED VIEW listed AS SELECT doc ->> 'kind' AS kind, array_agg(at ORDER BY at) AS times FROM typed_keys GROUP BY 1;

INSERT INTO typed SELECT md5(n::text)::uuid, time '01:00' + n * interval '1 hour', '2020-01-01 00:00:00.12345',
  CASE WHEN n = 1 THEN date 'infinity' ELSE date '2020-01-01' + n END, jsonb_build_object('kind', n % 2, 'kwh', 1.50),
  '{"b":  1, "a": 2}', ARRAY[n, n % 3], ARRAY['a b', NULL] FROM generate_series(1, 6) AS n;

INSERT INTO typed_keys SELECT id, at, doc, parts FROM typed;

-- Only in the log, and in the second backup.

ALTER TABLE usage SET (retention = '2 years');

ALTER TABLE altered ADD COLUMN phase int DEFAULT 3, ADD CONSTRAINT plausible CHECK (volts > 0);

INSERT INTO resent VALUES (2, '2200-01-01Z', 5) ON CONFLICT (meter, ts) DO UPDATE SET kwh = resent.kwh + excluded.kwh;

DELETE FROM aged WHERE n = 300;

INSERT INTO typed VALUES (md5('7')::uuid, '23:00', '-infinity', NULL, '{"kind": 1}', 'null', '{}', NULL);

-- Questions, whose answers are recorded.

SHOW CREATE TABLE altered

SHOW CREATE TABLE usage

SHOW CREATE VIEW billing.paid

SELECT * FROM billing.paid

SELECT description FROM pg_description

SELECT * FROM usage WHERE meter = 5

SELECT n FROM aged WHERE site = 3 AND ts < '2020-01-03Z'

SELECT at FROM typed WHERE id = md5('2')::uuid

SELECT parts FROM typed_keys WHERE id = md5('3')::uuid AND at = '04:00'

-- Later writes.

DELETE FROM typed WHERE at = '23:00' OR until = 'infinity';

DELETE FROM typed_keys WHERE at = '02:00';

INSERT INTO usage VALUES (2, '2200-06-01Z', 1), (1, '2200-06-01Z', 7);

INSERT INTO billing.prices VALUES (2, '2200-03-01Z', 5);

DELETE FROM usage WHERE meter = 3;

DELETE FROM by_meter WHERE meter = 3;

INSERT INTO altered (meter, imported) VALUES (22, 22);

INSERT INTO resent VALUES (2, '2200-01-01Z', 20), (3, '2200-01-01Z', 3);

DELETE FROM aged WHERE n = 299;

CREATE TABLE billing.later (n int);

FLUSH

-- What then holds.

SELECT sum(kwh) = 828 AND sum(n) = 17 FROM by_meter

SELECT sum(cost) = 839 FROM priced

SELECT sum(cost) = (SELECT sum(kwh * price) FROM usage JOIN billing.prices USING (meter)) FROM costs

SELECT kwh = 253 FROM raw_total

SELECT sum(volts) = 404830 AND sum(phase) = 66 AND count(*) FILTER (WHERE channel = 'E1') = 21 FROM altered

SELECT n = 3 AND kwh = 123 AND (SELECT count(*) FROM resent) = 2 FROM resent_total

SELECT n = 298 AND (SELECT sum(n) FROM aged) = 44551 FROM aged_peak

SELECT (SELECT sum(kw) FROM flow_meters) = kw AND (SELECT sum(kw) FROM flow) = kw FROM flow_total

SELECT n = 2 AND at = '06:00' AND until = '2020-01-06' FROM by_doc WHERE kind = '1.0'

SELECT sum(n) = 10 AND sum(part * n) = 25 FROM by_part

SELECT times::text = '{04:00:00,06:00:00}' FROM listed WHERE kind = '1'

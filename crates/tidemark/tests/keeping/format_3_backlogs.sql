-- Backlogs that format 3 kept in the order of their arrival. Each `_copy` must end as its source's query.
-- `summed_copy` fails on a row of its backlog, and so needs what was parked for it.

-- Definitions.

CREATE TABLE readings (ts timestamptz, tariff int, kw int);

CREATE TABLE tariffs (tariff int PRIMARY KEY, price int, size int);

CREATE TABLE edge AS SELECT now() - interval '1 hour' + interval '20 s' AS ts;

CREATE MATERIALIZED VIEW prices AS SELECT tariff, price + strpos(md5(repeat('x', size)), 'x') AS price FROM tariffs;

CREATE MATERIALIZED VIEW joined WITH (time_column = 'ts', retention = '1 hour') AS SELECT ts, kw * price AS cost
  FROM readings JOIN prices USING (tariff);

CREATE MATERIALIZED VIEW rolled WITH (time_column = 'ts', retention = '1 hour') AS SELECT date_trunc('second', ts) AS ts,
  price, sum(kw) AS kw, max(kw) AS most FROM readings JOIN prices USING (tariff) GROUP BY 1, 2;

CREATE MATERIALIZED VIEW sliding WITH (time_column = 'ts', retention = '1 hour') AS SELECT ts, kw * price AS cost
  FROM readings JOIN prices USING (tariff) WHERE ts + price * interval '100 years' > now();

CREATE MATERIALIZED VIEW summed WITH (time_column = 'ts', retention = '1 hour') AS SELECT ts, sum(kw) AS kw
  FROM readings GROUP BY 1;

CREATE MATERIALIZED VIEW joined_copy AS SELECT * FROM joined;

CREATE MATERIALIZED VIEW rolled_copy AS SELECT * FROM rolled;

CREATE MATERIALIZED VIEW sliding_copy AS SELECT * FROM sliding;

CREATE MATERIALIZED VIEW summed_copy AS SELECT * FROM summed WHERE 1 / (kw - 13) < 9;

INSERT INTO tariffs VALUES (1, 2, 0), (2, 3, 0);

INSERT INTO readings SELECT ts, g, g FROM edge, generate_series(1, 2) g;

FLUSH;

ALTER MATERIALIZED VIEW summed_copy SUSPEND;

ALTER MATERIALIZED VIEW prices SUSPEND;

INSERT INTO tariffs SELECT g, 1, 200000 + g FROM generate_series(10, 9000) g;

FLUSH;

INSERT INTO readings SELECT ts, 1, 10 FROM edge UNION ALL SELECT '2200-01-01', 2, 20;

FLUSH;

-- The first readings have expired.

INSERT INTO readings SELECT ts, g, -100 * g FROM edge, generate_series(1, 2) g;

UPDATE tariffs SET price = 5 WHERE tariff = 1;

DELETE FROM readings WHERE kw IN (1, 2);

FLUSH;

-- After the upgrade.

DELETE FROM tariffs WHERE tariff > 100;

INSERT INTO readings SELECT ts, 1, 4 FROM edge UNION ALL SELECT '2200-01-01', 2, 1000;

FLUSH;

ALTER MATERIALIZED VIEW prices RESUME;

ALTER MATERIALIZED VIEW summed_copy RESUME;

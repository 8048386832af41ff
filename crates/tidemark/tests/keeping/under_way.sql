-- The second archive of format 3. No answer depends on today's date before 2100.

-- Definitions, and what has reached the checkpoints.

CREATE TABLE yearly (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 year');

CREATE MATERIALIZED VIEW monthly WITH (time_column = 'ts', retention = '3 months') AS
  SELECT ts, sum(n) AS n FROM yearly GROUP BY 1;

CREATE MATERIALIZED VIEW all_years AS SELECT sum(n) AS n, min(n) AS least FROM yearly;

SET TIME ZONE 'America/Los_Angeles';

CREATE TABLE zoneless (ts timestamp, n int) WITH (time_column = 'ts', retention = '1 day');

CREATE MATERIALIZED VIEW zoneless_hours WITH (time_column = 'ts', retention = '1 day') AS
  SELECT date_trunc('hour', ts) AS ts, sum(n) AS n FROM zoneless GROUP BY 1;

SET TIME ZONE 'UTC';

CREATE TABLE loaded (id int, note text);

CREATE TABLE readings (ts timestamptz, kwh int);

CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '5 s') AS
  SELECT ts, sum(kwh) AS kwh FROM readings GROUP BY 1;

CREATE MATERIALIZED VIEW running AS SELECT sum(kwh) AS kwh FROM recent;

CREATE MATERIALIZED VIEW resting AS SELECT kwh FROM recent WHERE kwh > 0;

CREATE TABLE heavy (ts timestamptz, kwh int, size int);

CREATE MATERIALIZED VIEW slow WITH (time_column = 'ts', retention = '2 s') AS
  SELECT ts, sum(kwh + strpos(md5(repeat('x', size)), 'x')) AS kwh FROM heavy GROUP BY 1;

CREATE MATERIALIZED VIEW of_slow AS SELECT sum(kwh) AS kwh FROM slow;

CREATE TABLE ballast (size int);

INSERT INTO ballast SELECT 500000 + n FROM generate_series(1, 30000) AS n;

INSERT INTO yearly VALUES ('2020-01-01', 1), ('2200-01-01', 10);

INSERT INTO zoneless VALUES ('2020-01-01', 1), ('2200-01-01', 10);

INSERT INTO readings VALUES (now(), 1), ('2200-01-01', 10);

FLUSH;

ALTER MATERIALIZED VIEW resting SUSPEND;

INSERT INTO readings VALUES ('2200-01-01', 100);

-- Only in the log: a parked change, and a backlog with a change that is in time.

INSERT INTO readings SELECT min(ts), 1000 FROM readings;

INSERT INTO yearly VALUES ('2020-01-02', 100), ('2200-01-01', 1000);

CREATE TABLE biennial (ts timestamptz, n int) WITH (time_column = 'ts', retention = '2 years');

INSERT INTO biennial SELECT * FROM yearly;

INSERT INTO heavy VALUES (now(), 1, 0);

FLUSH;

INSERT INTO heavy SELECT '2200-01-01', 1000, 500000 + n FROM generate_series(1, 30000) AS n;

INSERT INTO heavy SELECT min(ts), 10, 0 FROM heavy;

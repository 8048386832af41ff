-- What the archive of format 3 has besides all of format 2's. No answer depends on today's date before 2100.

-- Definitions.

CREATE TABLE waves (id int, site int, x double precision, big numeric(38,0));

CREATE TABLE masts (site int PRIMARY KEY, height int);

CREATE TABLE leases (id int PRIMARY KEY, until timestamptz, n int);

CREATE TABLE stale (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day');

CREATE TABLE tiered (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day');

CREATE TABLE batch (n int);

CREATE TABLE batch_keys (n int PRIMARY KEY);

CREATE MATERIALIZED VIEW nearest AS SELECT id, sin(x) AS a, exp(x) AS b, power(x, 1.5) AS c, atan2(x, 3) AS d FROM waves;

CREATE MATERIALIZED VIEW unrounded AS SELECT height, sum(x) AS x, sum(big) AS big
  FROM masts LEFT JOIN waves USING (site) GROUP BY 1;

CREATE MATERIALIZED VIEW near_limit AS SELECT site, sum(big) AS big, sum(x * 1e-100) AS tiny FROM waves GROUP BY 1;

CREATE MATERIALIZED VIEW batch_total AS SELECT count(*) AS n, sum(n) AS total
  FROM (SELECT n FROM batch UNION ALL SELECT n FROM batch_keys) AS u;

CREATE MATERIALIZED VIEW leased WITH (time_column = 'until', retention = '1 day') AS SELECT * FROM leases;

CREATE MATERIALIZED VIEW shares AS SELECT id, height / n AS share FROM leased JOIN masts ON site = id;

CREATE MATERIALIZED VIEW stalest AS SELECT min(n) AS n FROM stale;

CREATE MATERIALIZED VIEW first_tier AS SELECT sum(n) AS n FROM tiered;

CREATE USER bob PASSWORD 'his'; GRANT INSERT ON waves TO bob;

INSERT INTO masts VALUES (1, 100), (2, 100), (3, 300), (4, 400), (5, 500);

DELETE FROM masts WHERE site = 5;

INSERT INTO waves VALUES (1, 1, 0.1, 50000000000000000000000000000000000000), (2, 2, 0.2, 1), (3, 2, 22, 2), (4, 3, 1e-9, 3);

DELETE FROM waves WHERE id = 4;

INSERT INTO stale VALUES ('2020-01-01', 5), ('2020-01-01', 6);

ALTER MATERIALIZED VIEW first_tier SUSPEND;

INSERT INTO tiered VALUES ('2020-01-01', 1), ('2200-01-01', 10);

FLUSH;

CREATE MATERIALIZED VIEW second_tier AS SELECT sum(n) AS n FROM tiered;

INSERT INTO tiered VALUES ('2020-01-01', 100);

INSERT INTO batch VALUES (1); INSERT INTO batch_keys VALUES (2), (3);

INSERT INTO leases VALUES (1, now() - interval '1 day' + interval '15 s', 1), (2, '2200-01-01', 2);

FLUSH;

ALTER MATERIALIZED VIEW shares SUSPEND;

UPDATE leases SET n = 0 WHERE id = 1;

ALTER SYSTEM SET write_id_retention = '30 days';

-- Only in the log. The first lease has expired, so its change is parked.

UPDATE leases SET n = 4 WHERE id = 1;

INSERT INTO stale VALUES ('2200-01-01', 1);

BEGIN; TRUNCATE batch; TRUNCATE batch_keys; INSERT INTO batch VALUES (10); INSERT INTO batch_keys VALUES (3); COMMIT;

BEGIN; TRUNCATE batch_keys; INSERT INTO batch_keys VALUES (20); COMMIT;

CREATE ROLE late;

ALTER SYSTEM SET write_id_retention = '40 days';

ALTER SYSTEM SET write_id_retention = '20 days';

-- Afterwards.

INSERT INTO waves VALUES (6, 1, 0.3, 40000000000000000000000000000000000000), (7, 4, 7, 7);

DELETE FROM waves WHERE id IN (1, 3);

UPDATE masts SET height = 100 WHERE site = 4;

INSERT INTO batch VALUES (100); INSERT INTO batch_keys VALUES (2), (20);

DELETE FROM stale;

ALTER MATERIALIZED VIEW first_tier RESUME;

ALTER MATERIALIZED VIEW shares RESUME;

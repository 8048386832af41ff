CREATE TABLE assets (id int PRIMARY KEY, parent int, kind text);
CREATE TABLE links (a int, b int);
INSERT INTO assets VALUES (1, NULL, 'substation'), (10, 1, 'feeder'), (100, 10, 'transformer'), (101, 10, 'transformer'), (2, NULL, 'substation');
INSERT INTO links VALUES (1, 2), (2, 3), (3, 1), (3, 4), (3, 4), (4, NULL), (8, 9);

WITH RECURSIVE below AS (SELECT id FROM assets WHERE id = 1 UNION ALL SELECT a.id FROM assets a JOIN below b ON a.parent = b.id) SELECT * FROM below;
WITH RECURSIVE up (id, path, depth) AS (SELECT parent, kind, 0 FROM assets WHERE id > 99 UNION ALL SELECT parent, path || '/' || kind, depth + 1 FROM up JOIN assets USING (id)) SELECT * FROM up;
-- UNION ends a cycle.
WITH RECURSIVE reach (n) AS (VALUES (1), (1) UNION SELECT b FROM reach, links WHERE a = n) SELECT * FROM reach;
-- ordered
WITH RECURSIVE t (n, x) AS (SELECT 1, 1.0 UNION ALL SELECT n + 1, x * 1.5 FROM t WHERE n < 12) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 WHERE false UNION ALL SELECT n + 1 FROM t) SELECT count(*) FROM t;
WITH RECURSIVE t (n, m) AS (SELECT 1, 1 UNION ALL SELECT n + 1, NULL FROM t WHERE n < 3) SELECT * FROM t WHERE m IS NULL;
WITH RECURSIVE top AS (SELECT 3 AS n), t AS (SELECT n FROM top UNION ALL SELECT n - 1 FROM t WHERE n > 0), u AS (SELECT n FROM t UNION SELECT n * 2 FROM u WHERE n < 9)
SELECT * FROM t JOIN u USING (n) FULL JOIN u AS v ON v.n = t.n + 1;
SELECT id FROM assets WHERE id IN (WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n * 10 FROM t WHERE n < 500) SELECT n FROM t);
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t LEFT JOIN links ON a = n WHERE n < 5 AND EXISTS (SELECT FROM links WHERE b = n)) SELECT * FROM t;
CREATE VIEW tree AS WITH RECURSIVE t AS (SELECT id, id AS root FROM assets WHERE parent IS NULL UNION ALL SELECT a.id, root FROM assets a, t WHERE parent = t.id) SELECT * FROM t;
SELECT root, count(*) FROM tree GROUP BY 1;
DELETE FROM assets WHERE id IN (SELECT id FROM tree WHERE root = 1 AND id > 10);
SELECT * FROM tree;

WITH RECURSIVE t (n) AS (SELECT n FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT n FROM t UNION SELECT 1) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT a.n FROM t a, t b) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT (SELECT max(n) FROM t)) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT max(n) FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT a FROM links LEFT JOIN t ON a = n) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 0.5 FROM t WHERE n < 3) SELECT * FROM t;
-- refused
WITH RECURSIVE t AS (SELECT * FROM links), links AS (SELECT 1) SELECT * FROM t;
-- refused
CREATE MATERIALIZED VIEW kept AS SELECT * FROM tree;

-- Every round finds the same rows in a WITH query or a subquery.
CREATE TABLE many (id int PRIMARY KEY);
INSERT INTO many SELECT generate_series(1, 60000);
WITH RECURSIVE one AS (SELECT id, to_json(id) FROM many LIMIT 1), t (n, id) AS (SELECT 0, NULL::int UNION ALL SELECT n + 1, one.id FROM t, one WHERE n < 20) SELECT count(DISTINCT id) FROM t;
WITH RECURSIVE ids AS (SELECT array_agg(id) a FROM many WHERE id <= 20), t (n, id) AS (SELECT 0, 0 UNION ALL SELECT n + 1, a[n + 1] FROM t, ids WHERE n < 20) SELECT count(DISTINCT id) FROM t;
WITH RECURSIVE t (n, id) AS (SELECT 0, 0 UNION ALL SELECT n + 1, (SELECT array_agg(id) FROM many WHERE id <= 20)[n + 1] FROM t WHERE n < 20) SELECT count(DISTINCT id) FROM t;
WITH RECURSIVE t (n, u) AS (SELECT 0, gen_random_uuid() UNION ALL SELECT n + 1, gen_random_uuid() FROM t WHERE n < 3) SELECT count(DISTINCT u) FROM t;
-- refused
WITH RECURSIVE one AS (SELECT gen_random_uuid() u), t (n, u) AS (SELECT 0, NULL::uuid UNION ALL SELECT n + 1, one.u FROM t, one WHERE n < 3) SELECT * FROM t;
-- refused
WITH RECURSIVE t (n, x) AS (SELECT 0, 0::float8 UNION ALL SELECT n + 1, (SELECT random()) FROM t WHERE n < 3) SELECT * FROM t;
-- refused
WITH RECURSIVE ends AS (SELECT last_value(id) OVER (ORDER BY id % 2) id FROM many), t (n) AS (SELECT 0 UNION SELECT id FROM t, ends) SELECT * FROM t;

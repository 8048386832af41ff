CREATE TABLE posts (id int PRIMARY KEY, tags text[]);
INSERT INTO posts SELECT g, ARRAY['b' || g, 'a' || g] FROM generate_series(1, 200) g;

-- A function that gives rows keeps the order of its input, and that of each list.
-- ordered
SELECT unnest(tags) FROM (SELECT * FROM posts ORDER BY id DESC) s LIMIT 3;
-- ordered
SELECT unnest(tags) FROM (SELECT * FROM posts ORDER BY id DESC) s WHERE id % 7 = 0;
-- ordered
SELECT row_number() OVER (), unnest(tags) FROM (SELECT * FROM posts ORDER BY id DESC LIMIT 9) s OFFSET 3;
-- ordered
SELECT jsonb_array_elements_text(to_jsonb(tags)), generate_series(3, 1, -1)
FROM (SELECT tags FROM posts ORDER BY -id) s LIMIT 5;
CREATE MATERIALIZED VIEW newest AS SELECT unnest(tags) FROM (SELECT * FROM posts ORDER BY id DESC) s LIMIT 3;
CREATE MATERIALIZED VIEW joined AS SELECT string_agg(tag, ' ')
FROM (SELECT unnest(tags) AS tag FROM (SELECT * FROM posts ORDER BY id DESC) s) t;
CREATE MATERIALIZED VIEW listed AS SELECT id, unnest(ARRAY[2, 1]) FROM generate_series(3, 1, -1) id LIMIT 3;
CREATE MATERIALIZED VIEW valued AS SELECT unnest(a) FROM (VALUES (ARRAY[9, 8]), (ARRAY[2, 1])) v (a) LIMIT 3;
INSERT INTO posts VALUES (201, '{z, y}');
CREATE TABLE twins (g int, tags int[]);
INSERT INTO twins VALUES (1, '{3, 1, 2}'), (1, '{3, 1, 2}'), (0, '{9}');
-- ordered
SELECT unnest(tags) FROM (SELECT * FROM twins ORDER BY g) s;
CREATE MATERIALIZED VIEW apart AS SELECT array_agg(e) FROM (SELECT unnest(tags) AS e FROM (SELECT * FROM twins ORDER BY g) s) t;
CREATE MATERIALIZED VIEW firsts AS SELECT unnest(tags) FROM (SELECT * FROM twins ORDER BY g) s LIMIT 3;
INSERT INTO twins VALUES (1, '{3, 1, 2}');

-- Each outer row has a draw of its own, and no more than one.
SELECT count(DISTINCT u) FROM posts, LATERAL (SELECT gen_random_uuid() AS u, id) s;
SELECT count(DISTINCT x) FROM posts LEFT JOIN LATERAL (SELECT random() AS x, id % 2) s ON true;
SELECT count(DISTINCT s.id) > 1 FROM posts, LATERAL (SELECT id FROM posts o ORDER BY random(), posts.id LIMIT 1) s;
SELECT count(DISTINCT x) FROM posts, LATERAL (SELECT max(random()) AS x, id FROM generate_series(1, 2)) s;
SELECT count(DISTINCT (SELECT max(random()) + id * 0 FROM generate_series(1, 2))) FROM posts;
SELECT count(DISTINCT x) FROM posts, LATERAL (VALUES (random(), 0), (random(), id), (random(), 0)) v (x);
WITH w AS (SELECT random() AS r) SELECT count(DISTINCT r) FROM posts, LATERAL (SELECT id * 0 AS r UNION ALL SELECT r FROM w) s;
WITH w AS (SELECT max(random()) AS r FROM posts) SELECT count(DISTINCT (SELECT r + id * 0 FROM w)) FROM posts;
SELECT count(DISTINCT k), count(*) FROM (SELECT round((random() * 3)::numeric) AS k FROM generate_series(1, 9000) GROUP BY 1) s;
SELECT count(DISTINCT k), count(*) FROM (SELECT ARRAY[random() < 0.5] AS k FROM posts GROUP BY ROLLUP (1)) s;
SELECT count(*), count(DISTINCT key) FROM posts,
  jsonb_each_text(CASE WHEN random() < id * 0.005 THEN '{"a": "a"}'::jsonb ELSE '{"b": "b"}' END) WHERE key = value;
SELECT count(*) = max(g) FROM generate_series(1, 1 + (random() * 50)::int) g;

-- A LATERAL does not fail on the rows that WHERE drops.
CREATE TABLE mixed (id int PRIMARY KEY, body jsonb, n int);
CREATE TABLE wanted (id int PRIMARY KEY);
INSERT INTO mixed VALUES (1, '[5, 6]', 2), (2, '[]', 5), (3, 'null', 0);
INSERT INTO wanted VALUES (1), (2);
SELECT id, x FROM mixed LEFT JOIN LATERAL jsonb_array_elements(body) x ON true;
SELECT id, x FROM mixed LEFT JOIN LATERAL jsonb_array_elements(body) x ON true WHERE n > 0 AND x IS NULL;
SELECT id, x FROM mixed LEFT JOIN LATERAL jsonb_array_elements(body) x ON true WHERE n > 0 AND x IS NULL OR n > 0 AND x = '5';
SELECT id, s FROM mixed JOIN LATERAL (SELECT sum(10 / n + w.id) AS s FROM wanted w) l ON n <> 0;
SELECT w.id, q FROM wanted w LEFT JOIN (mixed m LEFT JOIN LATERAL (SELECT n + 1 AS q) l ON true) ON m.id = w.id * 2
WHERE m.n IS NULL;

-- Equal floats are one key, but stay two values.
CREATE TABLE floats (id int PRIMARY KEY, z float8);
INSERT INTO floats VALUES (1, 0), (2, '-0'), (3, 0);
SELECT a.id, l.id FROM floats a, LATERAL (SELECT id FROM floats b WHERE a.z = b.z AND b.id <= a.id ORDER BY id DESC LIMIT 1) l;
SELECT id, (SELECT ARRAY[z, w.id] FROM wanted w WHERE w.id = 1), (SELECT min(z * w.id) FROM wanted w) FROM floats;
CREATE MATERIALIZED VIEW signs AS
SELECT id, (SELECT ARRAY[z, w.id] FROM wanted w WHERE w.id = 1), (SELECT to_json(z) FROM wanted w WHERE w.id = 1) FROM floats;

WITH RECURSIVE r (n) AS (SELECT id FROM wanted WHERE id > 9 UNION (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 3)) TABLE r;
SELECT (ARRAY[1.5::float8, 2.5])::int[];
SELECT daterange(date '2024-03-01' + id, date '2024-01-01') @> date '2024-02-01' FROM wanted;

UPDATE wanted SET id = (SELECT n + 100 FROM mixed WHERE mixed.id = wanted.id);
TABLE wanted;

-- A subquery does not fail for a key that nobody asks for, or for a row that now() has decided.
CREATE TABLE readings (meter int, kw float8, ts timestamptz);
INSERT INTO readings VALUES (1, 2, '2999-01-01'), (0, 1e308, '2000-01-01'), (0, 1e308, '2000-01-01');
SELECT id, (SELECT sum(kw) FROM readings WHERE meter = id), (SELECT stddev(kw) FROM readings WHERE meter = id) FROM floats;
CREATE MATERIALIZED VIEW totals AS SELECT id, (SELECT sum(kw) FROM readings WHERE meter = id) FROM floats;
CREATE MATERIALIZED VIEW filtered AS
SELECT max((SELECT n FROM mixed WHERE id = 2 / meter)) FILTER (WHERE ts > now()) FROM readings;
CREATE MATERIALIZED VIEW filtered_list AS
SELECT string_agg(DISTINCT (SELECT n::text FROM mixed WHERE id = 2 / meter), ',') FILTER (WHERE ts > now()) FROM readings;
CREATE MATERIALIZED VIEW most_chosen AS
SELECT max(CASE WHEN ts > now() THEN (SELECT n FROM mixed WHERE id = 2 / meter) END) FROM readings;
CREATE MATERIALIZED VIEW chosen AS
SELECT CASE WHEN ts > now() - interval '1 day' THEN (SELECT n FROM mixed WHERE id = 2 / meter) END FROM readings;
INSERT INTO readings VALUES (2, 3, '2999-01-01');

CREATE TABLE t (id int, g int, n int[], s text[], d numeric[], f float8[], z timestamptz[], i interval[], u uuid[], b bool[], j jsonb[]);
CREATE TABLE k (id int PRIMARY KEY, tags text[] NOT NULL DEFAULT '{}', spans interval[]);
CREATE MATERIALIZED VIEW copy AS SELECT * FROM t;
CREATE MATERIALIZED VIEW groups AS SELECT n, count(*), max(s) AS s FROM t GROUP BY n;
CREATE MATERIALIZED VIEW gathered AS SELECT g, array_agg(id ORDER BY id DESC) AS ids, array_agg(DISTINCT s[1]) AS firsts, array_agg(d[1] ORDER BY id) FILTER (WHERE id < 3) AS some_d FROM t GROUP BY g;
CREATE MATERIALIZED VIEW joined AS SELECT t.id, k.id AS other, tags || s AS both_of FROM t JOIN k ON tags = s OR t.id = ANY (n) AND tags && s;
CREATE MATERIALIZED VIEW ranked AS SELECT id, rank() OVER (ORDER BY d), lag(n) OVER (ORDER BY id), first_value(s) OVER (PARTITION BY g ORDER BY id) FROM t;
CREATE MATERIALIZED VIEW top AS SELECT id, n FROM t ORDER BY n DESC NULLS LAST, id LIMIT 2;
INSERT INTO t VALUES (1, 1, '{1,2,3}', '{a,"b c",NULL,"","null"}', '{1.0,2.50}', '{-0,NaN,1e20}', '{"2026-10-25 01:00Z"}', '{"1 day"}', '{a0eebc999c0b4ef8bb6d6bb9bd380a11}', '{t,f}', ARRAY['{"a": "x\"y"}'::jsonb, NULL]);
INSERT INTO t VALUES (2, 1, ARRAY[1, 2], ARRAY['é', 'q"\'], ARRAY[1, 2.5], ARRAY[0, 'NaN'::float8, 1e20], '{}', '{"24 hours"}', '{NULL}', '{}', '{}'), (3, 2, '{}', '{}', '{}', '{}', NULL, '{}', '{}', '{NULL}', '{1}');
INSERT INTO t (id, g, n, s) VALUES (4, 2, NULL, NULL), (5, 2, '{1,NULL}', '{x}'), (6, 3, '{1,2}', '{x,y}'), (7, 3, '{-5,10}', '{x}');
INSERT INTO k VALUES (1, '{x}', '{"1 mon 2 days"}'), (2, '{a,z}', NULL);
INSERT INTO k (id) VALUES (3);
SELECT * FROM t;
SELECT id, n[1], n[0], n[4], n[2:], n[:1], n[2:1], s[2], s[NULL], j[1] -> 'a', t.d[g] FROM t;
SELECT id, cardinality(n), array_length(n, 1), array_length(n, 2), array_lower(s, 1), array_upper(s, 1), array_ndims(n) FROM t;
SELECT id, n || 9, 0 || n, n || n, n || '{7}', n || 1.5, array_append(s, NULL), array_cat(NULL, n), array_prepend('p', s) FROM t;
SELECT id, n @> '{2,1}', n <@ ARRAY[1, 2, 3], n && '{2,10}', s @> '{NULL}', d @> '{1}' FROM t;
SELECT id, 2 = ANY (n), 2 <> ALL (n), 1.5 < ANY (n), id >= ALL (n), NULL = ANY (n), 'x' = ANY (s), 0 = ANY (f), id = ANY (string_to_array('1,3', ',')::int[]) FROM t;
SELECT id, array_position(n, 2), array_position(n, NULL), array_remove(n, 1), array_remove(s, NULL), array_to_string(s, '|'), array_to_string(n, '', '*'), array_to_string(b, ',') FROM t;
SELECT string_to_array('a,,b', ','), string_to_array('', ','), string_to_array('abé', NULL), string_to_array('a b', ''), string_to_array('a,-', ',', '-'), string_to_array(NULL, ',');
SELECT id, n::text, n::text[], d::int[], b::text[], z::date[], n::numeric[], coalesce(n, '{0}'), nullif(n, '{1,2}'), greatest(n, '{1,2}'), CASE WHEN id > 2 THEN n ELSE d END FROM t;
SELECT ARRAY[id, g], ARRAY[id, 1.50], ARRAY[NULL, 'a'], ARRAY[]::int[], ARRAY['1', '2']::int[], pg_typeof(ARRAY[1.5])::text, pg_typeof(z)::text FROM t WHERE id = 1;

-- Equal arrays may be written differently.
SELECT count(DISTINCT d), count(DISTINCT f), count(DISTINCT i), count(DISTINCT n), min(n), max(n), max(s) FROM t;
-- ordered
SELECT a.id, b.id FROM t a JOIN t b ON a.d = b.d AND a.f = b.f AND a.i = b.i ORDER BY 1, 2;
-- ordered
SELECT id FROM t ORDER BY n, id;
-- ordered
SELECT id FROM t ORDER BY s DESC, id;
SELECT DISTINCT n FROM t;
-- ordered
SELECT DISTINCT ON (n) n, s FROM t ORDER BY n, id DESC;
SELECT n FROM t WHERE g = 1 UNION SELECT n FROM t WHERE g = 3;
SELECT n FROM t EXCEPT ALL SELECT '{1,2}';
SELECT id FROM t WHERE n IN ('{}', '{1,2}') OR s IN (SELECT tags FROM k);
SELECT id, (SELECT count(*) FROM k WHERE tags && t.s), (SELECT tags FROM k WHERE k.id = t.id) FROM t;
SELECT t.id, tags, spans FROM t FULL JOIN k USING (id);
SELECT id, lead(n, 1, '{0}') OVER w, array_agg(id) OVER w, count(*) OVER (ORDER BY n), max(n) OVER w FROM t WINDOW w AS (ORDER BY id ROWS 1 PRECEDING);
SELECT g, array_agg(s[1] ORDER BY id DESC), array_agg(DISTINCT n[1] ORDER BY n[1] DESC), array_agg(z[1] ORDER BY id), array_agg(id) FILTER (WHERE false), (array_agg(n[2] ORDER BY id))[2] FROM t GROUP BY g;
SELECT array_to_string(array_agg(DISTINCT id + 5), ','), array_agg(DISTINCT g) FROM t;
SELECT array_agg(id) FROM (SELECT id FROM t ORDER BY id DESC) x;
SELECT ARRAY(SELECT id FROM t ORDER BY g DESC, id LIMIT 4), ARRAY(SELECT id FROM t WHERE false), ARRAY(SELECT generate_series(3, 1, -1));
SELECT id, ARRAY(SELECT t.id FROM t WHERE g = k.id ORDER BY t.id DESC) FROM k;
SELECT percentile_cont(ARRAY[0.25, NULL, 0.5]) WITHIN GROUP (ORDER BY id), percentile_disc(ARRAY[0, 1]) WITHIN GROUP (ORDER BY s[1] DESC) FROM t;
SELECT percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) FROM t WHERE false;
CREATE MATERIALIZED VIEW spread AS SELECT tag, count(*), max(id) FROM t, unnest(s) tag GROUP BY 1;
CREATE MATERIALIZED VIEW zipped AS SELECT id, x.* FROM t LEFT JOIN unnest(n, j, i) WITH ORDINALITY x (a, b, c, place) ON true;
INSERT INTO t (id, g, n, s) VALUES (8, 4, '{3}', '{x,x}');
DELETE FROM t WHERE id = 1;
SELECT id, unnest(n), generate_subscripts(s, 1) FROM t;
SELECT * FROM unnest(ARRAY[1.50, NULL], '{a}'::text[], NULL::uuid[]);
SELECT id, (SELECT sum(x) FROM unnest(n) x), ARRAY(SELECT x + 1 FROM unnest(n) WITH ORDINALITY u (x, o) ORDER BY o DESC) FROM t;
SELECT id, ARRAY(SELECT unnest(ARRAY[3, 1, 2, id])), (SELECT array_agg(x) FROM unnest(ARRAY[9, id, 0]) x) FROM t;
SELECT array_agg(x), string_agg(x::text, ',') FROM unnest(ARRAY[3, 1, 2]) x;
SELECT to_date('20261025', 'YYYYMMDD') + (n - 1) * interval '30 min' AS ts, v::numeric FROM unnest(string_to_array('0.5,0.7,1.3', ',')) WITH ORDINALITY AS i (v, n);
SELECT ARRAY[time '1:00'] < '{2:00}', to_json(ARRAY[timestamptz '-infinity']), '{infinity}'::date[];
SET TIME ZONE 'Asia/Kolkata';
SELECT a, a::text, to_json(a), array_to_string(a, ','), a::date[], (SELECT array_agg(x) FROM unnest(a) x) FROM (SELECT '{2026-01-01 01:00}'::timestamptz[] AS a) v;
RESET TIME ZONE;
UPDATE k SET tags = array_append(tags, 'y') WHERE 'x' = ANY (tags);
UPDATE t SET n = n || 4 WHERE id = 2;
DELETE FROM t WHERE n = '{-5,10}';
ALTER TABLE t ADD COLUMN more int[] DEFAULT '{1,2}';
SELECT DISTINCT more FROM t;
ALTER TABLE k ADD COLUMN names text[] DEFAULT ARRAY['a''b', NULL] NOT NULL;
SELECT id, names, array_to_string(ARRAY(SELECT id FROM t WHERE g = k.id ORDER BY id), ','), (ARRAY(SELECT 7))[1] FROM k;
SELECT data_type::text FROM information_schema.columns WHERE table_name = 'k';
SELECT '{1,x}'::int[];
SELECT '{1,'::int[];
SELECT ARRAY[];
SELECT ARRAY[1, true];
SELECT id[1] FROM t;
SELECT 1 = ANY (id) FROM t;
SELECT true = ANY (n) FROM t;
SELECT array_agg(DISTINCT id ORDER BY g) FROM t;
-- refused
SELECT '{{1},{2}}'::int[];
-- refused
SELECT '[0:1]={1,2}'::int[];
-- refused
SELECT ARRAY[[1], [2]];
-- refused
SELECT array_agg(n) FROM t;
-- refused
CREATE TABLE wrong (a varchar(3)[]);
-- refused
CREATE TABLE wrong (a int[] PRIMARY KEY);
-- refused
CREATE TABLE wrong (a int[]) WITH (shard_by = 'a');
SELECT '{a\b, c\,d , \NULL, null , \ e\  , \"\{\\,é\é}'::text[], '{a\ }'::text[], '{ 1 , 2 } '::int[];
SELECT '{a\}'::text[];
SELECT '{a, }'::text[];

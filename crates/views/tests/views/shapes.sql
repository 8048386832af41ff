-- Views of many shapes. Columns take few values, so that keys meet, rows tie and groups empty.
-- A line "-- Means:" gives the same result in a form that DataFusion can run.

CREATE TABLE a (id int PRIMARY KEY, k int, x int, t text, d numeric(8,2), flag boolean, at timestamptz);
CREATE TABLE b (id int PRIMARY KEY, k int, y int, f double precision);
CREATE TABLE e (ts timestamptz NOT NULL, k int, g smallint, x int, f double precision, t text) WITH (shard_by = 'k');
CREATE TABLE h (k int, y int);

-- Rows
CREATE MATERIALIZED VIEW copy_of_table AS SELECT * FROM a;
CREATE MATERIALIZED VIEW copy_of_stream AS SELECT * FROM e;
CREATE MATERIALIZED VIEW repeated_rows AS SELECT k, flag FROM a WHERE x > 1;
CREATE MATERIALIZED VIEW computed AS SELECT x * 2 + k AS n, t || '!' AS loud, d * 2 AS twice, CASE WHEN flag THEN at END AS at FROM a;
CREATE MATERIALIZED VIEW only_floats AS SELECT f FROM b;
CREATE MATERIALIZED VIEW constant AS SELECT 1 AS one, 'x' AS letter;
CREATE MATERIALIZED VIEW listed AS SELECT * FROM (VALUES (1, 'a'), (1, 'a'), (2, NULL)) v (n, s);
CREATE MATERIALIZED VIEW guarded_division AS SELECT id, 12 / x AS share FROM a WHERE x <> 0;

-- Aggregates
CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS n, count(x) AS xs, sum(x) AS s, avg(x) AS mean, min(t) AS first, max(at) AS last FROM a;
CREATE MATERIALIZED VIEW totals_of_few AS SELECT count(*) AS n, sum(d) AS s, max(d) AS most FROM a WHERE k = 1 AND x = 1;
CREATE MATERIALIZED VIEW stream_totals AS SELECT count(*) AS n, sum(f) AS s, min(x) AS least, max(t) AS last FROM e WHERE g = 2;
CREATE MATERIALIZED VIEW by_null_keys AS SELECT k, t, count(*) AS n, sum(d) AS s, avg(d) AS mean, bool_and(flag) AS every, bool_or(flag) AS some FROM a GROUP BY 1, 2;
CREATE MATERIALIZED VIEW by_float AS SELECT f, count(*) AS n FROM b GROUP BY f;
CREATE MATERIALIZED VIEW spreads AS SELECT k, var_pop(f) AS v, stddev_samp(f) AS s, avg(f) AS mean FROM b GROUP BY k;
CREATE MATERIALIZED VIEW filtered_calls AS SELECT g, count(*) FILTER (WHERE x > 2) AS big, sum(12 / x) FILTER (WHERE x > 0) AS shares FROM e GROUP BY g;
-- Means: SELECT g, count(*) FILTER (WHERE x > 2) AS big, sum(CASE WHEN x > 0 THEN 12 / x END) AS shares FROM e GROUP BY g
CREATE MATERIALIZED VIEW key_that_can_fail AS SELECT 12 / x AS share, count(*) AS n FROM e WHERE x <> 0 GROUP BY 1;
CREATE MATERIALIZED VIEW same_key_no_filter AS SELECT x, count(*) AS n FROM e GROUP BY x;
CREATE MATERIALIZED VIEW having_hidden_call AS SELECT k FROM a GROUP BY k HAVING sum(x) > 3 AND k > 0;
CREATE MATERIALIZED VIEW having_without_groups AS SELECT count(*) AS n FROM a HAVING count(*) % 2 = 0;
CREATE MATERIALIZED VIEW aggregate_of_aggregate AS SELECT n, count(*) AS groups FROM (SELECT k, count(*) AS n FROM a GROUP BY k) c GROUP BY n;
CREATE MATERIALIZED VIEW one_distinct AS SELECT k, count(DISTINCT x) AS xs, sum(DISTINCT x) AS s FROM a GROUP BY k;
CREATE MATERIALIZED VIEW many_distincts AS SELECT k, count(DISTINCT x) AS xs, count(DISTINCT t) AS ts, count(*) AS n, max(DISTINCT d) AS most FROM a GROUP BY k;
CREATE MATERIALIZED VIEW filtered_distinct AS SELECT count(DISTINCT k) FILTER (WHERE x > 2) AS ks, count(DISTINCT k) AS all_ks, sum(x) AS s FROM e;
CREATE MATERIALIZED VIEW distinct_expression AS SELECT g, count(DISTINCT k * 4 + x) AS n FROM e GROUP BY g;
CREATE MATERIALIZED VIEW distinct_pairs AS SELECT k, count(DISTINCT (x, t, at)) AS n, bit_or(x) AS some, bit_and(x) AS every FROM a GROUP BY k;
CREATE MATERIALIZED VIEW ordered_text AS SELECT k, string_agg(t, ',' ORDER BY t DESC) AS ts, count(*) AS n FROM a GROUP BY k;
CREATE MATERIALIZED VIEW percentiles AS SELECT k, percentile_cont(0.25) WITHIN GROUP (ORDER BY f) AS low, percentile_cont(0.25) WITHIN GROUP (ORDER BY f DESC) AS high FROM b GROUP BY k;
CREATE MATERIALIZED VIEW picked_values AS SELECT k, percentile_disc(0.5) WITHIN GROUP (ORDER BY t) AS middle, percentile_disc(0.3) WITHIN GROUP (ORDER BY d DESC) AS high, mode() WITHIN GROUP (ORDER BY x DESC) AS usual FROM a GROUP BY k;
CREATE MATERIALIZED VIEW covariance AS SELECT covar_pop(f, y) AS c, regr_count(f, y) AS n FROM b WHERE k = 1;
CREATE MATERIALIZED VIEW rolled_up AS SELECT k, flag, grouping(k, flag) AS level, count(*) AS n FROM a GROUP BY ROLLUP (k, flag);
CREATE MATERIALIZED VIEW cubed_stream AS SELECT k, g, sum(x) AS s FROM e GROUP BY CUBE (k, g);
CREATE MATERIALIZED VIEW distinct_rows AS SELECT DISTINCT k, t FROM a;
CREATE MATERIALIZED VIEW distinct_stream AS SELECT DISTINCT g, t FROM e WHERE x > 1;

-- Joins
CREATE MATERIALIZED VIEW inner_join AS SELECT a.id, b.y FROM a JOIN b ON a.k = b.k;
CREATE MATERIALIZED VIEW join_by_key AS SELECT a.t, b.f FROM a JOIN b ON a.k = b.id;
CREATE MATERIALIZED VIEW join_with_condition AS SELECT a.id, b.id AS other FROM a JOIN b ON a.k = b.k AND a.x < b.y;
CREATE MATERIALIZED VIEW join_by_expression AS SELECT a.id, b.id AS other FROM a JOIN b ON a.k + 1 = b.y AND a.x = b.k;
CREATE MATERIALIZED VIEW join_by_range AS SELECT a.x, b.y FROM a JOIN b ON a.x > b.y + 2;
CREATE MATERIALIZED VIEW join_nulls_too AS SELECT a.id, b.id AS other FROM a JOIN b ON a.k IS NOT DISTINCT FROM b.k;
CREATE MATERIALIZED VIEW join_either_way AS SELECT a.id, b.id AS other FROM a, b WHERE (a.k = b.k AND a.x = 1) OR (a.k = b.k AND b.y = 2);
CREATE MATERIALIZED VIEW cross_join AS SELECT a.flag, b.k FROM a CROSS JOIN b WHERE a.x = 1;
CREATE MATERIALIZED VIEW cross_count AS SELECT count(*) AS n FROM a, b;
CREATE MATERIALIZED VIEW self_join AS SELECT p.id, q.id AS other FROM a p JOIN a q ON p.k = q.id AND p.x <> q.x;
CREATE MATERIALIZED VIEW three_by_commas AS SELECT p.id, q.t, b.y FROM a p, a q, b WHERE p.k = b.id AND b.k = q.id;
CREATE MATERIALIZED VIEW left_join AS SELECT a.id, b.y, coalesce(b.k, -1) AS k FROM a LEFT JOIN b ON a.k = b.k AND b.y > 1 AND a.x > 0;
CREATE MATERIALIZED VIEW left_join_by_key AS SELECT a.id, b.y FROM a LEFT JOIN b ON a.id = b.id;
CREATE MATERIALIZED VIEW left_join_constant AS SELECT a.k, m.mark FROM a LEFT JOIN (SELECT k, 1 AS mark FROM b WHERE y = 1) m ON a.k = m.k;
CREATE MATERIALIZED VIEW left_join_misses AS SELECT a.id FROM a LEFT JOIN b ON a.x = b.id WHERE b.id IS NULL;
CREATE MATERIALIZED VIEW left_join_made_inner AS SELECT a.id, b.y FROM a LEFT JOIN b ON a.k = b.k WHERE b.y > 1;
CREATE MATERIALIZED VIEW left_join_no_key AS SELECT a.x, b.y FROM a LEFT JOIN b ON a.x > b.y + 2;
CREATE MATERIALIZED VIEW gaps_filled AS SELECT n, count(a.id) AS found FROM generate_series(0, 6, 2) n LEFT JOIN a ON a.k = n GROUP BY n;
-- Means: SELECT n, count(a.id) AS found FROM (VALUES (0), (2), (4), (6)) v (n) LEFT JOIN a ON a.k = n GROUP BY n
CREATE MATERIALIZED VIEW right_join AS SELECT a.x, b.id FROM a RIGHT JOIN b ON a.k = b.k AND a.x = 2;
CREATE MATERIALIZED VIEW full_join AS SELECT a.x, b.y FROM a FULL JOIN b ON a.k = b.k AND a.x < b.y;
CREATE MATERIALIZED VIEW full_join_by_key AS SELECT id, a.x, b.y FROM a FULL JOIN b USING (id);
CREATE MATERIALIZED VIEW two_streams AS SELECT e.x, h.y FROM e JOIN h ON e.k = h.k WHERE e.x = 4 AND e.g = 1 AND h.y = 0;
CREATE MATERIALIZED VIEW stream_rows_left AS SELECT e.ts, a.t FROM e LEFT JOIN a ON a.id = e.k WHERE e.x = 3;

-- Streams aggregated below joins
CREATE MATERIALIZED VIEW below_join AS SELECT a.t, date_trunc('minute', e.ts) AS m, count(*) AS n, sum(e.f) AS s, min(e.x) AS least, stddev_pop(e.f) AS sd FROM e JOIN a ON a.id = e.k GROUP BY 1, 2;
CREATE MATERIALIZED VIEW below_join_by_month AS SELECT date_trunc('month', e.ts) AS m, count(*) AS n, max(e.t) AS last FROM a JOIN e ON a.id = e.k WHERE a.flag GROUP BY 1;
CREATE MATERIALIZED VIEW below_join_odd_bins AS SELECT a.t, date_bin('150 seconds', e.ts, timestamptz '2000-01-01 00:00:07+00') AS m, count(*) AS n FROM e JOIN a ON a.id = e.k GROUP BY 1, 2;
CREATE MATERIALIZED VIEW below_join_by_hour AS SELECT a.t, date_trunc('hour', e.ts) AS m, count(*) AS n FROM e JOIN a ON a.id = e.k GROUP BY 1, 2;
CREATE MATERIALIZED VIEW below_join_in_zone AS SELECT a.t, date_trunc('hour', e.ts, 'Asia/Kathmandu') AS m, count(*) AS n FROM e JOIN a ON a.id = e.k GROUP BY 1, 2;
CREATE MATERIALIZED VIEW day_in_zone AS SELECT date_trunc('day', ts, 'Asia/Kathmandu') AS m, count(*) AS n FROM e GROUP BY 1;
CREATE MATERIALIZED VIEW below_many_matches AS SELECT a.flag, e.g, count(*) AS n, avg(e.f) AS mean, max(e.x) AS most FROM e JOIN a ON a.k = e.k GROUP BY 1, 2;
CREATE MATERIALIZED VIEW below_no_groups AS SELECT count(*) AS n, sum(e.x) AS s FROM e JOIN a ON a.id = e.k WHERE a.x = 1 AND a.flag;
CREATE MATERIALIZED VIEW below_condition AS SELECT a.k, count(*) AS n, sum(e.f) FILTER (WHERE a.flag AND e.g = 1) AS s FROM e JOIN a ON a.id = e.k AND e.x > a.x GROUP BY 1;
CREATE MATERIALIZED VIEW below_extreme AS SELECT a.t, count(DISTINCT e.k) AS ks FROM e JOIN a ON a.id = e.k WHERE e.f < a.x - 2 GROUP BY 1;
CREATE MATERIALIZED VIEW below_two_bounds AS SELECT DISTINCT a.id FROM e JOIN a ON a.id = e.k WHERE e.x > a.x AND e.x < a.k;
CREATE MATERIALIZED VIEW below_dividing AS SELECT a.t, sum(12 / e.x) AS s FROM e JOIN a ON a.id = e.x WHERE a.id > 0 GROUP BY 1;
CREATE MATERIALIZED VIEW below_key_that_can_fail AS SELECT 12 / a.x AS share, count(*) AS n FROM e JOIN a ON a.id = e.k WHERE a.x > 0 GROUP BY 1;
CREATE MATERIALIZED VIEW below_other_side AS SELECT e.g, max(a.t) AS last, count(a.x) AS xs, min(a.x + e.x) AS least FROM e JOIN a ON a.id = e.k GROUP BY 1;
CREATE MATERIALIZED VIEW below_sum_of_both AS SELECT e.g, sum(a.x * e.x) AS s FROM e JOIN a ON a.id = e.k GROUP BY 1;
CREATE MATERIALIZED VIEW below_star AS SELECT a.flag, b.k, count(*) AS n, avg(e.f) AS mean FROM e JOIN a ON a.id = e.k JOIN b ON b.id = e.x GROUP BY 1, 2;
CREATE MATERIALIZED VIEW below_left_join AS SELECT a.t, count(*) AS n, sum(e.x) AS s FROM e LEFT JOIN a ON a.id = e.k GROUP BY 1;
CREATE MATERIALIZED VIEW below_padding AS SELECT a.id, count(*) AS n, count(e.x) AS xs, max(e.ts) AS last FROM a LEFT JOIN e ON a.id = e.k AND e.g = 1 GROUP BY 1;
CREATE MATERIALIZED VIEW below_padded_keys AS SELECT coalesce(e.g, 9) AS g, count(*) FILTER (WHERE e.x IS NULL) AS n FROM a FULL JOIN e ON a.id = e.k GROUP BY 1;
CREATE MATERIALIZED VIEW below_cross AS SELECT a.flag, count(*) AS n FROM e, a WHERE e.x = 4 AND e.g = 4 AND e.k = 4 OR e.k = 1 AND e.x = 1 GROUP BY 1;
CREATE MATERIALIZED VIEW below_semi AS SELECT g, count(*) AS n FROM e WHERE k IN (SELECT id FROM a WHERE flag) GROUP BY g;
CREATE MATERIALIZED VIEW below_two_streams AS SELECT e.g, count(*) AS n, sum(e.x) AS s FROM e JOIN h ON e.k = h.k GROUP BY 1;
CREATE MATERIALIZED VIEW below_as_fine AS SELECT e.k, a.t, max(e.x) AS most FROM e JOIN a ON a.id = e.k GROUP BY 1, 2;

-- Subqueries
CREATE MATERIALIZED VIEW exists_by_key AS SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND b.y > 2);
CREATE MATERIALIZED VIEW exists_with_condition AS SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND b.y <> a.x);
CREATE MATERIALIZED VIEW exists_anything AS SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE y = 1 AND k < 2);
-- Means: SELECT id FROM a, (SELECT DISTINCT 1 AS one FROM b WHERE y = 1 AND k < 2) s
CREATE MATERIALIZED VIEW absent_from_stream AS SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM e WHERE e.k = a.id AND e.x = a.x);
CREATE MATERIALIZED VIEW exists_in_or AS SELECT id FROM a WHERE flag OR EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND b.y > a.x);
CREATE MATERIALIZED VIEW exists_as_value AS SELECT id, NOT EXISTS (SELECT 1 FROM b WHERE b.k = a.k) AS lone FROM a;
-- Means: SELECT a.id, count(b.id) = 0 AS lone FROM a LEFT JOIN b ON b.k = a.k GROUP BY 1
CREATE MATERIALIZED VIEW exists_two_deep AS SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND EXISTS (SELECT 1 FROM a c WHERE c.id = b.y AND c.x > b.k));
-- Means: SELECT DISTINCT a.id FROM a JOIN b ON b.k = a.k JOIN a c ON c.id = b.y AND c.x > b.k
CREATE MATERIALIZED VIEW exists_in_union AS SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.y > a.x + 2 UNION ALL SELECT 1 FROM h WHERE h.k = a.id AND h.y = a.k);
-- Means: SELECT a.id FROM a JOIN b ON b.y > a.x + 2 UNION SELECT a.id FROM a JOIN h ON h.k = a.id AND h.y = a.k
CREATE MATERIALIZED VIEW in_list_of_rows AS SELECT id FROM a WHERE x IN (SELECT y FROM b WHERE k = 1);
CREATE MATERIALIZED VIEW in_groups AS SELECT id FROM a WHERE k IN (SELECT k FROM b GROUP BY k HAVING count(*) > 2);
CREATE MATERIALIZED VIEW not_in AS SELECT id FROM a WHERE x NOT IN (SELECT y FROM b WHERE k = 1);
-- Means: SELECT a.id FROM a LEFT JOIN b ON b.k = 1 AND (a.x = b.y) IS NOT FALSE WHERE b.id IS NULL
CREATE MATERIALIZED VIEW not_in_correlated AS SELECT id FROM a WHERE x NOT IN (SELECT y FROM b WHERE b.k = a.k);
-- Means: SELECT a.id FROM a LEFT JOIN b ON b.k = a.k AND (a.x = b.y) IS NOT FALSE WHERE b.id IS NULL
CREATE MATERIALIZED VIEW in_as_value AS SELECT id, x IN (SELECT y FROM b WHERE b.k = a.k) AS found FROM a;
-- Means: SELECT a.id, CASE WHEN bool_or(a.x = b.y) THEN true WHEN bool_or(b.id IS NOT NULL AND (a.x = b.y) IS NULL) THEN NULL ELSE false END AS found FROM a LEFT JOIN b ON b.k = a.k GROUP BY 1
CREATE MATERIALIZED VIEW above_average AS SELECT id FROM b WHERE f > (SELECT avg(f) FROM b);
CREATE MATERIALIZED VIEW share_of_total AS SELECT k, sum(x) - (SELECT max(y) FROM b) AS rest FROM a GROUP BY k;
CREATE MATERIALIZED VIEW count_for_each AS SELECT id, (SELECT count(*) + 1 FROM b WHERE b.k = a.k) AS n FROM a;
-- Means: SELECT a.id, count(b.id) + 1 AS n FROM a LEFT JOIN b ON b.k = a.k GROUP BY 1
CREATE MATERIALIZED VIEW count_below_each AS SELECT id, (SELECT count(*) FROM b WHERE b.y < a.x) AS n FROM a;
-- Means: SELECT a.id, count(b.id) AS n FROM a LEFT JOIN b ON b.y < a.x GROUP BY 1
CREATE MATERIALIZED VIEW count_with_having AS SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k HAVING count(*) < 2) AS n FROM a;
-- Means: SELECT a.id, CASE WHEN count(b.id) < 2 THEN count(b.id) END AS n FROM a LEFT JOIN b ON b.k = a.k GROUP BY 1
CREATE MATERIALIZED VIEW least_of_its_kind AS SELECT a.id FROM a, b WHERE a.k = b.id AND a.x = (SELECT min(c.x) FROM a c, b d WHERE c.k = d.id AND d.k = b.k);
CREATE MATERIALIZED VIEW looked_up AS SELECT id, (SELECT f FROM b WHERE b.id = a.x) AS f FROM a;
-- Means: SELECT a.id, b.f FROM a LEFT JOIN b ON b.id = a.x
CREATE MATERIALIZED VIEW best_for_each AS SELECT id, (SELECT y FROM b WHERE b.k = a.k ORDER BY y DESC NULLS LAST LIMIT 1) AS y FROM a;
-- Means: SELECT a.id, max(b.y) AS y FROM a LEFT JOIN b ON b.k = a.k GROUP BY 1
CREATE MATERIALIZED VIEW outer_value_only AS SELECT id, (SELECT a.x FROM b WHERE b.id = a.k) AS x FROM a;
-- Means: SELECT a.id, CASE WHEN b.id IS NOT NULL THEN a.x END AS x FROM a LEFT JOIN b ON b.id = a.k
CREATE MATERIALIZED VIEW stream_count_for_each AS SELECT id, (SELECT count(DISTINCT g) FROM e WHERE e.k = a.id) AS n FROM a;
-- Means: SELECT a.id, count(DISTINCT e.g) AS n FROM a LEFT JOIN e ON e.k = a.id GROUP BY 1
CREATE MATERIALIZED VIEW named_twice AS WITH c AS (SELECT k, sum(x) AS s FROM a GROUP BY k) SELECT k FROM c WHERE s = (SELECT max(s) FROM c);
CREATE MATERIALIZED VIEW above_all AS SELECT id, x > ALL (SELECT y FROM b WHERE b.k = a.k) AS is_top, x <> ANY (SELECT y FROM b WHERE k = 1) AS differs FROM a;
CREATE MATERIALIZED VIEW row_in AS SELECT id FROM a WHERE (k, x) IN (SELECT k, y FROM b) AND (k, x) >= (1, 2);
-- Means: SELECT DISTINCT a.id FROM a JOIN b ON a.k = b.k AND a.x = b.y WHERE a.k > 1 OR a.k = 1 AND a.x >= 2
CREATE MATERIALIZED VIEW sum_with_outer_value AS SELECT id, (SELECT sum(b.y * a.x) FROM b WHERE b.k = a.k) AS s FROM a;
-- Means: SELECT a.id, sum(b.y * a.x) AS s FROM a LEFT JOIN b ON b.k = a.k GROUP BY 1
CREATE MATERIALIZED VIEW two_levels_out AS SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND EXISTS (SELECT 1 FROM h WHERE h.k = b.y AND h.y = a.x));
-- Means: SELECT DISTINCT a.id FROM a JOIN b ON b.k = a.k JOIN h ON h.k = b.y AND h.y = a.x
CREATE MATERIALIZED VIEW subquery_in_left_join AS SELECT a.id, b.y FROM a LEFT JOIN b ON a.k = b.k AND b.y IN (SELECT x FROM a) AND a.x > (SELECT min(y) FROM b);
-- Means: SELECT a.id, c.y FROM a CROSS JOIN (SELECT min(y) AS y FROM b) m LEFT JOIN (SELECT * FROM b WHERE y IN (SELECT x FROM a)) c ON a.k = c.k AND a.x > m.y
CREATE MATERIALIZED VIEW latest_two AS SELECT a.id, l.ts FROM a, LATERAL (SELECT ts FROM e WHERE e.k = a.id ORDER BY ts DESC LIMIT 2) l;
-- Means: SELECT a.id, l.ts FROM a JOIN (SELECT k, ts, row_number() OVER (PARTITION BY k ORDER BY ts DESC) AS n FROM e) l ON l.k = a.id AND n <= 2
CREATE MATERIALIZED VIEW lateral_padding AS SELECT a.id, l.x FROM a LEFT JOIN LATERAL (SELECT a.x FROM b WHERE b.id = a.k) l ON true;
-- Means: SELECT a.id, CASE WHEN b.id IS NOT NULL THEN a.x END AS x FROM a LEFT JOIN b ON b.id = a.k
CREATE MATERIALIZED VIEW lateral_over_joined_stream AS SELECT e.k, a.t, l.y FROM e LEFT JOIN a ON a.id = e.k LEFT JOIN LATERAL (SELECT y FROM b WHERE b.y < e.k + a.x - 5 ORDER BY y DESC LIMIT 1) l ON true WHERE e.g = 1;
-- Means: SELECT e.k, a.t, m.y FROM e LEFT JOIN a ON a.id = e.k LEFT JOIN (SELECT a.id, max(b.y) AS y FROM a JOIN b ON b.y < a.id + a.x - 5 GROUP BY 1) m ON m.id = e.k WHERE e.g = 1
CREATE MATERIALIZED VIEW lateral_totals AS SELECT a.id, l.n, w.twice FROM a CROSS JOIN LATERAL (SELECT count(*) AS n FROM b WHERE b.k = a.k) l, LATERAL (SELECT l.n * 2 AS twice) w;
-- Means: SELECT a.id, count(b.id) AS n, count(b.id) * 2 AS twice FROM a LEFT JOIN b ON b.k = a.k GROUP BY 1

-- Set operations
CREATE MATERIALIZED VIEW union_all AS SELECT k, x FROM a UNION ALL SELECT k, y FROM b UNION ALL SELECT k, y FROM h WHERE y = 1;
CREATE MATERIALIZED VIEW union_with_itself AS SELECT * FROM b UNION ALL SELECT * FROM b;
CREATE MATERIALIZED VIEW union_distinct AS SELECT k FROM a UNION SELECT g FROM e;
CREATE MATERIALIZED VIEW union_of_streams AS SELECT k, max(x) AS most FROM (SELECT k, x FROM e UNION ALL SELECT k, y FROM h) u WHERE x < 4 GROUP BY k;
CREATE MATERIALIZED VIEW intersection AS SELECT k, x FROM a INTERSECT SELECT k, y FROM b;
CREATE MATERIALIZED VIEW difference AS SELECT k, x FROM a EXCEPT SELECT k, y FROM b;
CREATE MATERIALIZED VIEW intersection_all AS SELECT k FROM a INTERSECT ALL SELECT k FROM b;
CREATE MATERIALIZED VIEW difference_all AS SELECT k FROM a EXCEPT ALL SELECT k FROM b;

-- First rows
CREATE MATERIALIZED VIEW first_three AS SELECT id, t FROM a ORDER BY t DESC, id LIMIT 3;
CREATE MATERIALIZED VIEW first_repeats AS SELECT k FROM a ORDER BY k NULLS FIRST LIMIT 4;
CREATE MATERIALIZED VIEW first_with_ties AS SELECT id FROM a ORDER BY x DESC FETCH FIRST 3 ROWS WITH TIES;
CREATE MATERIALIZED VIEW second_page AS SELECT k FROM a ORDER BY k DESC LIMIT 4 OFFSET 3;
CREATE MATERIALIZED VIEW all_but_two AS SELECT y FROM b ORDER BY y OFFSET 2;
CREATE MATERIALIZED VIEW hidden_order AS SELECT t FROM a ORDER BY x + k, id LIMIT 5;
CREATE MATERIALIZED VIEW first_of_stream AS SELECT x, f FROM e ORDER BY f DESC NULLS LAST, x LIMIT 5 OFFSET 1;
CREATE MATERIALIZED VIEW many_of_stream AS SELECT x FROM e ORDER BY x LIMIT 130;
CREATE MATERIALIZED VIEW first_groups AS SELECT k, count(*) AS n FROM e GROUP BY k ORDER BY n DESC, k LIMIT 2;
CREATE MATERIALIZED VIEW first_then_filtered AS SELECT * FROM (SELECT id, x FROM a ORDER BY id LIMIT 6) s WHERE x > 1;
CREATE MATERIALIZED VIEW one_for_each AS SELECT DISTINCT ON (k) k, id, x FROM a ORDER BY k, x DESC, id;
CREATE MATERIALIZED VIEW one_for_few AS SELECT DISTINCT ON (k) k, id FROM a ORDER BY k DESC, id LIMIT 2;
CREATE MATERIALIZED VIEW two_for_each AS SELECT k, id FROM (SELECT k, id, row_number() OVER (PARTITION BY k ORDER BY y, id) AS n FROM b) s WHERE n < 3;
CREATE MATERIALIZED VIEW two_with_place AS SELECT * FROM (SELECT g, x, row_number() OVER (PARTITION BY g ORDER BY x DESC) AS n FROM e) s WHERE n <= 2;
CREATE MATERIALIZED VIEW second_of_each AS SELECT k, id FROM (SELECT k, id, row_number() OVER (PARTITION BY k ORDER BY id) AS n FROM a) s WHERE n = 2;

-- Windows
CREATE MATERIALIZED VIEW ranks AS SELECT id, rank() OVER w AS r, dense_rank() OVER w AS d, percent_rank() OVER w AS p FROM a WINDOW w AS (PARTITION BY k ORDER BY x);
CREATE MATERIALIZED VIEW best_ranked AS SELECT id FROM (SELECT id, rank() OVER (PARTITION BY k ORDER BY x) AS r FROM a) s WHERE r <= 1;
CREATE MATERIALIZED VIEW neighbours AS SELECT id, lag(t) OVER (ORDER BY id) AS before, lead(x + 1, 2, -1) OVER (ORDER BY id) AS after, ntile(3) OVER (ORDER BY id) AS third FROM a;
CREATE MATERIALIZED VIEW frames AS SELECT id, sum(x) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS near, count(*) OVER (ORDER BY x RANGE 1 PRECEDING) AS alike, max(d) OVER (PARTITION BY flag) AS most FROM a;
CREATE MATERIALIZED VIEW counted_repeats AS SELECT k, count(*) OVER () AS n, row_number() OVER (PARTITION BY k) AS copy FROM a;
CREATE MATERIALIZED VIEW window_over_groups AS SELECT g, sum(count(*)) OVER (ORDER BY g) AS so_far FROM e GROUP BY g;

-- now()
CREATE MATERIALIZED VIEW lately AS SELECT ts, k FROM e WHERE ts > now() - interval '40 seconds';
CREATE MATERIALIZED VIEW lately_by_age AS SELECT count(*) AS n FROM e WHERE now() - ts <= interval '40 seconds';
CREATE MATERIALIZED VIEW due AS SELECT id FROM a WHERE at <= now();
CREATE MATERIALIZED VIEW around_now AS SELECT id FROM a WHERE at BETWEEN now() - interval '30 seconds' AND now() + interval '30 seconds';
CREATE MATERIALIZED VIEW far_from_now AS SELECT id FROM a WHERE flag OR at < now() - interval '30 seconds' OR at >= now() + interval '10 seconds';
CREATE MATERIALIZED VIEW this_minute AS SELECT g, avg(f) AS mean, count(DISTINCT k) AS ks, stddev_pop(f) AS sd FROM e WHERE date_trunc('minute', ts) = date_trunc('minute', now()) GROUP BY g;
CREATE MATERIALIZED VIEW today AS SELECT count(*) AS n, avg(f) AS mean FROM e WHERE ts::date = current_date;
CREATE MATERIALIZED VIEW last_month AS SELECT id FROM a WHERE at - interval '28 days' > now() - interval '1 month';
CREATE MATERIALIZED VIEW wrapping_bound AS SELECT id FROM a WHERE x * 15 > extract(second FROM now());
CREATE MATERIALIZED VIEW lately_joined AS SELECT a.t, count(*) AS n, max(e.x) AS most FROM e JOIN a ON a.id = e.k WHERE e.ts > now() - interval '1 minute' AND a.at < now() GROUP BY 1;
CREATE MATERIALIZED VIEW lately_seen AS SELECT count(DISTINCT e.k) AS ks FROM e JOIN a ON a.id = e.k WHERE e.ts > now() - interval '20 seconds';
CREATE MATERIALIZED VIEW lately_padded AS SELECT a.id, count(e.ts) AS n FROM a LEFT JOIN e ON a.id = e.k AND e.ts > now() - interval '30 seconds' GROUP BY 1;
CREATE MATERIALIZED VIEW ages AS SELECT id, now() - at AS age, current_date AS today FROM a;
CREATE MATERIALIZED VIEW ages_of_groups AS SELECT g, now() - max(ts) AS age FROM e GROUP BY g;
CREATE MATERIALIZED VIEW by_recency AS SELECT at < now() AS is_past, count(*) AS n FROM a GROUP BY 1;
CREATE MATERIALIZED VIEW several_spans AS SELECT g, count(*) FILTER (WHERE ts > now() - interval '20 seconds') AS new, max(x) FILTER (WHERE ts > now() - interval '1 minute') AS most, sum(CASE WHEN now() - ts > interval '40 seconds' THEN x END) AS old FROM e GROUP BY g;
CREATE MATERIALIZED VIEW bucket_spans AS SELECT count(*) FILTER (WHERE date_trunc('minute', ts) = date_trunc('minute', now())) AS new, sum(x) FILTER (WHERE date_trunc('minute', ts) < now() - interval '1 minute') AS old FROM e;
CREATE MATERIALIZED VIEW joined_spans AS SELECT a.t, e.ts > now() - interval '30 seconds' AS is_new, count(*) AS n, count(*) FILTER (WHERE a.at < now()) AS due FROM e JOIN a ON a.id = e.k GROUP BY 1, 2;
CREATE MATERIALIZED VIEW padded_spans AS SELECT a.id, e.ts > now() - interval '30 seconds' AS is_new FROM a LEFT JOIN e ON a.id = e.k AND a.at < now();
CREATE MATERIALIZED VIEW last_minutes AS SELECT date_trunc('minute', now()) - n * interval '1 minute' AS minute, count(e.ts) AS rows FROM (VALUES (0), (1), (2)) v (n) LEFT JOIN e ON date_trunc('minute', e.ts) = date_trunc('minute', now()) - n * interval '1 minute' GROUP BY 1;
CREATE MATERIALIZED VIEW moving_series AS SELECT m, count(e.ts) AS n FROM generate_series(date_trunc('minute', now()) - interval '2 minutes', date_trunc('minute', now()), '1 minute') m LEFT JOIN e ON date_trunc('minute', e.ts) = m GROUP BY 1;
-- Means: SELECT m, count(e.ts) AS n FROM (SELECT date_trunc('minute', now()) - n * interval '1 minute' AS m FROM (VALUES (0), (1), (2)) v (n)) w LEFT JOIN e ON date_trunc('minute', e.ts) = m GROUP BY 1
CREATE MATERIALIZED VIEW dated_branches AS SELECT date_trunc('minute', now()) AS minute, count(*) AS n FROM e UNION ALL SELECT at, x FROM a;
CREATE MATERIALIZED VIEW from_a_date AS SELECT id FROM a WHERE now() > timestamptz '2026-03-01 23:52:00+00';

-- Views on views, and errors
CREATE MATERIALIZED VIEW over_rows AS SELECT k, count(*) AS n FROM repeated_rows GROUP BY k;
CREATE MATERIALIZED VIEW over_two AS SELECT c.id, l.y FROM count_for_each c JOIN left_join l USING (id) WHERE c.n > 1;
CREATE MATERIALIZED VIEW over_first_rows AS SELECT max(id) AS id FROM first_three;
CREATE MATERIALIZED VIEW sometimes_failing AS SELECT id, 12 / (x + k) AS share FROM a;
CREATE MATERIALIZED VIEW sometimes_failing_call AS SELECT k, sum(12 / (y + k)) AS s FROM b GROUP BY k;
CREATE MATERIALIZED VIEW sometimes_failing_total AS SELECT k, 12 / sum(y) AS s FROM b GROUP BY k;
CREATE MATERIALIZED VIEW sometimes_failing_join AS SELECT a.id FROM a JOIN b ON a.id = b.id AND 12 / (a.x + b.y) > 1;
CREATE MATERIALIZED VIEW over_failing AS SELECT count(*) AS n FROM sometimes_failing;

-- Operators that read the vertex before them, and views that are read through an index
CREATE MATERIALIZED VIEW last_heard AS SELECT k, g, count(*) AS n, max(ts) AS last, sum(x) AS s FROM e GROUP BY k, g;
CREATE MATERIALIZED VIEW most_heard AS SELECT k, g, n FROM last_heard ORDER BY n DESC, k, g LIMIT 2;
CREATE MATERIALIZED VIEW longest_unheard AS SELECT k, g, last FROM last_heard WHERE n > 1 ORDER BY last, k, g LIMIT 2 OFFSET 1;
CREATE MATERIALIZED VIEW tied_sums AS SELECT s FROM last_heard ORDER BY s NULLS FIRST LIMIT 3;
CREATE MATERIALIZED VIEW unheard AS SELECT * FROM last_heard WHERE last < now() - interval '20 seconds';
CREATE MATERIALIZED VIEW silent_rows AS SELECT a.id, a.t, l.last, l.n FROM a LEFT JOIN (SELECT k * 3 + g AS id, max(ts) AS last, count(*) AS n FROM e GROUP BY 1) l USING (id) WHERE l.last IS NULL OR l.last < now();
CREATE MATERIALIZED VIEW overdue_groups AS SELECT * FROM (SELECT k, x, max(at) AS last FROM a GROUP BY 1, 2) l WHERE last IS NULL OR last BETWEEN now() - interval '1 minute' AND now();
CREATE MATERIALIZED VIEW latest_values AS SELECT DISTINCT ON (k, g) k, g, ts, f FROM e ORDER BY k, g, ts DESC, f;
CREATE MATERIALIZED VIEW latest_spreads AS SELECT k, max(f) - min(f) AS spread FROM latest_values GROUP BY k HAVING count(f) >= 4;
CREATE MATERIALIZED VIEW widest_spread AS SELECT * FROM latest_spreads ORDER BY spread DESC, k LIMIT 1;
CREATE MATERIALIZED VIEW latest_totals AS SELECT a.x, sum(l.total) AS total FROM (SELECT k, sum(f) AS total FROM latest_values GROUP BY k) l JOIN a ON a.id = l.k GROUP BY 1;
CREATE MATERIALIZED VIEW two_totals AS SELECT k, xs, ys FROM (SELECT k, sum(x) AS xs FROM a GROUP BY k HAVING count(*) > 1) l JOIN (SELECT k, max(y) AS ys FROM b GROUP BY k) r USING (k);
CREATE MATERIALIZED VIEW first_of_joined AS SELECT * FROM over_two ORDER BY y, id LIMIT 1;

-- Period by period
CREATE MATERIALIZED VIEW period_totals AS SELECT date_bin('4 minutes', ts, timestamptz '2000-01-01 00:00:00+00') AS period, sum(x) AS s FROM e GROUP BY 1;
CREATE MATERIALIZED VIEW period_parts AS SELECT date_bin('4 minutes', ts, timestamptz '2000-01-01 00:00:00+00') AS period, k, sum(x) AS s FROM e GROUP BY 1, 2;
CREATE MATERIALIZED VIEW period_shares AS SELECT t.period, p.k, 100 * p.s / nullif(t.s, 0) AS share FROM period_totals t JOIN period_parts p USING (period);
CREATE MATERIALIZED VIEW sometimes_failing_shares AS SELECT p.k, p.s / (t.s % 16) AS share FROM period_parts p JOIN period_totals t USING (period);
CREATE MATERIALIZED VIEW rows_and_totals AS SELECT x, f, n FROM e JOIN (SELECT date_bin('4 minutes', at, timestamptz '2000-01-01 00:00:00+00') AS period, count(*) AS n FROM a GROUP BY 1) t ON period = date_bin('4 minutes', ts, timestamptz '2000-01-01 00:00:00+00') WHERE g = 1;
CREATE MATERIALIZED VIEW period_ranks AS SELECT period, k, rank() OVER (PARTITION BY period ORDER BY s) AS place FROM period_parts;
CREATE MATERIALIZED VIEW over_shares AS SELECT k, max(share) AS most FROM period_shares GROUP BY k;

-- Points in periods
CREATE MATERIALIZED VIEW as_of AS SELECT e.k, e.x, l.id FROM e LEFT JOIN LATERAL (SELECT id FROM b WHERE b.k = e.k AND b.y <= e.x ORDER BY y DESC, id LIMIT 1) l ON true;
-- Means: SELECT e.k, e.x, l.id FROM e LEFT JOIN (SELECT * FROM (SELECT p.k, p.x, b.id, row_number() OVER (PARTITION BY p.k, p.x ORDER BY b.y DESC, b.id) AS n FROM (SELECT DISTINCT k, x FROM e) p JOIN b ON b.k = p.k AND b.y <= p.x) r WHERE n = 1) l ON l.k = e.k AND l.x = e.x
CREATE MATERIALIZED VIEW next_after AS SELECT a.id, l.y FROM a, LATERAL (SELECT y FROM h WHERE h.y > a.x ORDER BY y LIMIT 1) l;
-- Means: SELECT a.id, min(h.y) FROM a JOIN h ON h.y > a.x GROUP BY a.id
CREATE MATERIALIZED VIEW last_before AS SELECT a.id, l.ts FROM a LEFT JOIN LATERAL (SELECT ts FROM e WHERE e.ts < a.at ORDER BY ts DESC LIMIT 1) l ON true;
-- Means: SELECT a.id, max(e.ts) FROM a LEFT JOIN e ON e.ts < a.at GROUP BY a.id
CREATE MATERIALIZED VIEW overlapping_periods AS SELECT a.id, h.k, h.y FROM h FULL JOIN a ON a.k = h.k AND h.y BETWEEN a.id AND a.x;
CREATE MATERIALIZED VIEW points_in_periods AS SELECT a.id, count(*) AS n, count(h.y) AS points FROM a LEFT JOIN h ON h.y BETWEEN a.k AND a.x GROUP BY a.id;
CREATE MATERIALIZED VIEW periods_first AS SELECT a.t, a.k, b.id FROM a LEFT JOIN b ON b.y > a.k AND (a.x IS NULL OR b.y < a.x) AND b.id <> a.id;
CREATE MATERIALIZED VIEW outside_periods AS SELECT id FROM b WHERE NOT EXISTS (SELECT 1 FROM h WHERE b.y >= h.k AND b.y <= h.y);

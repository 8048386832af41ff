-- The access log of a content delivery network. Tidemark and DuckDB both run these queries.

CREATE TABLE requests (
  served_at timestamptz NOT NULL,
  edge      text NOT NULL,
  site      text NOT NULL,
  path      text NOT NULL,
  visitor   text NOT NULL,
  country   text NOT NULL,
  agent     text NOT NULL,
  method    text NOT NULL,
  referrer  text,
  status    int NOT NULL,
  bytes     bigint NOT NULL,
  millis    double precision NOT NULL,
  is_cached boolean NOT NULL
) WITH (shard_by = 'site', time_column = 'served_at');

CREATE TABLE sites (site text PRIMARY KEY, customer text NOT NULL, plan text NOT NULL);

-- The dashboard reads this view. With --single-view it is the only one.
CREATE MATERIALIZED VIEW edge_traffic AS
SELECT date_bin(interval '10 seconds', served_at, timestamptz '2001-01-01 00:00:00+00') AS bucket,
  edge, method, count(*) AS requests, sum(bytes) AS bytes, max(millis) AS slowest
FROM requests GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW site_errors AS
SELECT date_bin(interval '30 seconds', served_at, timestamptz '2001-01-01 00:00:00+00') AS bucket,
  site, status, count(*) AS errors
FROM requests WHERE status >= 500 GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW broken_links AS
SELECT path, referrer, count(*) AS hits, max(served_at) AS last_hit
FROM requests WHERE status = 404 AND referrer IS NOT NULL GROUP BY 1, 2;

CREATE MATERIALIZED VIEW country_latency AS
SELECT date_bin(interval '7 seconds', served_at, timestamptz '2001-01-01 00:00:00+00') AS bucket,
  country, avg(millis) AS mean_ms, min(millis) AS best_ms
FROM requests WHERE NOT is_cached GROUP BY 1, 2;

CREATE MATERIALIZED VIEW api_calls AS
SELECT date_bin(interval '5 minutes', served_at, timestamptz '2001-01-01 00:00:00+00') AS bucket,
  path, method, count(*) AS calls, stddev_pop(millis) AS spread_ms
FROM requests WHERE path LIKE '/api/%' GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW crawlers AS
SELECT date_trunc('week', served_at) AS week, agent, site, count(*) AS fetches
FROM requests WHERE lower(agent) LIKE '%bot%' GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW section_cache_rate AS
SELECT split_part(path, '/', 2) AS section, edge,
  avg(CASE WHEN is_cached THEN 1 ELSE 0 END::double precision) AS rate
FROM requests WHERE method IN ('GET', 'HEAD') GROUP BY 1, 2;

CREATE MATERIALIZED VIEW buyers AS
SELECT date_trunc('month', served_at) AS month, country, count(DISTINCT visitor) AS visitors
FROM requests WHERE method = 'POST' AND path LIKE '/shop/%' GROUP BY 1, 2;

CREATE MATERIALIZED VIEW refused_visitors AS
SELECT visitor, count(*) AS refusals, min(served_at) AS since
FROM requests WHERE status IN (401, 403) GROUP BY 1 HAVING count(*) >= 3;

CREATE MATERIALIZED VIEW referrals AS
SELECT date_bin(interval '4 hours', served_at, timestamptz '2001-01-01 00:00:00+00') AS bucket,
  coalesce(referrer, 'direct') AS source, count(*) AS visits
FROM requests WHERE path LIKE '%.html' AND status < 400 GROUP BY 1, 2;

CREATE MATERIALIZED VIEW large_downloads AS
SELECT served_at, site, path, bytes FROM requests WHERE bytes > 8000000;

CREATE MATERIALIZED VIEW slowest_by_edge AS
SELECT edge, millis FROM (
  SELECT edge, millis, row_number() OVER (PARTITION BY edge ORDER BY millis DESC) AS place
  FROM requests WHERE status <> 504) ranked
WHERE place <= 5;

CREATE MATERIALIZED VIEW last_change AS
SELECT DISTINCT ON (site) site, served_at, path
FROM requests WHERE method IN ('PUT', 'DELETE') ORDER BY site, served_at DESC, path;

CREATE MATERIALIZED VIEW invoices AS
SELECT date_trunc('month', r.served_at) AS month, s.customer, sum(r.bytes) AS bytes
FROM requests r JOIN sites s ON s.site = r.site WHERE s.plan <> 'free' GROUP BY 1, 2;

CREATE MATERIALIZED VIEW slow_by_plan AS
SELECT date_bin(interval '2 minutes', r.served_at, timestamptz '2001-01-01 00:00:00+00') AS bucket,
  s.plan, r.country, count(*) AS slow
FROM requests r JOIN sites s ON s.site = r.site WHERE r.millis > 250 GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW top_customers AS
SELECT customer, sum(bytes) AS bytes FROM invoices GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

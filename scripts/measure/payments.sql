-- Card payments, each authorized and then mostly captured. Tidemark and DuckDB both run these queries.

CREATE TABLE payments (
  made_at  timestamptz NOT NULL,
  edge     text NOT NULL,
  step     text NOT NULL,
  payment  bigint NOT NULL,
  card     bigint NOT NULL,
  merchant int NOT NULL,
  cents    bigint NOT NULL
) WITH (shard_by = 'card', time_column = 'made_at');

CREATE TABLE merchants (merchant int PRIMARY KEY, trade text NOT NULL);

-- The dashboard reads this view. With --single-view it is the only one.
CREATE MATERIALIZED VIEW edge_traffic AS
SELECT edge, count(*) AS requests FROM payments GROUP BY 1;

CREATE MATERIALIZED VIEW settled AS
SELECT a.payment, a.card, a.merchant, c.cents, a.made_at AS authorized_at, c.made_at AS captured_at
FROM payments a JOIN payments c ON c.payment = a.payment
WHERE a.step = 'authorized' AND c.step = 'captured';

CREATE MATERIALIZED VIEW uncaptured AS
SELECT a.payment, a.cents FROM payments a
WHERE a.step = 'authorized'
  AND NOT EXISTS (SELECT 1 FROM payments c WHERE c.payment = a.payment AND c.step = 'captured');

CREATE MATERIALIZED VIEW large_by_trade AS
SELECT p.payment, p.step, m.trade, p.cents
FROM payments p JOIN merchants m ON m.merchant = p.merchant WHERE p.cents > 10000;

CREATE MATERIALIZED VIEW card_steps AS
SELECT payment, card, cents - lag(cents) OVER (PARTITION BY card ORDER BY made_at, payment) AS change
FROM payments WHERE step = 'authorized';

CREATE MATERIALIZED VIEW card_balance AS
SELECT payment, card,
  (sum(cents) OVER (PARTITION BY card ORDER BY made_at, payment))::bigint AS balance
FROM payments WHERE step = 'captured';

CREATE MATERIALIZED VIEW card_hops AS
SELECT a.card, a.payment, b.payment AS later
FROM payments a JOIN payments b ON b.card = a.card AND b.edge <> a.edge AND b.made_at > a.made_at
WHERE a.step = 'authorized' AND b.step = 'authorized';

CREATE MATERIALIZED VIEW trade_takings AS
SELECT m.trade, count(*) AS payments, sum(s.cents)::bigint AS cents
FROM settled s JOIN merchants m ON m.merchant = s.merchant GROUP BY 1;

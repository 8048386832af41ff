-- Analysts' queries and point reads. $1 is a meter, $2 a feeder, $3 the start of the period, $4 its end.

-- lookup: one meter's last readings
SELECT ts, kwh, register, quality
FROM reads WHERE meter = $1 AND ts >= $3 AND ts < $4
ORDER BY ts DESC LIMIT 96;

-- feeder: its meters with the lowest voltage
SELECT r.meter, min(r.volts) AS low, count(*) AS n, sum(r.kwh) AS kwh
FROM reads r JOIN meters m ON m.id = r.meter
WHERE m.feeder = $2 AND r.ts >= $3 AND r.ts < $4
GROUP BY 1 ORDER BY 2, 1 LIMIT 20;

-- scan: how much of the energy was measured, estimated and corrected
SELECT quality, count(*) AS n, sum(kwh) AS kwh, min(volts) AS low
FROM reads WHERE ts >= $3 AND ts < $4
GROUP BY 1 ORDER BY 1;

-- scan: some hours of a large view
SELECT bucket, sum(n) AS n, sum(kwh) AS kwh, max(peak) AS peak
FROM meter_hour WHERE bucket >= $3 AND bucket < $4
GROUP BY 1 ORDER BY 1;

-- point: what a customer's page shows
SELECT * FROM meter_latest WHERE meter = $1;
SELECT * FROM meter_day WHERE meter = $1 ORDER BY bucket;
SELECT * FROM meter_bill WHERE meter = $1 ORDER BY bucket;

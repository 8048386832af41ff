-- A utility's tables. docs/benchmark.md says how they are filled.

CREATE TABLE reads (
  ts       timestamptz NOT NULL,
  meter    int NOT NULL,
  kwh      double precision NOT NULL,
  register bigint NOT NULL,  -- watt-hours since the meter was made
  volts    double precision NOT NULL,
  quality  smallint NOT NULL  -- 0 measured, 1 estimated, 2 corrected
) WITH (shard_by = 'meter', time_column = 'ts');

CREATE TABLE meters (
  id     int PRIMARY KEY,
  feeder int NOT NULL,
  tariff int NOT NULL,
  serial text NOT NULL
);

CREATE TABLE prices (
  tariff int PRIMARY KEY,
  price  double precision NOT NULL
);

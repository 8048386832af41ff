// node-postgres's part of timing.py. Takes the repeats and the rows of a batch and in bulk.

import { Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import pg from "pg";
import { from as copyFrom } from "pg-copy-streams";

/** The driver has no batches, so its users send INSERTs of many rows. */
const ROWS_PER_INSERT = 1000;

const [repeats = 1, batchRows = 1, bulkRows = 1] = process.argv.slice(2).map(Number);
const db = new pg.Client({ connectionString: process.env.URL });
await db.connect();

/** @param {number} n */
const row = (n) => [n, "2027-01-05 12:00:00+00", `word ${n}`, n / 4];
const rows = Array.from({ length: bulkRows }, (_, n) => row(n));
const csv = rows.map((values) => `${values}\n`).join("");

/** @param {unknown[][]} some */
function insert(some) {
  const places = some.map((values, n) => `(${values.map((_, at) => `$${4 * n + at + 1}`)})`);
  return db.query(`INSERT INTO sink VALUES ${places}`, some.flat());
}

async function batch() {
  await db.query("BEGIN");
  for (let from = 0; from < batchRows; from += ROWS_PER_INSERT) {
    await insert(rows.slice(from, Math.min(from + ROWS_PER_INSERT, batchRows)));
  }
  await db.query("COMMIT");
}

/** @param {number} times @param {(n: number) => Promise<unknown>} step */
async function median(times, step) {
  const seconds = [];
  for (let n = 0; n < times; n++) {
    const began = performance.now();
    await step(n);
    seconds.push((performance.now() - began) / 1000);
  }
  return seconds.sort((a, b) => a - b)[times >> 1];
}

const copy = () => pipeline(Readable.from(csv), db.query(copyFrom("COPY sink FROM STDIN CSV")));
const seconds = {
  "read 1": await median(repeats, (n) => db.query("SELECT * FROM keyed WHERE id = $1", [n])),
  "read all": await median(1, () => db.query("SELECT * FROM source")),
  "write 1": await median(repeats, (n) => insert([row(n)])),
  batch: await median(1, batch),
  bulk: await median(1, copy),
};
console.log(JSON.stringify(seconds));
await db.end();

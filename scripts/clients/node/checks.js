// Checks node-postgres against the database at $URL, which has the tables of the fixture `shop`.

import assert from "node:assert/strict";
import { Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { after, test } from "node:test";
import pg from "pg";
import { from as copyFrom } from "pg-copy-streams";
import Cursor from "pg-cursor";

const pool = new pg.Pool({ connectionString: process.env.URL });
const db = await pool.connect();
after(() => {
  db.release();
  return pool.end();
});

test("parameters have the types that their places give them", async () => {
  const row = { id: 1, word: "Tromsø", ratio: 0.1, open: true, price: "1.50", at: new Date() };
  await db.query("BEGIN");
  await db.query(`CREATE TABLE t
    (id int PRIMARY KEY, word text, ratio float8, open bool, price numeric(5,2), at timestamptz)`);
  const insert = await db.query(
    "INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6)",
    Object.values(row),
  );
  await db.query("COMMIT");
  assert.equal(insert.rowCount, 1);
  const text = "SELECT * FROM t WHERE id = ANY($1) AND at <= $2 AND word LIKE $3 LIMIT $4";
  const found = await pool.query(text, [[1, 2], row.at, "T%", 5]);
  assert.deepEqual(found.rows, [row]);
});

test("a named statement is run many times, and survives an error", async () => {
  const query = { name: "takings", text: "SELECT n FROM takings WHERE shop = $1" };
  assert.deepEqual((await db.query({ ...query, values: [1] })).rows, [{ n: "2" }]);
  await assert.rejects(db.query({ ...query, values: ["one"] }), { code: "22P02" });
  assert.deepEqual((await db.query({ ...query, values: [2] })).rows, [{ n: "1" }]);
});

test("rows are streamed in and out", async () => {
  await db.query("CREATE TABLE numbers (n int)");
  const lines = Array.from({ length: 250 }, (_, n) => `${n}\n`);
  await pipeline(Readable.from(lines), db.query(copyFrom("COPY numbers FROM STDIN")));
  const cursor = db.query(new Cursor("SELECT n FROM numbers ORDER BY n"));
  const pages = [await cursor.read(100), await cursor.read(100), await cursor.read(100)];
  await cursor.close();
  assert.deepEqual(
    pages.flat().map((row) => `${row.n}\n`),
    lines,
  );
});

// The console, as a user meets it. The tests share one cluster, and the last one damages it.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { after, test } from "node:test";
import { browser, cluster, createTopic, lockedNode, otherSite, starve } from "./nodes.js";

/** @typedef {import("playwright-core").Page} Page */

const PATIENCE_MS = 60_000;
const KAFKA = process.env.TIDEMARK_KAFKA ?? "";
/** As markup this would run, and unquoted it would break a query. */
const ODD = `<img src=x onerror="alert(1)">'/#%`;
const ODD_NAME = `"${ODD.replaceAll('"', '""')}"`;

const chrome = await browser();
const { url, nodes, password, stop } = await cluster();
after(() => Promise.all([chrome.close(), stop()]));

/**
 * Opens a page and logs in. It fails the test if it throws, breaks its policy or asks another host.
 * @param {import("node:test").TestContext} context
 * @param {string} address
 */
async function open(context, address, login = password, user = "tidemark") {
  const page = await chrome.newPage({ ignoreHTTPSErrors: address.startsWith("https") });
  /** @type {string[]} */
  const faults = [];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("dialog", (dialog) => faults.push(dialog.message()));
  page.on("console", (line) => line.text().includes("Security Policy") && faults.push(line.text()));
  page.on("request", (it) => it.url().startsWith(new URL(address).origin) || faults.push(it.url()));
  context.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(address);
  await page.getByLabel("User").fill(user);
  await page.getByLabel("Password").fill(login);
  await page.keyboard.press("Enter");
  return page;
}

/**
 * @param {Page} page
 * @param {string} name
 */
const card = (page, name) => page.getByRole("region", { name, exact: true });

/**
 * @param {Page} page
 * @param {string} name
 */
const follow = (page, name) => page.getByRole("link", { name, exact: true }).first().click();

/**
 * @param {Page} page
 * @param {string} sql
 */
async function run(page, sql) {
  await page.getByRole("textbox", { name: "SQL" }).fill(sql);
  await page.keyboard.press("Control+Enter");
  await page.getByRole("status").getByText("Took").waitFor();
}

/**
 * Sends SQL past the page, and gives the answer.
 * @param {Page} page
 * @param {string} sql
 */
async function post(page, sql, address = url, login = password) {
  const headers = { authorization: `Basic ${btoa(`tidemark:${login}`)}` };
  return (await page.request.post(`${address}/sql`, { data: { sql }, headers })).json();
}

/**
 * Has the page told of a made-up cluster.
 * @param {Page} page
 * @param {number} length
 * @param {(id: number) => string} stateOf
 */
function describeNodes(page, length, stateOf) {
  const nodes = Array.from({ length }, (_, at) => at + 1).map((id) => {
    const [address, zone] = [`db${id}:7433`, `zone ${id % 3}`];
    return { id, address, zone, state: stateOf(id), memory_bytes: 700_000_000 };
  });
  return page.route("**/status", (route) =>
    route.fulfill({ json: { coordinator: 2, nodes, problems: [] } }),
  );
}

/**
 * Holds back the page's requests whose SQL has these words.
 * @param {Page} page
 * @param {string} words
 */
async function holdBack(page, words) {
  let [arrive, release] = [() => {}, () => {}];
  const arrived = new Promise((resolve) => (arrive = () => resolve(undefined)));
  const released = new Promise((resolve) => (release = () => resolve(undefined)));
  await page.route("**/sql", async (route) => {
    if (route.request().postDataJSON().sql.includes(words)) {
      arrive();
      await released;
    }
    await route.fallback().catch(() => {});
  });
  return { arrived, release };
}

test("the editor runs statements, and shows rows, NULLs and errors as text", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "CREATE TABLE events (at timestamptz, note text, n int)");
  const literal = ODD.replaceAll("'", "''");
  await run(
    page,
    `INSERT INTO events VALUES (now(), '${literal}', 3), (now() - interval '1 minute', NULL, 4)`,
  );
  await page.getByText("INSERT 0 2").waitFor();
  await run(page, `FLUSH; SELECT note AS ${ODD_NAME}, n FROM events ORDER BY n`);
  assert.deepEqual(await card(page, "2 rows").locator("td").allTextContents(), [
    ODD,
    "3",
    "NULL",
    "4",
  ]);
  await run(page, `SELECT ${ODD_NAME} FROM events`);
  assert.match(await page.locator("main").getByRole("alert").innerText(), /^42703: .*<img src=x/);
  await card(page, "Tables").getByRole("button", { name: "events" }).click();
  await page.getByRole("button", { name: "Run" }).click();
  await card(page, "2 rows").getByText("timestamp with time zone").waitFor();
  assert.equal(await page.locator("main img").count(), 0);
});

test("a view has its cost, its lineage and a chart that moves", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  const minutes = "SELECT date_trunc('minute', at) AS minute, sum(n) AS n FROM events GROUP BY 1";
  await run(page, `CREATE MATERIALIZED VIEW ${ODD_NAME} AS ${minutes}`);
  await run(page, `CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM ${ODD_NAME}`);
  await follow(page, "Views");
  await follow(page, ODD);
  await card(page, "Query").getByText("date_trunc").waitFor();
  assert.deepEqual(await card(page, "Lineage").locator(".box").allTextContents(), [
    "eventstable",
    ODD,
    "total",
  ]);
  await page.getByText(/\d (B|KiB) of state/).waitFor();
  const live = card(page, "Live, by minute");
  await live.getByText("4", { exact: true }).waitFor();
  const sql = "INSERT INTO events VALUES (now(), NULL, 7000)";
  assert.equal((await post(page, sql)).error, null);
  await live.getByText("8K").waitFor();
  await follow(page, "total");
  await card(page, "Some rows").getByText("7007").waitFor();
  await card(page, "Live").locator("circle").waitFor();
});

test("a role sees a view's rows only once it may read them", async (context) => {
  const admin = await open(context, `${url}/#/sql`);
  await run(admin, "CREATE USER ann PASSWORD 'for a test'");
  const page = await open(context, `${url}/#/views`, "for a test", "ann");
  await follow(page, "total");
  await card(page, "Live").getByText("may not read").waitFor();
  await run(admin, "GRANT SELECT ON total TO ann");
  await card(page, "Some rows").getByText("7007").waitFor();
});

test("the overview draws epochs and freshness", async (context) => {
  const page = await open(context, url);
  await page.getByText("3 of 3").waitFor();
  await page.getByRole("img", { name: "Freshness over time" }).locator("polyline").waitFor();
  await page.getByRole("img", { name: "Epochs' times" }).locator("rect").first().waitFor();
  await page.getByRole("img", { name: "Epochs' times" }).hover();
  await page.getByText(/epoch \d+: .* attempt/).waitFor();
});

test("a running query is listed until it is cancelled", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "CREATE TABLE n (i int); INSERT INTO n SELECT * FROM generate_series(1, 5000)");
  await run(page, "FLUSH");
  const endless = "SELECT count(*) FROM n a, n b, n c, n d WHERE a.i + b.i + c.i + d.i < 0";
  await page.getByRole("textbox", { name: "SQL" }).fill(endless);
  await page.getByRole("button", { name: "Run" }).click();
  await follow(page, "Queries");
  // The numbers are its stages, tasks and rows. A query that has begun has a stage.
  await card(page, "Statements")
    .getByRole("row", { name: /d\.i < 0 [1-9]\d* \d+ [\d,]+ / })
    .waitFor();
  assert.equal(await card(page, "Exchange, of queries and epochs").locator("tbody tr").count(), 3);
  await follow(page, "SQL");
  await page.getByRole("button", { name: "Cancel" }).click();
  await page.getByText("57014").waitFor();
  await follow(page, "Queries");
  await page.getByText("No statement that this role may see is running.").waitFor();
});

test("the Stop button ends a statement of another connection", async (context) => {
  const page = await open(context, `${url}/#/queries`);
  const answer = post(page, "SELECT count(*) FROM n a, n b, n c WHERE a.i + b.i + c.i < 0");
  await card(page, "Connections").getByText("c.i < 0").waitFor();
  const row = card(page, "Statements").getByRole("row", { name: /c\.i < 0/ });
  await row.getByRole("button", { name: "Stop" }).click();
  assert.equal((await answer).error.code, "57014");
});

test("a double click or a held key runs a statement once", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "CREATE TABLE once (n int)");
  await page.getByRole("textbox", { name: "SQL" }).fill("INSERT INTO once VALUES (1)");
  const button = page.getByRole("button", { name: "Run" });
  await button.click();
  await page.getByText("INSERT 0 1").waitFor();
  await button.dispatchEvent("click", { detail: 2 });
  await page.getByRole("status").getByText("Took").waitFor();
  const held = { key: "Enter", ctrlKey: true, repeat: true };
  await page.getByRole("textbox", { name: "SQL" }).dispatchEvent("keydown", held);
  await page.getByRole("status").getByText("Took").waitFor();
  assert.deepEqual((await post(page, "FLUSH; SELECT count(*) FROM once")).results[1].rows, [["1"]]);
});

test("a run sees the rows of the one before", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "ALTER SYSTEM SET epoch_interval = '30s'; FLUSH");
  await run(page, "INSERT INTO once VALUES (2)");
  await run(page, "SELECT * FROM once WHERE n = 2");
  const found = await card(page, "1 row").count();
  await run(page, "ALTER SYSTEM RESET epoch_interval");
  assert.equal(found, 1);
});

test("rows that an error took back are not reported as saved", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  const saved = "BEGIN; INSERT INTO once VALUES (3); COMMIT";
  await run(page, `${saved}; INSERT INTO once VALUES (4), (5); SELECT 1 / 0`);
  assert.deepEqual(await page.getByText(/^INSERT 0/).allTextContents(), [
    "INSERT 0 1",
    "INSERT 0 2: rolled back, and not saved",
  ]);
  assert.deepEqual((await post(page, "FLUSH; SELECT max(n) FROM once")).results[1].rows, [["3"]]);
});

test("definitions before an error are undone, and reported so", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "CREATE ROLE brief");
  await run(
    page,
    "DROP ROLE brief; DROP TABLE IF EXISTS absent; CREATE TABLE kept (n int); SELECT 1 / 0",
  );
  assert.equal(await page.getByText("rolled back, and not saved").count(), 3);
  assert.equal((await post(page, "DROP ROLE brief")).error, null);
  await run(page, "CREATE TABLE kept (n int); SELECT * FROM kept; SELECT 1 / 0");
  await page.getByText("CREATE TABLE: rolled back").waitFor();
  await run(page, "CREATE TABLE kept AS SELECT 1 AS n; SELECT 1 / 0");
  await page.getByText("SELECT 1: rolled back").waitFor();
  assert.equal((await post(page, "CREATE TABLE kept (n int)")).error, null);
  await run(page, "BEGIN; INSERT INTO kept VALUES (1); SAVEPOINT a; ROLLBACK TO a; SELECT 1 / 0");
  await page.getByText("INSERT 0 1: rolled back").waitFor();
});

test("rows that a savepoint took back are not reported as saved", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  const undone = "SAVEPOINT a; INSERT INTO kept VALUES (2), (3); SAVEPOINT b; ROLLBACK TO a";
  await run(page, `BEGIN; INSERT INTO kept VALUES (1); ${undone}; COMMIT`);
  assert.deepEqual(await page.getByText(/^INSERT 0/).allTextContents(), [
    "INSERT 0 1",
    "INSERT 0 2: rolled back, and not saved",
  ]);
});

test("a text commits in steps only where it cannot as one", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  const alone = "ALTER SYSTEM RESET epoch_interval";
  const sql = `INSERT INTO kept VALUES (4); ${alone}; INSERT INTO kept VALUES (5), (6); SELECT 1 / 0`;
  assert.equal((await post(page, sql)).error.code, "25001");
  await run(page, sql);
  assert.deepEqual(await page.getByText(/^(INSERT 0|ALTER SYSTEM)/).allTextContents(), [
    "INSERT 0 1",
    "ALTER SYSTEM",
    "INSERT 0 2: rolled back, and not saved",
  ]);
  assert.deepEqual((await post(page, "FLUSH; SELECT sum(n) FROM kept")).results[1].rows, [["5"]]);
  await run(page, `SET LOCAL TimeZone = 'Asia/Tokyo'; ${alone}; SHOW TimeZone`);
  assert.match(await page.locator("main").getByRole("alert").innerText(), /^25001: /);
  await run(page, "CREATE TABLE made AS SELECT 41 + 1 AS n; SELECT * FROM made");
  await card(page, "1 row").getByText("42").waitFor();
});

test("a text that is stopped after its commit is reported as saved", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "CREATE MATERIALIZED VIEW stopped AS SELECT * FROM once");
  const slow = "SELECT max(a.i + b.i + c.i) FROM n a, n b, n c";
  await page
    .getByRole("textbox", { name: "SQL" })
    .fill(`DROP MATERIALIZED VIEW stopped; CREATE MATERIALIZED VIEW filling AS ${slow}`);
  await page.getByRole("button", { name: "Run" }).click();
  while (!(await post(page, "SELECT * FROM stopped")).error) await page.waitForTimeout(50);
  const cancel = `SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'CREATE%filling%'`;
  await post(page, cancel);
  assert.match(await page.locator("main").getByRole("alert").innerText(), /^40003: /);
  assert.equal(await page.getByText("rolled back").count(), 0);
  assert.equal((await post(page, "DROP MATERIALIZED VIEW filling")).error, null);
});

test("a run after a lost answer sees that write's rows", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "ALTER SYSTEM SET epoch_interval = '30s'; FLUSH");
  await page.route("**/sql", async (route) => {
    if (!route.request().postDataJSON().sql.includes("INSERT")) return route.fallback();
    await route.fetch();
    await route.abort();
  });
  await run(page, "INSERT INTO kept VALUES (7)");
  await page.getByText("may yet take effect").waitFor();
  await run(page, "SELECT * FROM kept WHERE n = 7");
  const found = await card(page, "1 row").count();
  await run(page, "ALTER SYSTEM RESET epoch_interval");
  assert.equal(found, 1);
});

test("a key that is pressed twice, or held on the button, runs a statement once", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "CREATE TABLE pressed (n int)");
  const text = page.getByRole("textbox", { name: "SQL" });
  await text.fill("INSERT INTO pressed VALUES (1)");
  for (const atMs of [0, 150]) {
    await text.evaluate((element, value) => {
      const press = new KeyboardEvent("keydown", { key: "Enter", ctrlKey: true });
      element.dispatchEvent(Object.defineProperty(press, "timeStamp", { value }));
    }, atMs);
    await page.getByRole("status").getByText("Took").waitFor();
  }
  await text.fill("INSERT INTO pressed VALUES (10)");
  await page.getByRole("button", { name: "Run" }).focus();
  for (let repeat = 0; repeat < 3; repeat++) {
    await page.keyboard.down("Enter");
    await page.getByRole("status").getByText("Took").waitFor();
  }
  const { results } = await post(page, "FLUSH; SELECT sum(n) FROM pressed");
  assert.deepEqual(results[1].rows, [["11"]]);
});

test("a result that the answer's size cut says so", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "SELECT repeat(' ', 3000000) FROM generate_series(1, 3); SELECT 1");
  await card(page, "The first 0 rows").getByText("8 MiB").waitFor();
});

test("a cancel that comes too late says that the statement ended", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  const [creation, cancel] = [await holdBack(page, "VIEW late"), await holdBack(page, "pg_cancel")];
  await page
    .getByRole("textbox", { name: "SQL" })
    .fill("CREATE MATERIALIZED VIEW late AS SELECT * FROM once");
  await page.getByRole("button", { name: "Run" }).click();
  await page.getByRole("button", { name: "Cancel" }).click();
  await cancel.arrived;
  creation.release();
  await page.getByText("It ended before it could be cancelled.").waitFor();
  assert.equal((await post(page, "SELECT * FROM late")).error, null);
});

test("a dropped view's page shows nothing of it", async (context) => {
  const page = await open(context, `${url}/#/views/late`);
  await card(page, "Some rows").getByRole("cell").first().waitFor();
  await post(page, "DROP MATERIALIZED VIEW late");
  await page.getByText("There is no such view.").waitFor();
  assert.equal(await page.getByText("running").isVisible(), false);
  assert.equal(await card(page, "Some rows").isVisible(), false);
});

test("Stop spares a connection's next statement, and every statement is listed", async (context) => {
  const page = await open(context, `${url}/#/queries`);
  const endless = "SELECT count(*) FROM n a, n b, n c WHERE a.i + b.i + c.i < -1";
  const view = "CREATE MATERIALIZED VIEW slow AS SELECT max(a.i + b.i + c.i) FROM n a, n b, n c";
  const psql = spawn("psql", ["-X", "-c", endless, "-c", view, nodes[0]?.sql ?? ""]);
  context.after(() => psql.kill("SIGKILL"));
  const stop = await holdBack(page, "pg_cancel");
  const statements = card(page, "Statements");
  await statements.getByRole("row", { name: /< -1/ }).getByRole("button", { name: "Stop" }).click();
  await post(
    page,
    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = 'psql'",
  );
  const next = statements.getByRole("row", { name: /VIEW slow/ });
  await next.waitFor();
  stop.release();
  await page.getByText("It had already ended.").waitFor();

  const stranger = await open(context, `${url}/#/queries`, "for a test", "ann");
  await card(stranger, "Connections").getByText("psql").waitFor();
  await next.getByRole("button", { name: "Stop" }).click();
  await once(psql, "exit");
});

test("Disconnect ends the connection that was pointed at, after a question", async (context) => {
  const page = await open(context, `${url}/#/queries`);
  const connections = card(page, "Connections");
  /** @param {string} name */
  const connect = async (name) => {
    const env = { ...process.env, PGAPPNAME: name };
    const psql = spawn("psql", ["-X", nodes[0]?.sql ?? ""], { env });
    context.after(() => psql.kill("SIGKILL"));
    await connections.getByText(name).waitFor();
    return psql;
  };
  const leaver = await connect("client_a");
  await connect("client_b");
  await connect("client_c");
  await connections
    .getByRole("row", { name: /client_b/ })
    .getByText("Disconnect")
    .hover();
  leaver.stdin.end();
  const names = `SELECT application_name FROM pg_stat_activity WHERE application_name LIKE 'client%'`;
  const left = async () => (await post(page, names)).results[0].rows;
  while ((await left()).length > 2) await page.waitForTimeout(50);
  for (const _ of [1, 2]) await page.waitForRequest((it) => !!it.postData()?.includes("usename"));
  await page.mouse.down();
  await page.mouse.up();
  assert.match(await page.getByRole("dialog").innerText(), /of tidemark \(client_b\)/);
  await page.getByRole("button", { name: "End it" }).click();
  while ((await left()).length > 1) await page.waitForTimeout(50);
  assert.deepEqual(await left(), [["client_c"]]);
});

test("on a phone Stop is in sight, and a double click on it is one", async (context) => {
  const page = await open(context, `${url}/#/queries`);
  await page.setViewportSize({ width: 375, height: 1200 });
  let cancels = 0;
  page.on("request", (it) => (cancels += Number(!!it.postData()?.includes("pg_cancel"))));
  const answer = post(
    page,
    "BEGIN; SELECT count(*) FROM n a, n b, n c WHERE a.i + b.i + c.i < -2; COMMIT",
  );
  const box = await card(page, "Statements").getByText("Stop", { exact: true }).boundingBox();
  assert.ok(box && box.x + box.width <= 375);
  await page.mouse.dblclick(box.x + 5, box.y + 5);
  await page.getByText(/was told to stop.*is rolled back.*was: SELECT.*c\.i < -2$/).waitFor();
  assert.deepEqual([(await answer).error.code, cancels], ["57014", 1]);
});

test("a syntax error has its line and column, and a reload keeps the text", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  const sql = "SELECT '😀',\n  2,\n  3,, 4";
  await run(page, sql);
  await card(page, "Line 3, column 5").getByText("3,, 4").waitFor();
  await page.locator("header").getByText("tidemark", { exact: true }).waitFor();
  await page.reload();
  await page.getByLabel("Password").fill(password);
  await page.keyboard.press("Enter");
  await page.locator("header").getByText("tidemark", { exact: true }).waitFor();
  assert.equal(await page.getByRole("textbox", { name: "SQL" }).inputValue(), sql);
});

test("a view in error comes first, and then those that the role may read", async (context) => {
  const admin = await open(context, `${url}/#/sql`);
  await run(admin, "CREATE USER bo PASSWORD 'for a test' CONNECTION LIMIT 2");
  await run(admin, "CREATE MATERIALIZED VIEW zero AS SELECT 0 AS id");
  await run(admin, "CREATE MATERIALIZED VIEW zz AS SELECT id, at FROM zero, events");
  await run(admin, "GRANT SELECT ON zz TO bo");
  const page = await open(context, url, "for a test", "bo");
  const costliest = card(page, "Costliest views").locator("tbody a");
  await costliest.waitFor();
  assert.deepEqual(await costliest.allTextContents(), ["zz"]);
  await follow(page, "Views");
  assert.equal(await card(page, "Views").locator("tbody a").first().innerText(), "zz");
  await page.evaluate(() => {
    const check = () => document.body.textContent.includes("too many conn") && alert("crowded");
    new MutationObserver(check).observe(document.body, { subtree: true, childList: true });
  });
  await follow(page, "zz");
  await card(page, "Live").locator("circle").waitFor();
  assert.equal(await page.getByLabel("Column").inputValue(), "*");
  await admin.goto(`${url}/#/views/zz`);
  await card(admin, "Lineage").getByRole("link", { name: "zero" }).waitFor();

  await post(admin, "CREATE MATERIALIZED VIEW zzz AS SELECT 1 / n AS x FROM once");
  await post(admin, "INSERT INTO once VALUES (0)");
  await follow(admin, "Overview");
  await follow(admin, "1 in error");
  assert.equal(await card(admin, "Views").locator("tbody a").first().innerText(), "zzz");
});

test("a stopped text shows every change that it saved", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "CREATE TABLE cut (id int PRIMARY KEY); INSERT INTO cut VALUES (1), (2)");
  const slow = "CREATE MATERIALIZED VIEW long AS SELECT max(a.i + b.i + c.i) FROM n a, n b, n c";
  await page.getByRole("textbox", { name: "SQL" }).fill(`${slow}; DELETE FROM cut WHERE id = 2`);
  await page.getByRole("button", { name: "Run" }).click();
  while ((await post(page, "TABLE cut")).results[0]?.rows.length !== 1)
    await page.waitForTimeout(50);
  await page.getByRole("button", { name: "Cancel" }).click();
  assert.match(await page.locator("main").getByRole("alert").innerText(), /^40003: /);
  const cards = await page.locator("main p.card").allTextContents();
  assert.equal((await post(page, "DROP MATERIALIZED VIEW long")).error, null);
  assert.deepEqual(cards, ["CREATE MATERIALIZED VIEW", "DELETE"]);
});

test("Stop stays with its statement when that ends under the pointer", async (context) => {
  const page = await open(context, `${url}/#/queries`);
  const statements = card(page, "Statements");
  const answers = [];
  for (const bound of [-3, -4]) {
    answers.push(post(page, `SELECT count(*) FROM n a, n b, n c WHERE a.i + b.i + c.i < ${bound}`));
    await statements.getByText(`< ${bound}`).waitFor();
  }
  await statements.getByRole("row", { name: /< -3/ }).getByText("Stop").hover();
  const cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE";
  await post(page, `${cancel} '%< -3'`);
  await answers[0];
  for (const _ of [1, 2]) await page.waitForRequest((it) => !!it.postData()?.includes("usename"));
  await page.mouse.down();
  await page.mouse.up();
  const told = await page.locator("main").getByRole("alert").innerText();
  const { results } = await post(page, `${cancel} '%< -4'`);
  await answers[1];
  assert.deepEqual([told, results[0].rows], ["It had already ended.", [["t"]]]);
});

test("rows that a write returned say if it was rolled back", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "INSERT INTO cut VALUES (3) RETURNING id; SELECT 1 / 0");
  assert.equal(await card(page, "1 row: rolled back, and not saved").count(), 1);
});

test("a statement that is cancelled before it is sent stays unsent", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "INSERT INTO cut VALUES (4)");
  const flush = await holdBack(page, "FLUSH");
  await holdBack(page, "pg_cancel");
  await page.getByRole("textbox", { name: "SQL" }).fill("INSERT INTO cut VALUES (5)");
  await page.getByRole("button", { name: "Run" }).click();
  await flush.arrived;
  await page.getByRole("button", { name: "Cancel" }).click();
  flush.release();
  await page.getByRole("status").getByText("Took").waitFor();
  assert.deepEqual((await post(page, "FLUSH; SELECT max(id) FROM cut")).results[1].rows, [["4"]]);
  assert.match(await page.locator("main").getByRole("alert").innerText(), /^57014: /);
});

test("a setting is said to end with its run", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "SET search_path = sales");
  assert.equal(await page.getByText("lasts only for this run").count(), 1);
});

test("a view over a plain one has its lineage, and a chart of finite numbers", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(
    page,
    `CREATE TABLE rates (until date, steps int[], price int);
    INSERT INTO rates VALUES ('2026-01-01', '{1}', 2), ('infinity', '{3}', 4);
    CREATE VIEW plain AS TABLE rates; CREATE MATERIALIZED VIEW priced AS TABLE plain`,
  );
  await page.goto(`${url}/#/views/priced`);
  const lineage = card(page, "Lineage");
  await lineage.getByText("priced").waitFor();
  assert.deepEqual(await lineage.locator(".box").allTextContents(), [
    "plainview",
    "ratestable",
    "priced",
  ]);
  assert.equal(await lineage.getByRole("link").count(), 0);
  await card(page, "Live, by until").locator("circle").waitFor();
  assert.equal(await page.getByLabel("Column").inputValue(), "price");
});

test("only a text with a password is hidden among the statements", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  const own = "SELECT query FROM pg_stat_activity WHERE pid = pg_backend_pid()";
  const [grant, alter] = ["GRANT SELECT ON cut TO bo", "ALTER ROLE bo PASSWORD 'for a test'"];
  // Of a script, only the running statement is shown.
  await run(page, `${alter}; ${own}`);
  assert.equal(await card(page, "1 row").locator("td").innerText(), own);
  /** @param {string} sql */
  const shown = (sql) =>
    `${execFileSync("psql", ["-XAtq", nodes[0]?.sql ?? "", "-c", sql])}`.trim();
  assert.equal(shown(`${grant}; ${own}`), `${grant}; ${own}`);
  assert.equal(shown(`${alter}; ${own}`), "ALTER ROLE");
});

test("a draft outlives a new password and a reload, unless it sets a password", async (context) => {
  const admin = await open(context, `${url}/#/sql`);
  await run(admin, "CREATE USER cy PASSWORD 'old'");
  const page = await open(context, `${url}/#/sql`, "old", "cy");
  const [text, role] = [
    page.getByRole("textbox", { name: "SQL" }),
    page.getByText("cy", { exact: true }),
  ];
  const afterLogin = async () => {
    await page.getByLabel("User").fill("cy");
    await page.getByLabel("Password").fill("new");
    await page.keyboard.press("Enter");
    await role.waitFor();
    return text.inputValue();
  };
  await role.waitFor();
  const draft = "SELECT password_changed_at FROM staff";
  await text.fill(draft);
  await post(page, "ALTER ROLE cy PASSWORD 'new'");
  assert.equal(await afterLogin(), draft);
  await page.reload();
  assert.equal(await afterLogin(), draft);
  await text.fill("ALTER ROLE cy PASSWORD $$third$$");
  await page.reload();
  assert.doesNotMatch(await afterLogin(), /third/);
});

test("a mistake in a selection is marked where it is in the whole text", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await page.getByRole("textbox", { name: "SQL" }).fill("SELECT 1;\n\nSELECT 3,) 4");
  await page.keyboard.press("Shift+Home");
  await page.keyboard.press("Control+Enter");
  await page.getByRole("status").getByText("Took").waitFor();
  assert.deepEqual(await card(page, "Line 3, column 10").locator("mark").allTextContents(), [")"]);
});

test("the Kafka page tells other roles that it is for administrators", async (context) => {
  const page = await open(context, `${url}/#/kafka`, "for a test", "bo");
  for (const name of ["Sources", "Sinks"])
    await card(page, name).getByText("Only an administrator").waitFor();
});

test("the Kafka page follows a real sink and source", { skip: !KAFKA }, async (context) => {
  await createTopic(KAFKA, "console");
  const page = await open(context, `${url}/#/kafka`);
  const topic = `KAFKA (brokers = '${KAFKA}', topic = 'console', format = 'json')`;
  for (const sql of [
    "CREATE TABLE sent (id int PRIMARY KEY); CREATE TABLE come (id int); INSERT INTO sent VALUES (1)",
    "CREATE MATERIALIZED VIEW sending AS TABLE sent",
    `CREATE SINK outward FROM sending INTO ${topic}`,
    `CREATE SOURCE inward INTO come FROM ${topic}`,
  ])
    assert.equal((await post(page, sql)).error, null);
  /** @type {(list: string, text: RegExp) => Promise<void>} */
  const shows = (list, name) => card(page, list).getByRole("row", { name }).waitFor();
  await shows("Sinks", /^outward sending running/);
  await shows("Sources", /^inward come running 0/);
  await post(page, "DROP SINK outward");
  await card(page, "Sinks").getByText("There are none yet").waitFor();
  await post(page, "DROP SOURCE inward");
  await card(page, "Sources").getByText("There are none yet").waitFor();
  await post(page, "DROP TABLE sent, come, inward_rejects CASCADE");
});

test("the console works over TLS, and is not served without it", async (context) => {
  const node = await lockedNode("over tls", "--tls", "on");
  context.after(node.stop);
  assert.equal((await fetch(node.url)).ok, false);
  const page = await open(context, `${node.url.replace("http", "https")}/#/sql`, "over tls");
  await run(page, "SELECT 6 * 7 AS answer");
  await page.getByRole("cell", { name: "42" }).waitFor();
});

test("a selection of blanks runs nothing, and a key is not kept as a draft", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  const text = page.getByRole("textbox", { name: "SQL" });
  await text.fill("CREATE TABLE unchosen (id int); ");
  await page.keyboard.press("Shift+ArrowLeft");
  await page.keyboard.press("Control+Enter");
  await page.getByRole("status").getByText("Took").waitFor();
  assert.equal((await post(page, "TABLE unchosen")).error?.code, "42P01");
  await text.fill("ALTER SOURCE s SET (tls_key = 'private')");
  await page.reload();
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(sessionStorage)), /private/);
});

test("on a phone every tab is in sight, and a statement has room", async (context) => {
  const page = await open(context, `${url}/#/queries`);
  await page.setViewportSize({ width: 320, height: 1200 });
  const answer = post(page, "SELECT count(*) FROM n a, n b, n c WHERE a.i + b.i + c.i < -5");
  const code = await card(page, "Statements").getByText("< -5").boundingBox();
  const tab = await page.getByRole("link", { name: "SQL" }).boundingBox();
  await card(page, "Statements").getByText("Stop", { exact: true }).click();
  await answer;
  assert.ok(tab && tab.x + tab.width <= 320 && code && code.width > 200);
});

test("an address that names no node says so", async (context) => {
  const page = await open(context, `${url}/#/nodes/abc`);
  await card(page, "Node abc").getByText("There is no such node.").waitFor();
});

test("logging out needs no answer from the node", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "SELECT 'private'");
  await page.route("**", () => {});
  await page.getByRole("button", { name: "Log out" }).click();
  await page.getByLabel("Password").waitFor();
  assert.equal(await page.getByText("private").count(), 0);
});

test("nodes that are catching up count as up", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  await run(page, "SELECT 1");
  await describeNodes(page, 3, (id) => (id === 1 ? "down" : "catching_up"));
  await follow(page, "Nodes");
  await page.getByText("2 of 3", { exact: true }).waitFor();
});

test("the next role sees nothing of the last one's work", async (context) => {
  const page = await open(context, `${url}/#/sql`, "for a test", "ann");
  await run(page, "SELECT 'private'");
  await page.locator("header").getByText("ann", { exact: true }).waitFor();
  await post(page, "ALTER ROLE ann PASSWORD 'another'");
  await page.getByLabel("Password").fill(password);
  await page.keyboard.press("Enter");
  assert.doesNotMatch(await page.getByRole("textbox", { name: "SQL" }).inputValue(), /private/);
  assert.equal(await page.getByText("private").count(), 0);
  await page.getByRole("button", { name: "Log out" }).click();
  await page.getByLabel("Password").waitFor();
});

test("the page of time names a slowed node, and what it waits for", async (context) => {
  const own = await cluster();
  context.after(own.stop);
  const page = await open(context, `${own.url}/#/time`, own.password);
  /** @param {string} sql */
  const send = (sql) => post(page, sql, own.url, own.password);
  await send("CREATE TABLE reads (meter int, kwh float8)");
  await send(
    `CREATE MATERIALIZED VIEW ${ODD_NAME} AS SELECT meter, sum(kwh) FROM reads GROUP BY 1`,
  );
  let isWriting = true;
  const writing = (async () => {
    const sql = "INSERT INTO reads SELECT n, 1 FROM generate_series(1, 5000) n; FLUSH";
    while (isWriting) await send(sql);
  })();
  const slow = own.nodes[2] ?? assert.fail();
  let relieve = () => {};
  try {
    const owners = card(page, "Phases of an epoch").getByRole("row", { name: /^compute / });
    await owners.getByRole("cell", { name: "3", exact: true }).waitFor();
    await card(page, "Costliest operators").getByRole("link", { name: ODD }).first().waitFor();
    await card(page, "Nodes")
      .locator('.bar [title^="views: "]')
      .first()
      .waitFor({ state: "attached" });
    relieve = starve(slow.pid);
    const named = page.locator(".figures .card", { hasText: `Slowest nodenode ${slow.id}` });
    await named.getByText("Wait for a core").waitFor();
    relieve();
    await card(page, "Costliest operators").getByRole("link", { name: ODD }).first().click();
    await page.getByText(/merge: [\d.]+ ms of CPU/).waitFor();
  } finally {
    relieve();
    isWriting = false;
    await writing;
  }
});

test("one node that is down stands out among 600", async (context) => {
  const page = await open(context, `${url}/#/sql`);
  // The node still answers each query, over made-up tables of the fleet's size.
  const tables = {
    "system.regions": `(SELECT i AS region_id, i % 600 + 1 AS leader_id,
      CASE WHEN i % 600 BETWEEN 414 AND 416 THEN 2 ELSE 3 END AS caught_up_replicas,
      concat_ws(',', i % 600 + 1, (i + 1) % 600 + 1, (i + 2) % 600 + 1) AS replicas
      FROM generate_series(0, 11999) s (i)) r`,
  };
  await page.route("**/sql", (route) => {
    const asked = route.request().postDataJSON();
    const sql = Object.entries(tables).reduce(
      (sql, [name, rows]) => sql.replace(name, rows),
      asked.sql,
    );
    return route.continue({ postData: { ...asked, sql } });
  });
  await describeNodes(page, 600, (id) => (id === 417 ? "down" : "up"));
  await follow(page, "Nodes");
  await page.getByText("599 of 600").waitFor();
  assert.equal(await page.locator(".node").count(), 600);
  assert.match(await card(page, "Nodes").locator("tbody tr").first().innerText(), /^417\s/);
  assert.match(await card(page, "Regions").locator("tbody tr").first().innerText(), /2 of 3/);
  await page.locator(".node.bad").click();
  await card(page, "Regions on node 417").getByText("15 of 60").waitFor();
});

test("a password is asked for, and stored nowhere", async (context) => {
  const node = await lockedNode("lösen:ord");
  context.after(node.stop);
  const page = await open(context, node.url, "wrong");
  await page.getByText("did not accept").waitFor();
  let tries = 0;
  page.on("request", (it) => (tries += Number("authorization" in it.headers())));
  for (const expected of [1, 2, 3, 4]) {
    await page.keyboard.press("Enter");
    await page.getByText("did not accept").waitFor();
    assert.equal(tries, expected);
  }
  await page.getByLabel("Password").fill("lösen:ord");
  await page.keyboard.press("Enter");
  await page.getByText("1 of 1").waitFor();
  assert.deepEqual(await page.context().storageState(), { cookies: [], origins: [] });
  await page.reload();
  await page.getByLabel("Password").waitFor();
});

test("a page on another site can neither send SQL nor frame the console", async (context) => {
  const [site, page] = await Promise.all([otherSite(), chrome.newPage()]);
  context.after(() => page.close().then(site.close));
  await page.goto(`http://${site.address}`);
  const outcomes = await page.evaluate(async (url) => {
    const request = {
      method: "POST",
      body: JSON.stringify({ sql: "CREATE TABLE planted (a int)" }),
    };
    const frame = Object.assign(document.createElement("iframe"), { src: url });
    await new Promise((loaded) =>
      document.body.appendChild(frame).addEventListener("load", loaded),
    );
    const tries = await Promise.allSettled([
      fetch(`${url}/sql`, { ...request, headers: { "content-type": "application/json" } }),
      fetch(`${url}/sql`, { ...request, mode: "no-cors" }),
    ]);
    return tries.map((it) => it.status);
  }, url);
  assert.deepEqual(outcomes, ["rejected", "fulfilled"]);
  assert.ok(page.frames().every((frame) => !frame.url().startsWith(url)));
  assert.equal((await post(page, "SELECT * FROM planted")).error.code, "42P01");
});

test("a dead node shows as down, and a console without its node says so", async (context) => {
  const page = await open(context, `${url}/#/nodes`);
  const [own, second, other] = nodes;
  assert.ok(own && second && other);
  await page.getByText("are up").waitFor();
  process.kill(other.pid, "SIGKILL");
  const dead = card(page, "Nodes").getByRole("row", { name: /down/ });
  assert.doesNotMatch(await dead.innerText(), /\d (B|.iB)/);
  const overview = await open(context, url);
  await overview.getByText("2 of 3", { exact: true }).waitFor();
  process.kill(second.pid, "SIGKILL");
  for (const shown of [page, overview]) {
    await shown.getByText("1 of 3", { exact: true }).waitFor();
    await shown
      .getByText(new RegExp(`node ${second.id} is down; node ${other.id} is down`))
      .waitFor();
  }
  await overview.locator(".bad").getByText("Freshness").waitFor();
  await card(page, "Regions").getByText("Unknown").waitFor();
  await follow(overview, "Views");
  assert.equal(await overview.locator(".epoch.bad").count(), 1);
  await (await open(context, url)).getByText("1 of 3", { exact: true }).waitFor();
  await (await open(context, url, "for a test", "bo"))
    .getByText(/cannot check that login|has stopped/)
    .waitFor();
  process.kill(own.pid, "SIGKILL");
  await page.getByText("The node does not answer.").waitFor();
  await page.waitForFunction(() =>
    [...document.querySelectorAll(".figures .card")].every(
      (it) => getComputedStyle(it).opacity !== "1",
    ),
  );
});

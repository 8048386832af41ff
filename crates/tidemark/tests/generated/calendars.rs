//! Generated times, zones and steps, in queries and in views that are kept through changes.

use fastrand::Rng;
use itertools::Itertools;

use super::{generator, scripts};

const ZONES: [&str; 7] = [
    "UTC",
    "Europe/Berlin",
    "America/New_York",
    "Asia/Kathmandu",
    "Australia/Lord_Howe",
    "America/Sao_Paulo",
    "europe/london",
];
/// Near the ends of months, and changes of the clocks.
const DAYS: [&str; 8] = [
    "2024-01-30",
    "2024-02-28",
    "2024-03-09",
    "2024-03-30",
    "2024-04-06",
    "2024-10-26",
    "2018-11-03",
    "1999-12-31",
];
const STEPS: [&str; 8] =
    ["1 day", "1 month", "-1 day", "7 hours", "1 day 90 min", "-1 month", "1 year", "1 mon -1 day"];
const SPANS: [&str; 5] = ["0", "3 days", "-50 hours", "70 days", "-2 months"];
const ROUNDS: usize = 4;

fn pick<'a>(random: &mut Rng, all: &[&'a str]) -> &'a str {
    all[random.usize(..all.len())]
}

fn row(random: &mut Rng, id: usize) -> String {
    let (day, micros) =
        (pick(random, &DAYS), random.choice([0, 500_000, 999_500, 123_456]).unwrap());
    let clock = format!("{}:{}:59.{micros:06}", random.u8(..24), random.u8(..2) * 30 + 29);
    let ts = format!("timestamptz '{day} {clock}Z'");
    let until = pick(random, &["infinity", "-infinity", day, "2024-03-31"]);
    let values = [
        ts.clone(),
        format!("{ts} + interval '{}'", pick(random, &SPANS)),
        format!("'{}'", pick(random, &STEPS)),
        format!("'{}'", pick(random, &ZONES)),
        format!("'{}'", pick(random, &[&clock, "00:00", "24:00", "7:00"])),
        format!("'{until}'"),
    ];
    let values = values.map(|value| if random.u8(..9) == 0 { "NULL".into() } else { value });
    format!("({id}, {})", values.join(", "))
}

fn queries(random: &mut Rng, table: &str) -> Vec<String> {
    let (digits, step) = (random.u8(..7), pick(random, &STEPS));
    let unit = pick(random, &["hour", "day", "week", "month"]);
    let join = pick(random, &["CROSS JOIN", "LEFT JOIN", "JOIN"]);
    let on = if join == "CROSS JOIN" { "" } else { pick(random, &["ON true", "ON g < until"]) };
    let all = [
        format!("id, g, n FROM @ {join} generate_series(ts, next, step) WITH ORDINALITY s (g, n) {on}"),
        format!("id, generate_series(ts::timestamp, next::timestamp, '{step}') AS g FROM @"),
        "g::date, count(*), min(at) FROM @, generate_series(ts, next, '1 day') g GROUP BY 1".into(),
        "id, (SELECT count(*) FROM generate_series(ts, next, step)) AS n FROM @".into(),
        format!("id, ts AT TIME ZONE tz AS a, ts::timestamp AT TIME ZONE tz AS b, date_trunc('{unit}', ts, tz) FROM @"),
        format!("id, ts::timestamptz({digits}), at::time({digits}), ts::time AS a, at + step AS b, at - ts::time AS c, ts::date + at AS d FROM @"),
        "at, count(*), max(ts::time) FROM @ WHERE (ts AT TIME ZONE tz)::time >= '06:00' GROUP BY 1".into(),
        format!("id, until + step AS a, until::date + 1 AS b, until AT TIME ZONE tz AS c, isfinite(until), date_trunc('{unit}', until) FROM @"),
        format!("date_trunc('{unit}', until), count(*), min(until), max(until::date) FROM @ GROUP BY 1"),
        "a.id, count(*) FROM @ a JOIN @ b ON a.ts >= b.ts AND a.ts < coalesce(b.until, 'infinity') GROUP BY 1".into(),
        format!("id, lag(ts, {digits}, next) OVER w, lead(tz, 1, tz || id) OVER w FROM @ WINDOW w AS (ORDER BY id)"),
    ];
    all.map(|query| format!("SELECT {}", query.replace('@', table))).into()
}

fn script(seed: u64) -> Vec<String> {
    let (random, table) = (&mut Rng::with_seed(seed), format!("t{seed}"));
    let key = if seed.is_multiple_of(2) { "PRIMARY KEY" } else { "" };
    let mut script = vec![
        format!("SET TIME ZONE '{}'", ZONES[(seed as usize + 1) % ZONES.len()]),
        format!(
            "CREATE TABLE {table} (id int {key}, ts timestamptz, next timestamptz, step interval, \
             tz text, at time, until timestamptz)"
        ),
    ];
    let views = queries(random, &table);
    for round in 0..ROUNDS {
        let rows = (0..12).map(|at| row(random, round * 12 + at)).join(", ");
        script.push(format!("INSERT INTO {table} VALUES {rows}"));
        for (number, query) in views.iter().enumerate().filter(|_| round == 0) {
            script.push(format!("CREATE MATERIALIZED VIEW v{number} AS {query}"));
        }
        let (step, rest) = (pick(random, &STEPS), random.u8(..5));
        script.push(match random.bool() {
            true => format!("DELETE FROM {table} WHERE id % 5 = {rest}"),
            false => {
                format!("UPDATE {table} SET step = '{step}', until = next WHERE id % 5 = {rest}")
            }
        });
        script.extend(queries(random, &table));
    }
    script.extend((0..views.len()).map(|number| format!("DROP MATERIALIZED VIEW v{number}")));
    script
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_calendars_match_postgres() {
    let statements = generator::seeds().unwrap_or(0..3).flat_map(script);
    scripts::check("calendars", &(statements.into_iter().join(";\n") + ";\n")).await;
}

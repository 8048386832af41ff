//! What is shown while a run lasts: plain lines, or for the demo on a terminal a panel that is
//! redrawn in place.

use std::io::{IsTerminal, Write};
use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::client::{Client, Select, Table};
use crate::clock::{self, Micros, SECOND};
use crate::load::{Entry, Load};
use crate::measure::{Spread, freshness};
use crate::value::Value;

const PANEL_VIEWS: [(&str, &str); 3] = [
    ("grid_load_by_minute", "ORDER BY bucket DESC LIMIT 2"),
    ("busiest_substations", "ORDER BY readings DESC, substation_id LIMIT 2"),
    ("work_by_state", "ORDER BY state"),
];
/// The display leaves out writes older than this, so that its cost does not grow with the run.
const LOOK_BACK: Micros = 60 * SECOND;
const BAR_WIDTH: i64 = 30;

pub enum Progress {
    /// On standard error, which leaves standard output to the report.
    Bench,
    PipedDemo,
    /// With the number of lines to overwrite.
    Panel(usize),
}

impl Progress {
    pub fn for_demo() -> Self {
        let is_dumb = std::env::var("TERM").is_ok_and(|terminal| terminal == "dumb");
        if std::io::stdout().is_terminal() && !is_dumb { Self::Panel(0) } else { Self::PipedDemo }
    }

    pub fn interval(&self) -> Micros {
        match self {
            Self::Bench => 5 * SECOND,
            Self::PipedDemo => 3 * SECOND,
            Self::Panel(_) => SECOND,
        }
    }

    /// A reader that has gone away, such as `head`, does not stop the run.
    pub fn say(&self, line: &str) {
        _ = match self {
            Self::Bench => writeln!(std::io::stderr(), "{line}"),
            Self::PipedDemo | Self::Panel(_) => writeln!(std::io::stdout(), "{line}"),
        };
    }

    /// Shows the load as it stood at `now`. Its freshness is known only if the epochs' pins have
    /// been fetched since.
    pub async fn show(&mut self, load: &Load, client: &mut Client, now: Micros, has_pins: bool) {
        let since = (now - self.interval().max(2 * SECOND)).max(load.start);
        let status = status(load, since, now, has_pins);
        let (elapsed, total) = ((now - load.start) / SECOND, (load.end - load.start) / SECOND);
        let line = format!("{elapsed:>4} s  {status}");
        match self {
            Self::Bench => self.say(&line),
            Self::PipedDemo => {
                self.say(&line);
                // Views take a dozen lines, so a log gets them only now and then.
                if (now - load.start - self.interval()) % (15 * SECOND) < self.interval() {
                    self.say(&(views(client).await.join("\n") + "\n"));
                }
            }
            Self::Panel(height) => {
                let done = (BAR_WIDTH * elapsed / total).min(BAR_WIDTH) as usize;
                let bar = "█".repeat(done) + &"░".repeat(BAR_WIDTH as usize - done);
                let mut lines = vec![
                    format!("  {bar}  {elapsed} of {total} s"),
                    format!("  \x1b[1m{status}\x1b[0m"),
                ];
                lines.extend(views(client).await);
                let up = "\x1b[A".repeat(std::mem::replace(height, lines.len()));
                // Wrapping is off meanwhile, so that each line takes one row of a narrow terminal.
                self.say(&format!("{up}\r\x1b[J\x1b[?7l{}\x1b[?7h", lines.join("\n")));
            }
        }
    }
}

fn status(load: &Load, since: Micros, now: Micros, has_pins: bool) -> String {
    let recent = || load.ledger.due_in(now - LOOK_BACK..now);
    let is_new = |entry: &&Entry| entry.saved.get().is_some_and(|s| (since..now).contains(&s.at));
    let new_rows: u64 = recent().filter(is_new).map(Entry::rows).sum();
    let rate = new_rows as f64 / clock::seconds((now - since).max(1));
    let rows = load.rows_saved.load(Ordering::Relaxed);
    let watched: Vec<_> = load.dashboards.iter().map(|board| board.watched(since..now)).collect();
    let oldest = load.epochs.lock().oldest(recent());
    let ages = freshness::ages(oldest, &watched, now)
        .into_values()
        .flatten()
        .filter(|age| age.at >= since);
    let p99 = ages.map(|age| age.age).collect::<Spread>().percentile(99);
    let p99 = p99.filter(|_| has_pins).map_or("unknown".into(), |p99| format!("{p99:.2} s"));
    let (rate, rows, epoch) = (grouped(rate as u64), grouped(rows), load.bench.newest_epoch());
    format!("{rate} rows/s   {rows} rows   epoch {epoch}   freshness p99 {p99}")
}

async fn views(client: &mut Client) -> Vec<String> {
    let mut lines = Vec::new();
    for (view, clauses) in PANEL_VIEWS {
        lines.extend([String::new(), format!("  {view}")]);
        match client
            .insist(&Select(&format!("SELECT * FROM {view} {clauses}"), &[]), Duration::ZERO)
            .await
        {
            Ok(table) => lines.extend(aligned(&table)),
            Err(failure) => lines.push(format!("    {}", failure.to_string().replace('\n', " "))),
        }
    }
    lines
}

fn aligned(table: &Table) -> Vec<String> {
    let cell = |value: &Value| match value {
        Value::Number(number) if number.fract() != 0.0 => format!("{number:.2}"),
        value => value.to_string(),
    };
    let mut rows = vec![table.columns.clone()];
    rows.extend(table.rows.iter().map(|row| row.iter().map(cell).collect()));
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let line = |row: &Vec<String>| {
        let cells =
            row.iter().enumerate().map(|(column, text)| format!("  {text:>0$}", width(column)));
        format!("  {}", cells.collect::<String>())
    };
    rows.iter().map(line).collect()
}

/// With commas between the thousands.
pub fn grouped(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}

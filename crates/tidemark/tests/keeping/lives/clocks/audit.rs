//! Reads every epoch of a life, and demands that each view equals its query over what its sources showed.
//!
//! It knows no view's clock. Each time in the table has a row of site 0 that nothing corrects, so a
//! time that a view stops showing has expired there. Its readers must keep the rows that it showed last.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;

use itertools::Itertools;
use tokio_postgres::Client;

use super::queries::{Definition, SMALL_SITES, TABLE, retention_ms};
use crate::lives::ask;
use crate::lives::model::Name;

/// For each time, its sites and values. The times are in UTC, so they sort as text.
type Shown = BTreeMap<String, Vec<(String, String)>>;

/// For each view that it reads, what is known of the least time that a view takes of it.
type Start = BTreeMap<Name, [String; 2]>;

/// A view, from its creation until it is dropped or told to forget its history.
#[derive(Default)]
struct Audited {
    /// All that it may have had, by their numbers. They have the same inputs.
    definitions: BTreeMap<u32, Definition>,
    /// For each of the views that it reads, what that one showed last of each time.
    given: BTreeMap<Name, Shown>,
    /// The time of the last epoch before its statement.
    defined_after: String,
    /// It takes no row that had expired as it began. These agree with all that it has shown.
    starts: Vec<Start>,
    /// The oldest time that it showed when it was last read.
    oldest: Option<String>,
    /// It has let this time expire.
    expired: Option<String>,
    /// It gave an error in the last epoch.
    was_stopped: bool,
}

#[derive(Default)]
pub struct Audit {
    /// By their births, so each follows its sources.
    views: BTreeMap<u32, Audited>,
    /// Whether the table has been read in this cluster. A restore's own epochs cannot be.
    is_open: bool,
    /// The last that has been read.
    epoch: u64,
    /// What it has met.
    pub sights: Vec<&'static str>,
}

impl Audit {
    /// Takes note of a definition that is about to be tried.
    pub async fn expect(&mut self, client: &Client, definition: &Definition) {
        let now = ask(client, "SELECT now() FROM (SELECT count(*) FROM k) one").await;
        let defined_after = now.unwrap().remove(0);
        let new = Audited { defined_after, ..Audited::default() };
        let view = self.views.entry(definition.birth).or_insert(new);
        view.definitions.insert(definition.number, definition.clone());
    }

    /// Goes on in a new cluster, after this epoch.
    pub fn start_after(&mut self, epoch: u64) {
        (self.epoch, self.is_open) = (epoch, false);
    }

    pub async fn read_up_to(&mut self, client: &Client, last: u64) {
        ask(client, "SET read_held = on").await.unwrap();
        while self.epoch < last {
            self.epoch += 1;
            ask(client, &format!("SET read_epoch = {}", self.epoch)).await.unwrap();
            match ask(client, &format!("SELECT 1 FROM {TABLE} LIMIT 1")).await {
                Err(_) if !self.is_open => continue,
                // Only a `TRUNCATE` empties the table, and it takes all history along.
                found if found.as_ref().unwrap().is_empty() => {
                    self.views
                        .values_mut()
                        .for_each(|it| (it.given, it.oldest) = Default::default());
                }
                _ => {}
            }
            self.is_open = true;
            self.read_views(client).await;
        }
        ask(client, "RESET read_epoch; RESET read_held").await.unwrap();
    }

    /// Stops asking for any but the views with these births.
    pub fn keep_only(&mut self, births: BTreeSet<u32>) {
        self.views.retain(|birth, _| births.contains(birth));
    }

    async fn read_views(&mut self, client: &Client) {
        let (mut shown, mut inputs) = (BTreeMap::<Name, Shown>::new(), Vec::new());
        let (mut stopped, mut moved) = (BTreeSet::new(), BTreeSet::new());
        for (birth, view) in &mut self.views {
            let Definition { name, inputs: own_inputs, .. } = view.newest().clone();
            let at = format!("{name} in epoch {}", self.epoch);
            let sql = format!("SELECT ts, site, kw, n{birth} FROM {name} WHERE {SMALL_SITES}");
            let found = ask(client, &sql).await;
            if found.as_ref().is_err_and(|error| matches!(&error[..5], "42P01" | "42703")) {
                continue;
            }
            if view.starts.is_empty() {
                view.starts.push(view.widest_start(client).await);
            }
            for input in own_inputs.into_iter().filter(|it| *it != TABLE) {
                assert!(shown.contains_key(input) || found.is_err(), "{at} runs without {input}");
                let rows = shown.get(input).cloned().unwrap_or_default();
                view.given.entry(input).or_default().extend(rows);
                inputs.push((name, input));
            }
            if std::mem::replace(&mut view.was_stopped, found.is_err()) {
                stopped.insert(name);
            }
            match found {
                Ok(rows) => {
                    let kept = retention_ms(name).map_or("true".into(), |ms| {
                        format!("(ts < now() - interval '{ms} ms') IS NOT TRUE")
                    });
                    let unexpired = ask(client, &format!("{sql} AND {kept}")).await;
                    let ordinary = ask(client, &format!("SET LOCAL read_held = off; {sql}")).await;
                    assert_eq!(ordinary, unexpired, "{at} without read_held");
                    let own = view.compare(client, &rows, &at).await;
                    if view.has_let_expire(&own, &at) {
                        moved.insert(name);
                        self.sights.push("seen: rows expire");
                    }
                    shown.insert(name, own);
                }
                Err(error) => {
                    self.sights.push(match &error[..5] {
                        "22012" => "seen: a view fails",
                        "40001" => "seen: a view is behind",
                        "53400" => "seen: a view is suspended",
                        _ => panic!("{at}: {error}"),
                    });
                    view.oldest = None;
                }
            }
        }
        for (reader, input) in inputs.into_iter().rev() {
            if stopped.contains(reader) {
                stopped.insert(input);
            }
        }
        assert_eq!(&stopped & &moved, [].into(), "these clocks went on in epoch {}", self.epoch);
    }
}

impl Audited {
    fn newest(&self) -> &Definition {
        self.definitions.values().next_back().unwrap()
    }

    /// For the first epoch that has it.
    async fn widest_start(&self, client: &Client) -> Start {
        let mut start = Start::new();
        for &input in &self.newest().inputs {
            let Some(ms) = retention_ms(input) else { continue };
            let sql = format!(
                "SELECT t - interval '{ms} ms' FROM (SELECT count(*) FROM k) one,
                   (VALUES (timestamptz '{}'), (now())) ends (t)",
                self.defined_after
            );
            let ends = ask(client, &sql).await.unwrap().into_iter().sorted();
            start.insert(input, ends.collect_array().unwrap());
        }
        start
    }

    /// Its starts, divided so that each decides on every time that it has been given.
    fn divided_starts(&self) -> Vec<Start> {
        let parts = |(&input, [least, most]): (&Name, &[String; 2])| {
            let within = self.given[input].range(least.clone()..most.clone()).map(|it| it.0);
            let lows = once(least.clone()).chain(within.clone().map(|time| format!("{time} ")));
            let highs = within.chain([most]).cloned();
            Vec::from_iter(lows.zip(highs).map(|ends| (input, ends.into())))
        };
        let divided =
            self.starts.iter().flat_map(|it| it.iter().map(parts).multi_cartesian_product());
        divided.map(Start::from_iter).collect()
    }

    /// Has the query engine work out what the view's rows must be. They include all that are within
    /// its retention, and all that are no older than one which it shows.
    async fn compare(&mut self, client: &Client, rows: &[String], at: &str) -> Shown {
        let (mut shown, mut definition) = (Shown::new(), self.newest());
        for row in rows {
            let (number, kw, site, time) = row.rsplitn(4, ' ').collect_tuple().unwrap();
            definition = &self.definitions[&number.parse().unwrap()];
            shown.entry(time.into()).or_default().push((site.into(), kw.into()));
        }
        let mut kept = SMALL_SITES.to_owned();
        if let Some(ms) = retention_ms(definition.name) {
            let oldest = shown.keys().next().map_or("2999-01-01", |it| it);
            kept += &format!(" AND (ts >= '{oldest}' OR ts >= now() - interval '{ms} ms')");
        }
        let (mut agreeing, mut others) = (Vec::new(), Vec::new());
        for start in self.divided_starts() {
            let from =
                |input| format!("(SELECT * FROM {} WHERE {kept}) i", self.rows_of(input, &start));
            let query = definition.query(from);
            match ask(client, &format!("SELECT * FROM ({query}) q WHERE {kept}")).await {
                Ok(expected) if expected == rows => agreeing.push(start),
                expected => others.push((start, expected)),
            }
        }
        assert!(!agreeing.is_empty(), "{at} has {rows:?}, and none of {others:?}");
        self.starts = agreeing;
        shown
    }

    fn rows_of(&self, input: Name, start: &Start) -> String {
        let Some(given) = self.given.get(input) else { return input.into() };
        let rows = given.range(start[input][0].clone()..).flat_map(|(time, rows)| {
            rows.iter().map(move |(site, kw)| format!(", ('{time}', {site}, {kw})"))
        });
        let types = "NULL::timestamptz, NULL::int, NULL::bigint";
        format!("(VALUES ({types}){}) given (ts, site, kw)", rows.format(""))
    }

    /// Whether it has stopped showing a time. Such a time must never come back.
    fn has_let_expire(&mut self, shown: &Shown, at: &str) -> bool {
        let before = std::mem::replace(&mut self.oldest, shown.keys().next().cloned());
        let gone = before.filter(|time| !shown.contains_key(time));
        self.expired = self.expired.take().max(gone.clone());
        assert!(
            self.oldest.is_none() || self.oldest > self.expired,
            "{at} shows expired rows again"
        );
        gone.is_some()
    }
}

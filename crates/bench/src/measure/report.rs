//! The figures of a run, and the rules by which it is valid and passes.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::breakdown::Breakdown;
use super::freshness::Age;
use super::recovery::Recovery;
use super::resources::{Across, Figures, Usage};
use super::shares::Shares;
use super::timeline::{self, Second};
use super::window::Window;
use super::{Review, Spread, backlog, freshness};
use crate::args::Settings;
use crate::check::Checked;
use crate::clock::{self, Micros, SECOND};
use crate::fault::Dealt;
use crate::load::{Asked, Failures, Load, Oldest, Record, Timing};
use crate::workload::{self, Query};

/// The customer's limit, which holds for every dashboard at every moment, faults or not.
const MAX_FRESHNESS_S: f64 = 10.0;
const MIN_SAVED_IN_TIME: f64 = 0.99;
const MAX_ANALYST_ERROR_RATE: f64 = 0.01;
/// A query that runs this near to a fault may fail because of it.
const FAULT_REACH: Micros = 10 * SECOND;
const MAX_LINES_OF_A_KIND: usize = 10;

#[derive(Serialize)]
pub struct Report {
    /// It is valid, and no dashboard was too stale.
    pub passed: bool,
    pub valid: bool,
    pub problems: Vec<String>,
    pub wrong_answers: u64,
    wrong_examples: Vec<String>,
    #[serde(flatten)]
    pub checked: Checked,
    #[serde(flatten)]
    settings: Settings,
    nodes: usize,
    shares: usize,
    clock_error_s: f64,
    check_s: f64,
    started_at_us: Micros,
    rows_offered: u64,
    rows_saved: u64,
    saved_in_time: f64,
    rows_per_s: f64,
    freshness_p50_s: Option<f64>,
    freshness_p99_s: Option<f64>,
    freshness_max_s: Option<f64>,
    /// The one with the highest p99.
    worst_view: Option<ViewFreshness>,
    commit_lag_p99_s: Option<f64>,
    ack_p50_s: Option<f64>,
    ack_p99_s: Option<f64>,
    statement_ack_p99_s: Option<f64>,
    dashboard_read_p50_s: Option<f64>,
    dashboard_read_p99_s: Option<f64>,
    small_read_p50_s: Option<f64>,
    small_read_p99_s: Option<f64>,
    point_reads: u64,
    point_reads_unanswered: u64,
    point_read_p50_s: Option<f64>,
    point_read_p99_s: Option<f64>,
    epochs: usize,
    epoch_retries: u64,
    epoch_p50_s: Option<f64>,
    epoch_p99_s: Option<f64>,
    cpu_s_per_million_rows: Option<f64>,
    client_cpu_s_per_million_rows: Option<f64>,
    busiest_share_cores: f64,
    peak_node_bytes: Option<u64>,
    stored_bytes_per_row: Option<f64>,
    analyst_queries: usize,
    analyst_p95_s: BTreeMap<&'static str, Option<f64>>,
    analyst_max_s: Option<f64>,
    analyst_error_rate: Option<f64>,
    faults_seen: bool,
    fault: Option<Recovery>,
    failures: BTreeMap<String, Failures>,
    per_node: Figures,
    per_share: Shares,
    /// The worst first.
    per_view: Vec<ViewFreshness>,
    time: Breakdown,
    windows: Vec<Window>,
    series: Vec<Second>,
}

#[derive(Clone, Serialize)]
struct ViewFreshness {
    name: String,
    p50_s: Option<f64>,
    p99_s: Option<f64>,
    max_s: Option<f64>,
}

/// The worst first.
fn per_view(ages: &BTreeMap<&str, Vec<Age>>) -> Vec<ViewFreshness> {
    let figures = |(name, ages): (&&str, &Vec<Age>)| {
        let ages: Spread = ages.iter().map(|age| age.age).collect();
        let [p50_s, p99_s, max_s] = [50, 99, 100].map(|percent| ages.percentile(percent));
        ViewFreshness { name: name.to_string(), p50_s, p99_s, max_s }
    };
    let mut views: Vec<_> = ages.iter().map(figures).collect();
    views.sort_by(|a, b| b.p99_s.unwrap_or(0.0).total_cmp(&a.p99_s.unwrap_or(0.0)));
    views
}

/// What the first share knows once the load has ended.
pub struct Measured {
    pub nodes: usize,
    pub record: Record,
    pub dealt: Option<Dealt>,
    pub usage: Usage,
    pub timing: Timing,
    pub stored_bytes_per_row: Option<f64>,
    pub checked: Checked,
    pub check_s: f64,
}

fn ratio(part: usize, whole: usize) -> Option<f64> {
    (whole > 0).then(|| part as f64 / whole as f64)
}

impl Report {
    pub fn new(load: &Load, measured: Measured) -> Self {
        let Measured {
            nodes,
            record,
            dealt,
            usage,
            timing,
            stored_bytes_per_row,
            checked,
            check_s,
        } = measured;
        let Record { asked, statement_acks, rows_saved, .. } = &record;
        let rows_offered: u64 = record.writes.iter().map(|second| second.rows_due).sum();
        let acks: Spread = record.writes.iter().map(|second| &second.acks).sum();
        let ages = freshness::ages(record.oldest.clone(), &record.watched, load.end);
        let (per_view, ages) = (per_view(&ages), ages.into_values().flatten().collect::<Vec<_>>());
        let cpu_s = record.efforts.iter().map(|effort| effort.cpu_s);
        let freshness: Spread = ages.iter().map(|age| age.age).collect();
        let glances = record.watched.iter().flat_map(|watched| &watched.glances);
        let small_reads: Spread = glances.clone().filter_map(|glance| glance.small_read).collect();
        let reads: Spread = glances.map(|glance| glance.finished - glance.began).collect();
        let lags = commit_lags(load, &record);
        let mut epochs: Vec<_> = load.epochs.lock().records.values().copied().collect();
        epochs.retain(|epoch| (load.start..=record.drained).contains(&epoch.committed_at));
        let epoch_times: Spread = epochs.iter().map(|e| e.committed_at - e.pinned_at).collect();
        let per_million_rows =
            |cpu_s: f64| (*rows_saved > 0).then(|| cpu_s * 1e6 / *rows_saved as f64);
        let seconds = clock::seconds(record.last_saved.max(load.end) - load.start);
        let findings = std::mem::take(&mut *load.bench.findings.lock());
        let mut report = Self {
            passed: false,
            valid: false,
            problems: findings.problems,
            wrong_answers: findings.wrong_answers,
            wrong_examples: findings.wrong_examples,
            checked,
            settings: load.bench.settings.clone(),
            nodes,
            shares: load.bench.team.share.count,
            clock_error_s: clock::seconds(record.clock_error),
            check_s,
            started_at_us: load.start,
            rows_offered,
            rows_saved: *rows_saved,
            saved_in_time: ratio(record.rows_saved_in_time as usize, rows_offered as usize)
                .unwrap_or(1.0),
            rows_per_s: *rows_saved as f64 / seconds,
            freshness_p50_s: freshness.percentile(50),
            freshness_p99_s: freshness.percentile(99),
            freshness_max_s: freshness.percentile(100),
            worst_view: per_view.first().cloned(),
            commit_lag_p99_s: Spread::from_iter(lags.clone()).percentile(99),
            ack_p50_s: acks.percentile(50),
            ack_p99_s: acks.percentile(99),
            statement_ack_p99_s: statement_acks.percentile(99),
            dashboard_read_p50_s: reads.percentile(50),
            dashboard_read_p99_s: reads.percentile(99),
            small_read_p50_s: small_reads.percentile(50),
            small_read_p99_s: small_reads.percentile(99),
            point_reads: record.points.times.count() + record.points.unanswered,
            point_reads_unanswered: record.points.unanswered,
            point_read_p50_s: record.points.times.percentile(50),
            point_read_p99_s: record.points.times.percentile(99),
            epochs: epochs.len(),
            epoch_retries: epochs.iter().map(|epoch| epoch.attempts.saturating_sub(1)).sum(),
            epoch_p50_s: epoch_times.percentile(50),
            epoch_p99_s: epoch_times.percentile(99),
            cpu_s_per_million_rows: usage.cpu_s().and_then(per_million_rows),
            client_cpu_s_per_million_rows: per_million_rows(cpu_s.clone().sum()),
            busiest_share_cores: cpu_s.fold(0.0, f64::max) / seconds,
            peak_node_bytes: usage.peak_node_bytes(),
            stored_bytes_per_row,
            analyst_queries: asked.len(),
            analyst_p95_s: analyst_p95_s(load.bench.workload.queries(), asked),
            analyst_max_s: asked
                .iter()
                .map(|a| a.finished - a.began)
                .collect::<Spread>()
                .percentile(100),
            analyst_error_rate: error_rate(asked.iter()),
            faults_seen: !record.faults.is_empty(),
            fault: dealt
                .zip(load.bench.settings.fault)
                .map(|(dealt, fault)| Recovery::new(load, fault, &dealt, &ages)),
            failures: findings.failures,
            per_node: usage.figures(load.start..load.end),
            per_share: Shares::new(&record.efforts, &record.oldest, seconds),
            per_view,
            time: Breakdown::new(&record, &timing),
            windows: Vec::new(),
            series: timeline::series(load, &record, &ages, &usage),
        };
        report.judge(error_rate(away_from_faults(asked, &record.faults)), &lags);
        report
    }

    pub fn add_windows(&mut self, review: &Review) {
        self.windows = review.windows(&self.series);
    }

    pub fn draw(&self, review: &Review) -> anyhow::Result<()> {
        review.draw(&self.series, &self.windows)
    }

    fn judge(&mut self, healthy_error_rate: Option<f64>, commit_lags: &[Micros]) {
        let (views, checked) =
            (workload::chosen_views(&self.settings).len(), self.checked.views_checked);
        let errors = healthy_error_rate.unwrap_or(0.0);
        let seconds = self.series.len();
        let write_backlog: Vec<_> =
            self.series.iter().filter_map(|s| s.samples.acks.percentile(100)).collect();
        let view_backlog: Vec<_> = if self.settings.dashboards_per_view == 0 {
            commit_lags.iter().copied().map(clock::seconds).collect()
        } else {
            self.series.iter().filter_map(|s| s.freshness_p50_s).collect()
        };
        let rules = [
            (checked < views, format!("{checked} of {views} views were checked")),
            (self.wrong_answers > 0, format!("{} answers were wrong", self.wrong_answers)),
            (
                self.saved_in_time < MIN_SAVED_IN_TIME,
                format!("{:.1}% of the rows were saved within 10 s", 100.0 * self.saved_in_time),
            ),
            (
                backlog::OF_WRITES.is_exceeded(&write_backlog, seconds),
                "the backlog of writes grew".into(),
            ),
            (
                backlog::OF_VIEWS.is_exceeded(&view_backlog, seconds),
                "the views fell further and further behind".into(),
            ),
            (
                errors >= MAX_ANALYST_ERROR_RATE,
                format!("{:.1}% of the analysts' queries failed", 100.0 * errors),
            ),
        ];
        self.problems.extend(rules.into_iter().filter(|(broken, _)| *broken).map(|(_, why)| why));
        self.problems.extend(self.fault.as_ref().and_then(Recovery::shortfall));
        self.valid = self.problems.is_empty();
        self.passed = self.valid && !self.was_too_stale();
    }

    fn was_too_stale(&self) -> bool {
        self.freshness_max_s > Some(MAX_FRESHNESS_S)
    }
}

fn analyst_p95_s(queries: &[Query], asked: &[Asked]) -> BTreeMap<&'static str, Option<f64>> {
    let p95 = |&Query { class, .. }: &Query| {
        let answered =
            asked.iter().filter(|a| a.answer.is_ok() && queries[a.question.query].class == class);
        (class, answered.map(|a| a.finished - a.began).collect::<Spread>().percentile(95))
    };
    queries.iter().filter(|query| query.weight > 0).map(p95).collect()
}

fn error_rate<'a>(asked: impl Iterator<Item = &'a Asked>) -> Option<f64> {
    let failed: Vec<_> = asked.map(|asked| asked.answer.is_err()).collect();
    ratio(failed.iter().filter(|failed| **failed).count(), failed.len())
}

fn away_from_faults<'a>(
    asked: &'a [Asked],
    faults: &[(Micros, Micros)],
) -> impl Iterator<Item = &'a Asked> {
    asked.iter().filter(|asked| {
        faults
            .iter()
            .all(|(from, to)| asked.finished < from - FAULT_REACH || asked.began > to + FAULT_REACH)
    })
}

/// For each epoch with new writes, in order: the age of the oldest of them when it committed.
/// Unlike freshness, this needs no readers.
fn commit_lags(load: &Load, record: &Record) -> Vec<Micros> {
    let epochs = &load.epochs.lock().records;
    let lag = |(epoch, oldest): (_, &Oldest)| Some(epochs.get(epoch)?.committed_at - oldest.due);
    record.oldest.iter().filter_map(lag).collect()
}

impl Report {
    /// The figures that the demo shows too.
    pub fn headline(&self) -> String {
        let (rows, rate) = (
            crate::progress::grouped(self.rows_saved),
            crate::progress::grouped(self.rows_per_s as u64),
        );
        let [p50, p99, max] =
            [self.freshness_p50_s, self.freshness_p99_s, self.freshness_max_s].map(duration);
        format!(
            "rows        {rows} saved, {rate} a second\nfreshness   p50 {p50}, p99 {p99}, max {max}\n"
        )
    }

    /// Wrong answers and problems, a line each.
    pub fn complaints(&self) -> String {
        let mut text = String::new();
        for (label, lines) in [("wrong", &self.wrong_examples), ("problem", &self.problems)] {
            for line in lines.iter().take(MAX_LINES_OF_A_KIND) {
                text += &format!("{label:12}{line}\n");
            }
            if lines.len() > MAX_LINES_OF_A_KIND {
                text += &format!("{label:12}and {} more\n", lines.len() - MAX_LINES_OF_A_KIND);
            }
        }
        text
    }
}

fn figure(value: Option<f64>, decimals: usize) -> String {
    value.map_or("unknown".into(), |value| format!("{value:.decimals$}"))
}

pub(super) fn duration(seconds: Option<f64>) -> String {
    match seconds {
        Some(seconds) if seconds < 1.0 => format!("{:.0} ms", seconds * 1000.0),
        Some(seconds) => format!("{seconds:.2} s"),
        None => "unknown".into(),
    }
}

/// The analysts' classes that have a time, each after a semicolon.
pub(super) fn classes(p95_s: &BTreeMap<impl fmt::Display, Option<f64>>) -> String {
    let timed = p95_s.iter().filter(|(_, p95)| p95.is_some());
    timed.map(|(class, p95)| format!("; {class} p95 {}", duration(*p95))).collect()
}

fn write_per_node(f: &mut fmt::Formatter<'_>, figures: &Figures) -> fmt::Result {
    let mut line = |label: &str, [a, b, c, d]: [String; 4]| {
        writeln!(f, "{label:22}{a:>16}{b:>16}{c:>16}{d:>16}")
    };
    line("per node", ["total", "median", "busiest", "coordinator"].map(Into::into))?;
    for (name, Across { total, median, busiest, coordinator }) in figures {
        let cell = |value| match value {
            Some(large @ 100.0..) => crate::progress::grouped(large as u64),
            small => figure(small, 2),
        };
        line(
            &format!("  {name}"),
            [Some(*total), Some(*median), Some(*busiest), *coordinator].map(cell),
        )?;
    }
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pair = |p50, p99| format!("p50 {}, p99 {}", duration(p50), duration(p99));
        write!(f, "{}{}", self.time, self.headline())?;
        if let Some(ViewFreshness { name, p50_s, p99_s, max_s }) = &self.worst_view {
            writeln!(f, "worst view  {}, max {}: {name}", pair(*p50_s, *p99_s), duration(*max_s))?;
        }
        self.per_share.fmt(f)?;
        let (acks, statements) =
            (pair(self.ack_p50_s, self.ack_p99_s), duration(self.statement_ack_p99_s));
        writeln!(f, "writes      {acks}; keyed p99 {statements}")?;
        let reads = pair(self.dashboard_read_p50_s, self.dashboard_read_p99_s);
        let small_reads = pair(self.small_read_p50_s, self.small_read_p99_s);
        writeln!(f, "dashboards  {reads}; up to 1,000 rows {small_reads}")?;
        if self.point_reads > 0 {
            let Self { point_reads, point_reads_unanswered: unanswered, .. } = self;
            let times = pair(self.point_read_p50_s, self.point_read_p99_s);
            writeln!(f, "point reads {point_reads} with {unanswered} unanswered; {times}")?;
        }
        let times = pair(self.epoch_p50_s, self.epoch_p99_s);
        writeln!(f, "epochs      {} with {} retries; {times}", self.epochs, self.epoch_retries)?;
        let classes = classes(&self.analyst_p95_s);
        writeln!(f, "analysts    {} queries{classes}", self.analyst_queries)?;
        let (nodes, own) =
            (figure(self.cpu_s_per_million_rows, 2), figure(self.client_cpu_s_per_million_rows, 2));
        writeln!(f, "CPU         {nodes} s per million rows (the benchmark itself: {own})")?;
        let peak_mib = self.peak_node_bytes.map(|bytes| (bytes >> 20) as f64);
        writeln!(f, "memory      {} MiB at the largest node's peak", figure(peak_mib, 0))?;
        writeln!(f, "stored      {} bytes a row", figure(self.stored_bytes_per_row, 1))?;
        let Checked { views_checked, view_rows_checked, analyst_answers_checked, .. } =
            self.checked;
        let Checked { dashboard_answers_checked, dashboard_totals_checked, .. } = self.checked;
        writeln!(
            f,
            "checked     {views_checked} views ({view_rows_checked} rows), {dashboard_answers_checked} dashboard \
             answers, {dashboard_totals_checked} totals, {analyst_answers_checked} queries"
        )?;
        if !self.per_node.is_empty() {
            write_per_node(f, &self.per_node)?;
        }
        self.windows.iter().try_for_each(|window| writeln!(f, "{window}"))?;
        if let Some(fault) = &self.fault {
            writeln!(f, "fault       {fault}")?;
        } else if self.faults_seen {
            writeln!(f, "faults      a node gave no answer for a time")?;
        }
        for (kind, Failures { count, first }) in &self.failures {
            writeln!(f, "failed      {count} x {kind}, first: {first}")?;
        }
        let validity = if self.valid { "valid" } else { "NOT VALID" };
        f.write_str(&self.complaints())?;
        if !self.was_too_stale() {
            return f.write_str(validity);
        }
        let worst = duration(self.freshness_max_s);
        write!(
            f,
            "FAILED: freshness reached {worst}, and the limit is {MAX_FRESHNESS_S} s ({validity})"
        )
    }
}

//! What the nodes use, from their `/metrics`. A figure that cannot be read is left out.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use parquet::file::metadata::ParquetMetaDataReader;
use serde::{Deserialize, Serialize};
use tidemark_client::Server;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::clock::{self, Micros, SECOND};
use crate::http;

/// A node that is killed takes with it what it has used since it was last read.
const MIN_INTERVAL: Micros = SECOND / 4;
const MAX_READS_PER_S: Micros = 200;
/// Totals rest on the first reading and the last, so those are tried this often.
const TRIES_AT_ENDS: usize = 3;

/// Each figure's name, and the metric that it comes from. Counters give their rates.
const FIGURES: [(&str, &str); 13] = [
    ("cpu_cores", "process_cpu_seconds_total"),
    ("memory_bytes", "process_resident_memory_bytes"),
    ("peak_memory_bytes", "process_peak_resident_memory_bytes"),
    ("sent_bytes_per_s", "tidemark_peer_sent_bytes_total"),
    ("received_bytes_per_s", "tidemark_peer_received_bytes_total"),
    ("disk_read_bytes_per_s", "tidemark_disk_read_bytes_total"),
    ("written_bytes_per_s", "tidemark_disk_written_bytes_total"),
    ("peer_connections", "tidemark_peer_connections"),
    ("client_connections", "tidemark_connections"),
    ("open_files", "process_open_fds"),
    ("data_files", "tidemark_data_files"),
    ("data_bytes", "tidemark_data_bytes"),
    ("coordinates", "tidemark_coordinator"),
];
const CPU: usize = 0;
const PEAK_MEMORY: usize = 2;
const COORDINATES: usize = FIGURES.len() - 1;

type Values = [Option<f64>; FIGURES.len()];

/// One figure of all nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Across {
    pub total: f64,
    pub median: f64,
    pub busiest: f64,
    /// Of whichever node coordinated at each time.
    pub coordinator: Option<f64>,
}

pub type Figures = BTreeMap<String, Across>;

/// The time between two readings of a node, with the counters' rates and the gauges' last values.
struct Span {
    times: Range<Micros>,
    values: Values,
}

#[derive(Default)]
struct Account {
    last: Option<(Micros, Values)>,
    spans: Vec<Span>,
}

impl Account {
    async fn read(&mut self, server: &Server, url: &str, tries: usize) {
        for _ in 0..tries {
            if let Some(page) = http::get(server, url, "/metrics").await {
                let metrics: BTreeMap<_, _> =
                    page.lines().filter_map(|line| line.split_once(' ')).collect();
                let value = |(_, metric)| metrics.get(metric)?.parse().ok();
                return self.add(clock::now(), FIGURES.map(value));
            }
        }
    }

    fn add(&mut self, at: Micros, mut values: Values) {
        let Some((from, before)) = self.last.replace((at, values)) else { return };
        let has_restarted = values[CPU] < before[CPU];
        for ((value, before), (_, metric)) in values.iter_mut().zip(before).zip(FIGURES) {
            if metric.ends_with("_total") {
                let before = if has_restarted { Some(0.0) } else { before };
                let seconds = clock::seconds((at - from).max(1));
                *value = value.zip(before).map(|(now, before)| (now - before).max(0.0) / seconds);
            }
        }
        self.spans.push(Span { times: from..at, values });
    }

    /// The spans that overlap `times`, each with the seconds that it has there.
    fn within(&self, times: Range<Micros>) -> impl Iterator<Item = (&Values, f64)> {
        let first = self.spans.partition_point(|span| span.times.end <= times.start);
        let spans = self.spans[first..].iter().take_while(move |s| s.times.start < times.end);
        spans.map(move |Span { times: own, values }| {
            (values, clock::seconds(own.end.min(times.end) - own.start.max(times.start)))
        })
    }
}

fn mean<'a>(spans: impl Iterator<Item = (&'a Values, f64)>, figure: usize) -> Option<f64> {
    let known = spans.filter_map(|(values, seconds)| Some((values[figure]? * seconds, seconds)));
    let (sum, seconds) = known.reduce(|a, b| (a.0 + b.0, a.1 + b.1))?;
    Some(sum / seconds)
}

/// What each node has used, over time.
#[derive(Default)]
pub struct Usage(Vec<Account>);

impl Usage {
    /// Every node's values of one figure, unless some node could not be read.
    fn all(&self, figure: usize) -> Option<impl Iterator<Item = (f64, f64)>> {
        let is_whole = !self.0.is_empty() && self.0.iter().all(|node| !node.spans.is_empty());
        let spans = self.0.iter().flat_map(|node| node.within(0..Micros::MAX));
        is_whole
            .then(|| spans.filter_map(move |(values, seconds)| Some((values[figure]?, seconds))))
    }

    pub fn cpu_s(&self) -> Option<f64> {
        Some(self.all(CPU)?.map(|(cores, seconds)| cores * seconds).sum())
    }

    pub fn peak_node_bytes(&self) -> Option<u64> {
        self.all(PEAK_MEMORY)?.map(|(bytes, _)| bytes as u64).max()
    }

    /// The figures of each node's mean over `times`.
    pub fn figures(&self, times: Range<Micros>) -> Figures {
        let spans: Vec<Vec<_>> = self.0.iter().map(|n| n.within(times.clone()).collect()).collect();
        let coordinating = spans.iter().flatten().filter(|(v, _)| v[COORDINATES] == Some(1.0));
        let coordinating: Vec<_> = coordinating.copied().collect();
        let across = |figure: usize| {
            let means = spans.iter().filter_map(|spans| mean(spans.iter().copied(), figure));
            let mut means: Vec<_> = means.collect();
            means.sort_unstable_by(f64::total_cmp);
            let rounded = |value: f64| (value * 1000.0).round() / 1000.0;
            let across = Across {
                busiest: rounded(*means.last()?),
                median: rounded(means[means.len() / 2]),
                total: rounded(means.iter().sum()),
                coordinator: mean(coordinating.iter().copied(), figure).map(rounded),
            };
            Some((FIGURES[figure].0.to_owned(), across))
        };
        (0..COORDINATES).filter(|figure| *figure != PEAK_MEMORY).filter_map(across).collect()
    }
}

pub struct Meter {
    stop: CancellationToken,
    nodes: JoinSet<Account>,
}

impl Meter {
    /// Reads all nodes now, then in turn, and all once more at the finish.
    pub fn start(server: &Server, urls: Vec<String>) -> Self {
        let (stop, mut nodes) = (CancellationToken::new(), JoinSet::new());
        let count = urls.len() as Micros;
        let interval = MIN_INTERVAL.max(count * SECOND / MAX_READS_PER_S);
        for (turn, url) in (1..).zip(urls) {
            let (stop, server, mut account) = (stop.clone(), server.clone(), Account::default());
            let mut tick = clock::now() + interval * turn / count;
            nodes.spawn(async move {
                account.read(&server, &url, TRIES_AT_ENDS).await;
                while stop.run_until_cancelled(clock::sleep_until(tick)).await.is_some() {
                    account.read(&server, &url, 1).await;
                    tick = (tick + interval).max(clock::now());
                }
                account.read(&server, &url, TRIES_AT_ENDS).await;
                account
            });
        }
        Self { stop, nodes }
    }

    pub async fn finish(self) -> Usage {
        self.stop.cancel();
        Usage(self.nodes.join_all().await)
    }
}

/// The CPU time of this process so far.
pub fn own_cpu_s() -> f64 {
    let used = getrusage(UsageWho::RUSAGE_SELF).map(|own| own.user_time() + own.system_time());
    used.map_or(0.0, |used| clock::seconds(used.num_microseconds()))
}

/// The size of the Parquet files under `dirs`, over their rows. Replicas add to both alike.
pub fn stored_bytes_per_row(mut dirs: Vec<PathBuf>) -> Option<f64> {
    let (mut bytes, mut rows) = (0, 0);
    while let Some(dir) = dirs.pop() {
        for path in fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
            if path.is_dir() {
                dirs.push(path);
            } else if let Some((file_bytes, file_rows)) = parquet_size(&path) {
                (bytes, rows) = (bytes + file_bytes, rows + file_rows);
            }
        }
    }
    (rows > 0).then(|| bytes as f64 / rows as f64)
}

/// `None` also for a file that is half written or just deleted.
fn parquet_size(path: &Path) -> Option<(u64, i64)> {
    path.extension().filter(|extension| *extension == "parquet")?;
    let file = File::open(path).ok()?;
    let rows =
        ParquetMetaDataReader::new().parse_and_finish(&file).ok()?.file_metadata().num_rows();
    Some((file.metadata().ok()?.len(), rows))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node that is read once a second. Readings are `(CPU time, coordinates)`.
    fn node(readings: &[(f64, bool)]) -> Account {
        let mut account = Account::default();
        for (second, (cpu_s, coordinates)) in (0..).zip(readings) {
            let mut values = Values::default();
            (values[CPU], values[COORDINATES]) = (Some(*cpu_s), Some(f64::from(*coordinates)));
            account.add(second * SECOND, values);
        }
        account
    }

    #[test]
    fn cpu_is_added_up_across_a_restart_and_follows_the_coordinator() {
        let usage = Usage(vec![
            node(&[(5.0, true), (8.0, true), (1.0, false)]),
            node(&[(0.0, false), (1.0, false), (6.0, true)]),
            node(&[(2.0, false), (2.0, false), (2.0, false)]),
        ]);
        assert_eq!(usage.cpu_s(), Some(10.0));
        let expected = Across { total: 5.0, median: 2.0, busiest: 3.0, coordinator: Some(4.0) };
        assert_eq!(usage.figures(0..2 * SECOND), [("cpu_cores".into(), expected)].into());
    }

    #[test]
    fn a_node_that_cannot_be_read_leaves_no_total() {
        assert_eq!(Usage(vec![node(&[(0.0, true), (1.0, true)]), node(&[])]).cpu_s(), None);
    }
}

//! Gives another engine the very rows of a run, and checks the views that it makes of them.
//!
//! Both steps take the run's flags and its `started_at_us`, and need no cluster.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Float64Type, TimeUnit, TimestampMicrosecondType};
use arrow::ipc::reader::FileReader;
use arrow::ipc::writer::StreamWriter;
use rayon::prelude::*;

use crate::args::Settings;
use crate::check::Outside;
use crate::clock::{Micros, SECOND};
use crate::load::{Content, Entry};
use crate::value::{Row, Value};
use crate::workload::halvard::{Halvard, READINGS, encode_columns};
use crate::workload::{self, Batch};

/// How many views are compared at once. The largest take a gigabyte each.
const COMPARERS: usize = 6;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "For another engine")]
pub struct Handover {
    /// Runs nothing. Writes the keyed tables to this folder as CSV, then the readings to standard
    /// output as an Arrow stream with a batch for each second.
    #[arg(long, value_name = "DIR", requires_all = ["started_at_us", "no_changes"], conflicts_with_all = ["preload", "check"])]
    pub export: Option<PathBuf>,
    /// Runs nothing. Checks each view's Arrow file VIEW.arrow in this folder against those rows.
    #[arg(long, value_name = "DIR", requires_all = ["started_at_us", "no_changes"], conflicts_with = "preload")]
    pub check: Option<PathBuf>,
    /// When the load starts, as in the report of the run whose rows are wanted.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(i64).range(0..1 << 53))]
    pub started_at_us: Option<i64>,
}

impl Handover {
    /// Whether the step succeeded, or `None` if none is asked for.
    pub(crate) fn run(&self, settings: &Settings) -> anyhow::Result<Option<bool>> {
        Ok(match (&self.export, &self.check, self.started_at_us) {
            (Some(dir), _, Some(start)) => export(settings, start, dir).map(|()| Some(true))?,
            (_, Some(dir), Some(start)) => Some(check(settings, start, dir)?),
            (.., Some(_)) => bail!("--started-at-us needs --export or --check"),
            _ => None,
        })
    }
}

fn writes_of_second(workload: &Halvard, start: Micros, second: i64) -> Vec<Batch> {
    let pace = &workload.generator.pace;
    let of_producer = |producer| pace.batches(producer, start, second..second + 1);
    let mut batches: Vec<_> = pace.producers().flat_map(of_producer).collect();
    batches.sort_by_key(|batch| batch.due);
    batches
}

fn export(settings: &Settings, start: Micros, dir: &Path) -> anyhow::Result<()> {
    let workload = Halvard::new(settings, start);
    for (table, ids) in workload.grid.tables() {
        let path = dir.join(format!("{table}.csv"));
        fs::write(&path, workload.grid.csv(table, ids))
            .with_context(|| format!("writing {}", path.display()))?;
    }
    let mut stream = StreamWriter::try_new(BufWriter::new(std::io::stdout().lock()), &READINGS)?;
    for second in 0..settings.seconds.into() {
        let writes = writes_of_second(&workload, start, second);
        let columns = |write| encode_columns(workload.generator.rows(write));
        let parts: Vec<_> = writes.par_iter().map(columns).collect();
        stream.write(&concat_batches(&READINGS, &parts)?)?;
        stream.flush()?;
    }
    Ok(stream.finish()?)
}

fn check(settings: &Settings, start: Micros, dir: &Path) -> anyhow::Result<bool> {
    let (workload, seconds) = (Halvard::new(settings, start), i64::from(settings.seconds));
    let writes = (0..seconds).flat_map(|second| writes_of_second(&workload, start, second));
    let entries: Vec<_> =
        writes.map(|write| Entry::new(write.due, Content::Readings(write))).collect();
    let outside = Outside::new(&workload, &entries, start + seconds * SECOND);
    let views = workload::chosen_views(settings);
    let verdict = |(name, _): &(String, String)| {
        let rows = read_rows(&dir.join(format!("{name}.arrow")));
        let checked = rows.and_then(|rows| outside.compare(name, rows));
        checked.inspect_err(|error| println!("wrong       {name}: {error:#}")).ok()
    };
    let views_at_a_time = views.par_iter().with_min_len(views.len() / COMPARERS);
    let sizes: Vec<_> = views_at_a_time.filter_map(verdict).collect();
    let rows: usize = sizes.iter().sum();
    println!("checked     {} of {} views are right ({rows} rows)", sizes.len(), views.len());
    Ok(sizes.len() == views.len())
}

fn read_rows(path: &Path) -> anyhow::Result<Vec<Row>> {
    let mut rows = Vec::new();
    for batch in FileReader::try_new_buffered(File::open(path)?, None)? {
        let batch = batch?;
        let columns: Vec<_> = batch.columns().iter().map(values).collect::<anyhow::Result<_>>()?;
        let row = |index: usize| columns.iter().map(|column| column[index].clone()).collect();
        rows.extend((0..batch.num_rows()).map(row));
    }
    Ok(rows)
}

fn values(array: &ArrayRef) -> anyhow::Result<Vec<Value>> {
    fn all<T>(cells: impl Iterator<Item = Option<T>>, value: impl Fn(T) -> Value) -> Vec<Value> {
        cells.map(|cell| cell.map_or(Value::Null, &value)).collect()
    }
    Ok(match array.data_type() {
        DataType::Timestamp(_, zone) => {
            let times = cast(array, &DataType::Timestamp(TimeUnit::Microsecond, zone.clone()))?;
            all(times.as_primitive::<TimestampMicrosecondType>().iter(), Value::Time)
        }
        number if number.is_numeric() => {
            let numbers = cast(array, &DataType::Float64)?;
            all(numbers.as_primitive::<Float64Type>().iter(), Value::Number)
        }
        _ => {
            let texts = cast(array, &DataType::Utf8)?;
            all(texts.as_string::<i32>().iter(), |text| Value::Text(text.into()))
        }
    })
}

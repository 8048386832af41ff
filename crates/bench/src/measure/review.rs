//! Windows and a plot, of the run that has just ended or of a saved report.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::Deserialize;

use super::plot;
use super::timeline::Second;
use super::window::{Named, Window};

#[derive(Clone, Debug, clap::Args)]
pub struct Review {
    /// Also gives the figures of this part of the run, in seconds of the load or in Unix time.
    #[arg(long = "window", value_name = "NAME=FROM..TO")]
    windows: Vec<Named>,
    /// Draws freshness over time, with the windows marked, to this file.
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
}

/// Gives the figures of parts of a finished run, and plots it.
#[derive(Clone, Debug, clap::Args)]
pub struct ReviewArgs {
    /// What --json wrote.
    report: PathBuf,
    #[command(flatten)]
    review: Review,
    /// Prints the windows as JSON.
    #[arg(long)]
    json: bool,
}

impl Review {
    /// Those that the run reaches.
    pub(crate) fn windows(&self, series: &[Second]) -> Vec<Window> {
        self.windows.iter().filter_map(|named| named.of(series)).collect()
    }

    pub(crate) fn draw(&self, series: &[Second], windows: &[Window]) -> anyhow::Result<()> {
        let Some(path) = &self.svg else { return Ok(()) };
        fs::write(path, plot::svg(series, windows)?).with_context(|| format!("writing {path:?}"))
    }
}

impl ReviewArgs {
    /// Returns what to print.
    pub(crate) fn run(&self) -> anyhow::Result<String> {
        #[derive(Deserialize)]
        struct Saved {
            series: Vec<Second>,
        }
        let read = || anyhow::Ok(serde_json::from_slice::<Saved>(&fs::read(&self.report)?)?);
        let Saved { series } = read().with_context(|| format!("reading {:?}", self.report))?;
        let windows = self.review.windows(&series);
        ensure!(
            windows.len() == self.review.windows.len(),
            "a window lies outside the run, which took {} s from Unix time {:.0}",
            series.len(),
            series.first().map_or(0.0, |second| second.unix_s)
        );
        self.review.draw(&series, &windows)?;
        Ok(match self.json {
            true => serde_json::to_string_pretty(&windows)? + "\n",
            false => windows.iter().map(|window| format!("{window}\n")).collect(),
        })
    }
}

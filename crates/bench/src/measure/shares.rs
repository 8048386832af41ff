//! How well each share kept to its schedule. A write that is sent late makes the dashboards stale
//! just as a slow cluster does, so the report must tell the two apart.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::report::duration;
use crate::clock;
use crate::load::{Effort, Oldest};

/// A share that sent a write this late has changed the run's figures.
const NOTABLE_S: f64 = 0.25;

#[derive(Serialize)]
struct Figures {
    /// From 1.
    share: usize,
    cores: f64,
    /// From when a write was due and its connection free, until it was sent: the share's own doing.
    send_delay_p99_s: Option<f64>,
    send_delay_max_s: Option<f64>,
    /// From when a write was due until its connection was free.
    queued_p99_s: Option<f64>,
    /// The longest time for which the process did not run a timer that was due.
    stall_max_s: f64,
    /// How many epochs had their oldest write from this share.
    oldest_in_epochs: usize,
}

#[derive(Serialize)]
pub struct Shares(Vec<Figures>);

impl Shares {
    /// `oldest` has each epoch's oldest write of all shares.
    pub fn new(efforts: &[Effort], oldest: &BTreeMap<u64, Oldest>, seconds: f64) -> Self {
        let figures = |(share, effort): (usize, &Effort)| Figures {
            share,
            cores: effort.cpu_s / seconds,
            send_delay_p99_s: effort.send_delays.percentile(99),
            send_delay_max_s: effort.send_delays.percentile(100),
            queued_p99_s: effort.queued.percentile(99),
            stall_max_s: clock::seconds(effort.longest_stall),
            oldest_in_epochs: effort.oldest.iter().filter(|(e, own)| oldest[e] == **own).count(),
        };
        Self((1..).zip(efforts).map(figures).collect())
    }
}

impl fmt::Display for Shares {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for it in &self.0 {
            let Figures { share, cores, oldest_in_epochs, .. } = it;
            let stall_s = Some(it.stall_max_s);
            let [p99, max, queued, stall] =
                [it.send_delay_p99_s, it.send_delay_max_s, it.queued_p99_s, stall_s].map(duration);
            let label = if self.0.len() > 1 { format!("share {share}") } else { "sending".into() };
            write!(
                f,
                "{label:12}late by p99 {p99}, max {max}; queued p99 {queued}; {cores:.1} cores"
            )?;
            if self.0.len() > 1 {
                write!(f, "; oldest in {oldest_in_epochs} epochs")?;
            }
            if stall_s > Some(NOTABLE_S) {
                write!(f, "; THE LOAD ITSELF STALLED for {stall}")?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

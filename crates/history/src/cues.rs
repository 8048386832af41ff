//! Lets another program inject the faults, and tell the run about them.
//!
//! It sends a cue as a line of JSON, and gets the line `next` before the first and after each.

use std::sync::Arc;

use anyhow::Context;
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

use crate::connection::Shared;
use crate::metering::await_deferral;
use crate::record::{Action, Strain};
use crate::run::{Load, demand_service};

#[derive(Deserialize)]
enum Cue {
    /// The fault of this name is about to begin.
    Begins(String),
    /// Waits until the node of this index serves.
    Serves(usize),
    Strained(Strain),
    Relieved(Strain),
    /// Something that the cluster had to do, and why it did not.
    Failed(String, String),
}

/// Follows the cues until their input ends.
pub async fn follow(shared: &Arc<Shared>, load: &Load) -> anyhow::Result<()> {
    let (mut lines, mut faults) = (BufReader::new(stdin()).lines(), 0);
    loop {
        println!("next");
        let Some(line) = lines.next_line().await? else { return Ok(()) };
        match serde_json::from_str(&line).with_context(|| format!("the cue {line}"))? {
            Cue::Begins(fault) => {
                await_deferral(shared, load, faults).await?;
                faults += 1;
                shared.note(Action::Fault(format!("{fault} begins")));
            }
            Cue::Serves(node) => {
                anyhow::ensure!(shared.nodes().contains(&node), "no node has the index {node}");
                // The record has a failure, and the fault must still be ended.
                let _ = demand_service(shared, node, "during a fault").await;
            }
            Cue::Strained(strain) => shared.note(Action::Strained(strain)),
            Cue::Relieved(strain) => shared.note(Action::Relieved(strain)),
            Cue::Failed(what, why) => shared.note(Action::Demand(what, Err(why))),
        }
    }
}

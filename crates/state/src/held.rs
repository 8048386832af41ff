//! Versions that only their owner has, in memory, until a later attempt saves them all at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{ArrangementId, Attempt, Result};

use crate::heads::Heads;
use crate::layer::Layer;
use crate::version::Version;
use crate::{Changes, RunBuilder};

#[derive(Clone)]
pub struct Held {
    pub version: Arc<Version>,
    /// The version in the log that it rests on, and the layers that have come since.
    pub saved: Attempt,
    pub unsaved: BTreeMap<ArrangementId, Vec<Arc<Layer>>>,
}

impl Held {
    /// All that differs from the saved version.
    pub fn merged(&self, mut last: Changes) -> Result<Changes> {
        for (&id, layers) in &self.unsaved {
            let bytes = layers.last().map_or(0, |layer| layer.bytes as usize);
            let (mut heads, mut run) = (Heads::new(layers), RunBuilder::with_capacity(2 * bytes));
            while heads.key().is_some() {
                let (key, value) = heads.winner().entry()?;
                run.try_push(key, value)?;
                heads.advance()?;
            }
            last.runs.insert(id, run.finish());
        }
        Ok(last)
    }
}

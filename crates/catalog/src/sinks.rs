//! Sinks: views whose changes are sent to Kafka topics. How far each has come is in its topic.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::release::replays_before;
use tidemark_base::{Code, Error, RelationId, Result};

use crate::sources::needs_cascade;
use crate::{Catalog, Change, KafkaOptions, Relation};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sink {
    /// Random, since other clusters may write to the same brokers.
    pub id: u64,
    pub name: String,
    /// The name of a view or keyed table, so that it outlasts `CREATE OR REPLACE`.
    pub view: String,
    pub options: KafkaOptions,
    pub is_suspended: bool,
}

/// Creates, alters or drops the sink of a name, if that is still as it was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SinkChange {
    pub name: String,
    pub old: Option<Arc<Sink>>,
    pub new: Option<Arc<Sink>>,
}

impl Relation {
    /// Fails unless a sink or a subscriber can have its changes.
    pub fn check_followable(&self) -> Result<()> {
        let what = match self {
            _ if self.is_stream() => "a table without a primary key",
            _ if self.is_plain_view() => "a view that is not materialized",
            _ => return Ok(()),
        };
        Err(Error::unsupported(format!("SUBSCRIBE to {what}, or a sink of one,")))
    }

    /// Whether a stored row means the same in both, so that a follower can go from one to the other.
    pub fn shows_rows_like(&self, other: &Self) -> bool {
        (&self.columns, &self.design.hidden, &self.design.fallbacks)
            == (&other.columns, &other.design.hidden, &other.design.fallbacks)
    }
}

impl Catalog {
    pub(crate) fn change_sink(&mut self, SinkChange { name, old, new }: SinkChange) -> Result<()> {
        if self.sinks.remove(&name) != old {
            return Err(Code::RETRY.error(format!("sink \"{name}\" has changed meanwhile")));
        }
        if let Some(sink) = new {
            self.find(&sink.view)?.check_followable()?;
            self.sinks.insert(name, sink);
        }
        Ok(())
    }

    /// Drops the sinks of some relations, or fails if there is one and it may not.
    pub(crate) fn drop_sinks_of(
        &mut self,
        ids: &BTreeSet<RelationId>,
        cascade: bool,
    ) -> Result<()> {
        let is_doomed =
            |sink: &&Arc<Sink>| self.find(&sink.view).is_ok_and(|it| ids.contains(&it.id));
        let doomed = Vec::from_iter(self.sinks.values().filter(is_doomed).cloned());
        doomed.iter().for_each(|sink| self.note_last_owner(&sink.view));
        for sink in doomed {
            if !cascade {
                return Err(needs_cascade(&sink.view, "sink", &sink.name));
            }
            self.sinks.remove(&sink.name);
        }
        Ok(())
    }

    /// Takes back the sinks that a transaction's `changes` have dropped since `before` with a relation
    /// that it has made again. That is how tools replace one. They make its readers again later, so the
    /// sinks of those stay too, and wait for their names.
    pub(crate) fn keep_sinks_of_names_made_again(&mut self, before: &Self, changes: &[Change]) {
        if replays_before(5) || self.sinks == before.sinks {
            return;
        }
        let swept = before.swept_by_swaps(changes);
        for (name, sink) in &before.sinks {
            let stays = match self.find_even_pending(&sink.view) {
                Ok(new) => new.check_followable().is_ok() && self.has_passed_on(&sink.view, before),
                Err(_) => before.find(&sink.view).is_ok_and(|old| swept.contains(&old.id)),
            };
            if stays {
                self.sinks.entry(name.clone()).or_insert_with(|| sink.clone());
            }
            if stays && !self.is_taken(&sink.view) {
                self.keep_name_for_owner_in(before, &sink.view);
            }
        }
    }
}

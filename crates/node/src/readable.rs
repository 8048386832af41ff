//! The streams that a readable epoch may have. A dropped one keeps its rows for as long as that is so.
//!
//! A node knows only of those that it has seen since it started. Its replicas refuse to scan any
//! other, and the query moves on.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{CatalogVersion, Epoch, RelationId};
use tidemark_catalog::{Catalog, Relation};

type Streams = Arc<BTreeMap<RelationId, Arc<Relation>>>;

#[derive(Default)]
pub(crate) struct ReadableStreams {
    all: Streams,
    /// For those that have been dropped, an epoch that no longer has them.
    gone_by: BTreeMap<RelationId, Epoch>,
    noted: CatalogVersion,
}

impl ReadableStreams {
    /// Takes in the newest epoch's catalog.
    pub fn note(&mut self, epoch: Epoch, catalog: &Catalog) {
        if std::mem::replace(&mut self.noted, catalog.version) == catalog.version {
            return;
        }
        let streams = catalog.live().filter(|table| table.is_stream());
        Arc::make_mut(&mut self.all).extend(streams.map(|stream| (stream.id, stream.clone())));
        for &id in self.all.keys().filter(|id| catalog.get(**id).is_err()) {
            self.gone_by.entry(id).or_insert(epoch);
        }
    }

    /// Forgets those that only earlier epochs have.
    pub fn forget_before(&mut self, oldest: Epoch) {
        for (id, _) in self.gone_by.extract_if(.., |_, epoch| *epoch <= oldest) {
            Arc::make_mut(&mut self.all).remove(&id);
        }
    }

    pub fn all(&self) -> Streams {
        self.all.clone()
    }
}

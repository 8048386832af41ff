//! The costly parts of lowering a graph, kept for its next plan.
//!
//! Each definition makes a new plan of all cohorts, and leaves nearly all of them as they were. These
//! parts depend only on the graph and on which of its views are computed.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use datafusion::logical_expr::Expr;
use parking_lot::Mutex;
use tidemark_base::{RelationId, Result};

use super::inputs_of;
use crate::operators::aggregate::Combine;
use crate::operators::queue::Layout;
use crate::operators::stored::Stored;
use crate::plan::demand::{Consumers, Demand};
use crate::plan::units::Unit;
use crate::row::frame::ExprId;
use crate::{Graph, VertexId};

pub(super) struct Compiled {
    views: Vec<RelationId>,
    /// By vertex, whether one of the views needs it.
    pub is_live: Vec<bool>,
    pub demand: Demand,
    /// By their input.
    pub combines: Kept<VertexId, Combined>,
    pub stored: Kept<RelationId, Stored>,
}

/// All the live aggregates and tops over one input.
pub(super) struct Combined {
    pub combine: Arc<Combine>,
    /// Each top, with its columns in terms of the input's.
    pub tops: Vec<(VertexId, Vec<Expr>)>,
    pub readers: Vec<(ExprId, Consumers)>,
    pub units: Vec<(usize, Arc<Unit>, Consumers)>,
    /// How rows wait for the units.
    pub layout: Layout,
}

pub(super) struct Kept<K, V>(Mutex<BTreeMap<K, Arc<V>>>);

impl<K: Ord, V> Kept<K, V> {
    pub fn get_or(&self, key: K, make: impl FnOnce() -> Result<V>) -> Result<Arc<V>> {
        if let Some(known) = self.0.lock().get(&key) {
            return Ok(Arc::clone(known));
        }
        let made = Arc::new(make()?);
        Ok(Arc::clone(self.0.lock().entry(key).or_insert(made)))
    }
}

/// What a graph's last plan has compiled.
#[derive(Default)]
pub(crate) struct LastCompiled(Mutex<Option<Arc<Compiled>>>);

impl fmt::Debug for LastCompiled {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("LastCompiled")
    }
}

impl Compiled {
    pub fn of(graph: &Graph, views: Vec<RelationId>) -> Arc<Self> {
        let mut last = graph.compiled.0.lock();
        last.take_if(|it| it.views != views);
        Arc::clone(last.get_or_insert_with(|| Self::new(graph, views).into()))
    }

    fn new(graph: &Graph, views: Vec<RelationId>) -> Self {
        let mut is_live = vec![false; graph.vertices.len()];
        let outputs = views.iter().map(|id| (*id, &graph.outputs[id]));
        outputs.clone().for_each(|(_, output)| is_live[output.last_vertex().0] = true);
        views.iter().filter_map(|id| graph.copy_for(*id)).for_each(|it| is_live[it.0] = true);
        for id in (0..is_live.len()).rev() {
            if is_live[id] {
                inputs_of(graph, VertexId(id)).iter().for_each(|input| is_live[input.0] = true);
            }
        }
        let demand = Demand::new(graph, outputs, &is_live);
        let (combines, stored) = (Kept(Mutex::default()), Kept(Mutex::default()));
        Self { views, is_live, demand, combines, stored }
    }
}

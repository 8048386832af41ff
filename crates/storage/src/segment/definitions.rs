//! One copy of each column's definition, for all the segments that a process lists.

use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tidemark_base::Map;
use tidemark_catalog::Column;

use super::Info;

static KNOWN: LazyLock<Mutex<Known>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Known {
    by_name: Map<String, Vec<Arc<Column>>>,
    /// How many were in use when the others were last forgotten, and how many have been added since.
    kept: usize,
    added: usize,
}

impl Known {
    fn share(&mut self, own: &mut Arc<Column>) {
        if let Some(same) = self.by_name.get(&own.name).into_iter().flatten().find(|it| *it == own)
        {
            return *own = same.clone();
        }
        self.by_name.entry(own.name.clone()).or_default().push(own.clone());
        self.added += 1;
    }

    fn forget_unused(&mut self) {
        self.by_name.retain(|_, all| {
            all.retain(|it| Arc::strong_count(it) > 1);
            !all.is_empty()
        });
        (self.kept, self.added) = (self.by_name.values().map(Vec::len).sum(), 0);
    }
}

impl Info {
    #[cfg(test)]
    pub fn shares_definitions_with(&self, other: &Self) -> bool {
        self.columns
            .iter()
            .zip(&other.columns)
            .all(|(a, b)| Arc::ptr_eq(&a.definition, &b.definition))
    }

    pub(super) fn with_shared_definitions(mut self) -> Self {
        self.columns.shrink_to_fit();
        let mut known = KNOWN.lock();
        self.columns.iter_mut().for_each(|column| known.share(&mut column.definition));
        if known.added > known.kept {
            known.forget_unused();
        }
        self
    }
}

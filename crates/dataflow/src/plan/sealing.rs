//! Which arrangements may be [sealed](tidemark_sealed).
//!
//! Any could be, since readers see no difference. But a scan of one key's entries opens a tile in
//! every period, so those that ordinary rows look up in that way are left hot.

use std::collections::BTreeSet;

use tidemark_base::ArrangementId;

use crate::Plan;
use crate::operators::sealing::Columnar;
use crate::operators::stored::Store;
use crate::plan::task::{Apply, Probe, RollupMerge, Task, Work};

impl Plan {
    /// The arrangements that keep history, and whose keys have a time.
    pub fn sealable(&self) -> &tidemark_sealed::Sealable {
        self.sealable.get_or_init(|| {
            let dimensions = BTreeSet::from_iter(self.tasks.iter().filter_map(|task| {
                let Work::Probe(Probe(rollups)) = &task.work else { return None };
                Some(rollups.dimension_state())
            }));
            let all =
                self.tasks.iter().filter_map(sealable).filter(|it| !dimensions.contains(&it.0));
            all.map(|(id, sealable)| (id, sealable.form as _)).collect()
        })
    }
}

fn sealable(task: &Task) -> Option<(ArrangementId, Columnar)> {
    let store = match &task.work {
        Work::Table(table) => Store::Table(table.clone()),
        Work::Arrange(rows) => Store::Rows(rows.clone()),
        Work::Merge(merge) => Store::Groups(merge.schema.clone()),
        Work::RollupMerge(RollupMerge { rollups, member }) => {
            Store::Groups(rollups.members[*member].schema.clone())
        }
        Work::Operator(Apply { operator, input_types, .. }) => {
            let Some((join, sides)) = operator.join() else {
                return Some((
                    task.state,
                    Columnar::of_sorted(&input_types[0], &operator.slice_order()?.by)?,
                ));
            };
            // Only the facts of a join with a dimension are seldom looked up.
            let facts = join
                .sides
                .iter()
                .position(|it| !it.is_unique)
                .filter(|it| join.sides[1 - it].is_unique)?;
            return Some((
                ArrangementId(task.state.0 + facts as u64),
                Columnar::of_rows(&sides[facts])?,
            ));
        }
        _ => return None,
    };
    Some((task.state, Columnar::of(&store)?))
}

//! The task of a top, with its mirror and the aggregates that are derived from it.

use tidemark_base::Result;

use super::{Execute, Mail, Turn};
use crate::operators::aggregate::Audience;
use crate::operators::flow::Flow;
use crate::plan::derived::Derived;
use crate::plan::task::Rank;
use crate::runtime::turn::Tasks;
use crate::{Batch, codec};

impl Execute for Rank {
    fn run(&self, turn: &mut Turn) -> Result<Option<Flow>> {
        let [all, owed] =
            [Audience::All, Audience::Owed].map(|it| turn.letters(0, it.port(self.port)));
        let (ranking, overlay, state) = (&self.ranking, turn.context.overlay, turn.task.state);
        let all = all.open()?;
        let changes = self.update(turn, &all)?;
        let Some(mut stored) = overlay.lagging(state) else { return Ok(Some(Flow::Rows(changes))) };
        let (rows, weights) = ranking.update(&mut stored, &[all, owed.open()?].concat())?;
        let derived = turn.derived();
        if !derived.is_empty() {
            let mut lagging = vec![ranking.decode(&rows, weights)?];
            if !turn.mended.is_empty() {
                // These are about to be copied from the mirror.
                lagging.push(ranking.rows_of(&stored, turn.mended)?.negated());
                lagging.push(ranking.rows_of(&overlay.arrangement(state), turn.mended)?);
            }
            let lagging = Batch::concat(&turn.task.types, lagging);
            for derived in derived {
                derived.send(&changes, Audience::Others, turn.outbox);
                derived.send(&lagging, Audience::Owed, turn.outbox);
            }
        }
        Ok(Some(Flow::Rows(changes)))
    }

    fn rests(&self, mail: &Mail) -> bool {
        [Audience::All, Audience::Owed].iter().all(|it| mail.has_none(0, it.port(self.port)))
            && !mail.owed.offers.contains_key(&mail.task.state)
    }
}

impl Rank {
    /// Gives the epoch's rows to the top that later tasks see, and returns its changes.
    fn update(&self, turn: &mut Turn, letters: &[(&[u8], &[u8])]) -> Result<Batch> {
        let (ranking, overlay, state) = (&self.ranking, turn.context.overlay, turn.task.state);
        let offers = turn.context.owed.offers.get(&state).map_or(&[][..], Vec::as_slice);
        if let (Some(mirror), None) = (overlay.mirror_of(state), &turn.context.mending) {
            let posted = (!letters.is_empty()).then(|| ranking.offers_in(letters)).transpose()?;
            let (rows, changed) =
                ranking.offer(mirror, &Vec::from_iter(offers.iter().chain(&posted)))?;
            overlay.write_slots(state, changed);
            return Ok(rows);
        }
        let keys = offers.iter().map(|it| codec::encode_keys(&it.keys, it.entries.len()));
        let (keys, mut letters) = (Vec::from_iter(keys), letters.to_vec());
        letters.extend(
            keys.iter().zip(offers).flat_map(|(keys, it)| keys.iter().zip(it.entries.iter())),
        );
        let mending = turn.context.mending.as_mut();
        let mended =
            mending.map_or(Ok(None), |it| it.mend_top(overlay.arrangement(state), &letters))?;
        let (rows, weights) = ranking.update(&mut overlay.arrangement(state), &letters)?;
        let changes = mended.into_iter().chain([ranking.decode(&rows, weights)?]);
        Ok(Batch::concat(&turn.task.types, changes.collect()))
    }
}

impl<'a> Turn<'a, '_> {
    /// The aggregates that this top feeds in this epoch.
    fn derived(&self) -> Vec<&'a Derived> {
        let Tasks { step, workspace, .. } = self.tasks;
        let mirrored =
            workspace.deferrals.mirrored.iter().map(|it| &step.plan.deferrals.by_target[it]);
        let own = mirrored.filter(|it| it.0.source_of(it.target()).task == self.id);
        own.filter_map(|it| it.target().derived()).collect()
    }
}

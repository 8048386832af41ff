//! Adding up what the owners report of their partitions.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Code, Error, Map, RelationId};
use tidemark_catalog::{Backlog, SUSPENDED, Slice, ViewReport};

use crate::OwnerReport;

impl OwnerReport {
    /// Leaves one report of each view that has only figures to report, in place of one for each
    /// partition. Their totals and the longest delay stay the same. The cohort that takes a `slice`
    /// is left alone, since its next one is sized by each partition's time.
    pub fn fold_views(owners: &mut [Self], slice: Option<Slice>) {
        // Every partition says the same of a view that is behind.
        let mut behind = BTreeSet::new();
        for owner in owners.iter_mut() {
            owner.errors.retain(|it| it.1.code != Code::RETRY || behind.insert(it.clone()));
        }
        let Some((first, others)) = owners.split_first_mut() else { return };
        let can_fold =
            |it: &ViewReport| it.is_plain() && slice.is_none_or(|slice| slice.cohort != it.cohort);
        let folded = first.views.iter().enumerate().filter(|(_, report)| can_fold(report));
        let mut places: Map<_, _> = folded.map(|(place, it)| ((it.id, it.cohort), place)).collect();
        for report in others.iter_mut().flat_map(|it| it.views.extract_if(.., |it| can_fold(it))) {
            match *places.entry((report.id, report.cohort)).or_insert(first.views.len()) {
                place if place < first.views.len() => first.views[place].add(&report),
                _ => first.views.push(report),
            }
        }
    }
}

/// What one partition has raised may be of a change that another is still taking in slices.
pub(crate) fn view_errors(owners: &[OwnerReport]) -> BTreeMap<RelationId, Error> {
    let mut errors: Vec<_> = owners.iter().flat_map(|owner| owner.errors.iter().cloned()).collect();
    errors.sort_by_key(|(_, error)| (error.code == SUSPENDED, error.code == Code::RETRY));
    errors.into_iter().collect()
}

pub(crate) fn backlogs(owners: &[OwnerReport]) -> BTreeMap<RelationId, Backlog> {
    let mut backlogs = BTreeMap::<_, Backlog>::new();
    for report in owners.iter().flat_map(|owner| &owner.views) {
        if let Some(more) = report.backlog {
            backlogs.entry(report.id).and_modify(|sum| *sum = sum.plus(more)).or_insert(more);
        }
    }
    backlogs
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidemark_base::CohortId;

    use super::*;

    #[test]
    fn a_view_that_is_behind_in_every_partition_is_reported_once() {
        let (id, since) = (RelationId(1), Default::default());
        let backlog = Some(Backlog { rows: 2, bytes: 30, since, is_in_order: false });
        let views = vec![ViewReport { id, backlog, ..ViewReport::default() }];
        let errors = vec![(id, Backlog::error("v"))];
        let owners = vec![OwnerReport { views, errors, ..OwnerReport::default() }; 3];
        let mut folded = owners.clone();
        OwnerReport::fold_views(&mut folded, None);
        assert_eq!(backlogs(&folded), backlogs(&owners));
        assert_eq!(view_errors(&folded), view_errors(&owners));
        assert!(folded[1..].iter().all(|owner| *owner == OwnerReport::default()));
    }

    #[test]
    fn folding_keeps_each_views_totals_its_longest_delay_and_its_troubles() {
        let ms = Duration::from_millis;
        let report = |id, cpu, slowest_reader| ViewReport {
            id: RelationId(id),
            row_delta: -1,
            state_bytes: 10,
            cpu: ms(cpu),
            readers_cpu: ms(2 * slowest_reader),
            slowest_reader: ms(slowest_reader),
            ..ViewReport::default()
        };
        let troubled = ViewReport { is_busy: true, ..report(1, 50, 0) };
        let views = [
            vec![report(1, 1, 3)],
            vec![report(1, 7, 0), report(2, 4, 0)],
            vec![troubled.clone(), report(2, 2, 3)],
        ];
        let owners = views.map(|views| OwnerReport { views, ..OwnerReport::default() });
        let (mut folded, mut sliced) = (owners.clone(), owners.clone());
        OwnerReport::fold_views(
            &mut sliced,
            Some(Slice { cohort: CohortId(0), rows: 1, has_read_all: false }),
        );
        assert_eq!(sliced, owners);
        OwnerReport::fold_views(&mut folded, None);
        let figures =
            |it: &ViewReport| (it.row_delta, it.state_bytes, it.cpu + it.readers_cpu, it.delay());
        let totals = Vec::from_iter(folded[0].views.iter().map(figures));
        assert_eq!(totals, [(-2, 20, ms(14), ms(7)), (-2, 20, ms(12), ms(5))]);
        assert_eq!((&folded[1].views[..], &folded[2].views[..]), (&[][..], &[troubled][..]));
    }
}

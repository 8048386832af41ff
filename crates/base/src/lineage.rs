//! Which of a cluster's histories a node has, and how far.
//!
//! A cluster *forks* whenever it goes back, to copied folders or to the survivors of a loss. The
//! history that it leaves may have gone on, or may yet, with the same ids, terms and positions. So
//! each history has a random id, and two nodes talk only if one's past is a part of the other's.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Position, Timestamp};

/// A lineage must fit a handshake. A folder that has missed more forks counts as a stranger's.
const FORKS_KEPT: usize = 24;

/// The default is that of an empty folder.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// Zero until the first fork.
    id: u64,
    /// The histories that led to this one, oldest first, and where each was left.
    forks: Vec<(u64, Fork)>,
    /// The first epoch after copies were last accepted.
    pub copied_at: Epoch,
    /// The newest epoch that the node has heard of, and when that committed.
    pub reached: (Epoch, Timestamp),
    /// The node's folder is an accepted copy, and its cluster has yet to fork.
    pub must_fork: bool,
    /// It was such a copy, and some of its groups may still lack what the others rest on.
    pub is_unchecked: bool,
    /// How far the meta group's log is known to have committed.
    pub committed: Position,
    /// Tells a copy's backups from its original's.
    pub name: u64,
    /// The fork awaits the end of an upgrade, so the node has suspended the sinks without it.
    pub forks_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fork {
    /// The copies had this epoch, and no later one.
    Copy(Epoch),
    /// An operator gave up whatever the missing nodes had saved until this time.
    Recovery(Timestamp),
}

impl Lineage {
    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn accept_copy(&mut self) {
        (self.must_fork, self.is_unchecked, self.forks_late) = (true, true, false);
    }

    /// Begins a history under a random id.
    pub fn fork(&mut self, id: u64, at: Fork) {
        self.forks.push((std::mem::replace(&mut self.id, id), at));
        self.forks.drain(..self.forks.len().saturating_sub(FORKS_KEPT));
    }

    /// Where this history has left the other, if it descends from that.
    pub fn fork_from(&self, other: &Self) -> Option<Fork> {
        self.forks.iter().find(|(id, _)| *id == other.id).map(|(_, at)| *at)
    }

    /// Whether all that the other has is in this history, or was given up by an operator.
    fn covers(&self, other: &Self) -> bool {
        let (epoch, time) = other.reached;
        match self.fork_from(other) {
            Some(Fork::Copy(end)) => epoch <= end,
            Some(Fork::Recovery(end)) => time <= end,
            None => self.id == other.id || other.id == 0 && epoch == Epoch(0),
        }
    }

    pub fn agrees_with(&self, other: &Self) -> bool {
        self.covers(other) || other.covers(self)
    }

    /// Whether this side has gone on after a recovery on the other gave it up.
    pub fn was_given_up_by(&self, other: &Self) -> bool {
        let copied = self.forks.iter().filter(|(_, at)| matches!(at, Fork::Copy(_)));
        let is_recovered = |id| {
            other.forks.iter().any(|it| matches!(it, (left, Fork::Recovery(_)) if *left == id))
        };
        copied.map(|it| it.0).chain([self.id]).any(is_recovered) && !self.agrees_with(other)
    }

    /// Takes up what another node of the same cluster has, unless that is older. A meta leader that is
    /// no copy shows that the cluster has not gone back.
    pub fn follow(&mut self, other: &Self) {
        let is_older = match self.id == other.id {
            true => other.reached < self.reached,
            false => self.fork_from(other).is_some() || *other == Self::default(),
        };
        if !is_older {
            let must_fork = self.must_fork && other.must_fork && self.copied_at == other.copied_at;
            let (is_unchecked, forks_late) = (self.is_unchecked, self.forks_late && must_fork);
            *self = Self { must_fork, is_unchecked, forks_late, ..other.clone() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A folder, with the steps whose epochs it has, and those that an operator has given up.
    #[derive(Clone, Default)]
    struct Folder {
        lineage: Lineage,
        has: Vec<u64>,
        gave_up: Vec<u64>,
    }

    /// Lets any folder so far take any step, on a copy of itself.
    fn explore(folders: &mut Vec<Folder>) {
        let new = folders.last().unwrap();
        for old in &*folders {
            let covers = |one: &Folder, other: &Folder| {
                other.has.iter().all(|it| one.has.contains(it) || one.gave_up.contains(it))
            };
            let agree = new.lineage.agrees_with(&old.lineage);
            assert!(!agree || covers(new, old) || covers(old, new), "{:?}", [&old.has, &new.has]);
            assert!(agree || !new.has.starts_with(&old.has), "{:?}", [&old.has, &new.has]);
        }
        let step = folders.len() as u64;
        let now = Timestamp(step as i64);
        for (from, kind) in (0..folders.len()).flat_map(|it| [0, 1, 2].map(|kind| (it, kind))) {
            let mut next = folders[from].clone();
            let Lineage { id, reached: (epoch, _), .. } = next.lineage;
            match kind {
                _ if step == 7 => return,
                // Only the newest folder of a history goes on without a fork.
                0 if folders[from + 1..].iter().any(|it| it.lineage.id == id) => continue,
                0 => {}
                1 => next.lineage.fork(step, Fork::Copy(epoch)),
                _ => {
                    next.lineage.fork(step, Fork::Recovery(now));
                    next.gave_up = Vec::from_iter(0..step);
                }
            }
            next.lineage.reached = (epoch.next(), now);
            next.has.push(step);
            folders.push(next);
            explore(folders);
            folders.pop();
        }
    }

    #[test]
    fn a_folder_agrees_with_its_own_past_and_with_no_other_history() {
        explore(&mut vec![Folder::default()]);
    }

    #[test]
    fn a_copy_must_fork_until_it_hears_of_copies_being_accepted_and_never_follows_back() {
        let first = Lineage { reached: (Epoch(5), Timestamp(5)), ..Lineage::default() };
        let (mut own, mut leader) = (Lineage { must_fork: true, ..first.clone() }, first.clone());
        leader.must_fork = true;
        leader.fork(1, Fork::Recovery(Timestamp(6)));
        own.follow(&leader);
        assert!(own.must_fork && own.id == 1);
        leader.fork(2, Fork::Copy(Epoch(5)));
        leader.copied_at = Epoch(99);
        for heard in [&leader, &first, &Lineage::default()] {
            own.follow(heard);
            assert_eq!(own, Lineage { must_fork: false, ..leader.clone() });
        }
    }
}

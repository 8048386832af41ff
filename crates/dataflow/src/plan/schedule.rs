//! Runs one stage's tasks side by side, each as soon as its inputs have run.
//!
//! The task that became ready last goes first, so a flow is used while it is in cache and is freed
//! early. Among equals, that on which more views rest goes first, as its chain tends to be the longest.

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidemark_base::{Error, Result, env};

use crate::plan::task::Task;
use crate::plan::threads::side_by_side;
use crate::row::mail::TaskId;

/// The order among one stage's tasks, which it knows by their places in `tasks`.
#[derive(Debug)]
pub(crate) struct Schedule {
    /// Those on which the fewest views rest come first.
    tasks: Vec<TaskId>,
    /// For each task, how many of its inputs are in this stage, and which tasks it is an input of.
    waits: Vec<u32>,
    followers: Vec<Vec<usize>>,
}

struct Progress {
    waits: Vec<u32>,
    ready: Vec<usize>,
    unfinished: usize,
    failure: Option<Error>,
}

impl Schedule {
    pub fn new(stage: &[TaskId], all: &[Task], sharers: &[u32]) -> Self {
        let rank = |id: TaskId| (sharers[id], std::cmp::Reverse(id));
        let mut tasks = stage.to_vec();
        tasks.sort_by_key(|&id| rank(id));
        let (mut waits, mut followers) = (vec![0; tasks.len()], vec![Vec::new(); tasks.len()]);
        for (place, &id) in tasks.iter().enumerate() {
            for &input in &all[id].inputs {
                if let Ok(leader) = tasks.binary_search_by_key(&rank(input), |&id| rank(id)) {
                    followers[leader].push(place);
                    waits[place] += 1;
                }
            }
        }
        Self { tasks, waits, followers }
    }

    /// Runs every task, with a thread for each of `desks`. None starts once one has failed.
    pub fn run<D: Send>(
        &self,
        desks: &mut [D],
        work: impl Fn(&mut D, TaskId) -> Result<()> + Sync,
    ) -> Result<()> {
        let (waits, unfinished) = (self.waits.clone(), self.tasks.len());
        let ready = (0..unfinished).filter(|&place| waits[place] == 0).collect();
        let progress = Mutex::new(Progress { waits, ready, unfinished, failure: None });
        let changed = Condvar::new();
        let serve = |desk: &mut D| self.serve(&progress, &changed, |task| work(desk, task));
        side_by_side(desks, serve);
        progress.into_inner().failure.map_or(Ok(()), Err)
    }

    fn serve(
        &self,
        progress: &Mutex<Progress>,
        changed: &Condvar,
        mut work: impl FnMut(TaskId) -> Result<()>,
    ) {
        let mut progress = progress.lock();
        while progress.unfinished > 0 && progress.failure.is_none() {
            let Some(place) = progress.ready.pop() else {
                changed.wait(&mut progress);
                continue;
            };
            if !progress.ready.is_empty() {
                changed.notify_one();
            }
            let run = || env::contain(|| work(self.tasks[place]));
            if let Err(error) = MutexGuard::unlocked(&mut progress, run) {
                progress.failure.get_or_insert(error);
            }
            progress.unfinished -= 1;
            for &follower in &self.followers[place] {
                progress.waits[follower] -= 1;
                if progress.waits[follower] == 0 {
                    progress.ready.push(follower);
                }
            }
        }
        changed.notify_all();
    }
}

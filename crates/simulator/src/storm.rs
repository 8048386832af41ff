//! Which faults happen when.
//!
//! Each storm draws its own few kinds of fault, because a run with all of them at once spends its
//! time with no leader and proves little. Faults overlap, and each is undone after a random time.
//!
//! One disk at most forgets in each round, and an old copy is never from before the last disk that
//! forgot was repaired. That is the limit of what probation promises.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::GroupId;
use tidemark_net::sim::Faults;
use tidemark_replication::Space;

use crate::check::{self, ensure};
use crate::disk::Disk;
use crate::world::{Scenario, World, address};
use crate::{one_in, pick, random_time};

/// Shorter than the audit of an idle leader, so that nothing here relies on that to recover.
const RECOVERY_LIMIT: Duration = Duration::from_secs(25);
const RECOVERY_POLL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    BadNetwork,
    OneWayCut,
    Isolation,
    Split,
    Pause,
    ClockJump,
    Crash,
    Bounce,
    PowerCut,
    HungDisk,
    FullDisk,
    Operation,
    Ambush,
    Amnesia,
}

const FAULTS: [(Fault, &str); 14] = [
    (Fault::BadNetwork, "fault: loss, duplication and delay"),
    (Fault::OneWayCut, "fault: one-way cut"),
    (Fault::Isolation, "fault: isolation"),
    (Fault::Split, "fault: split"),
    (Fault::Pause, "fault: pause"),
    (Fault::ClockJump, "fault: clock jump"),
    (Fault::Crash, "fault: crash"),
    (Fault::Bounce, "fault: restart that nobody has time to notice"),
    (Fault::PowerCut, "fault: several crash"),
    (Fault::HungDisk, "fault: hung disk"),
    (Fault::FullDisk, "fault: full disk"),
    (Fault::Operation, "fault: operator's move"),
    (Fault::Ambush, "fault: a leader wakes beside an old disk"),
    (Fault::Amnesia, "fault: crash of the forgetful node"),
];

#[derive(Clone, Copy, Debug)]
enum Amnesia {
    Empty,
    Old,
    OldLog,
    DamagedCheckpoint(GroupId),
    DamagedLog(GroupId),
    Discard(GroupId),
}

#[derive(Clone, Copy, Debug)]
enum Undo {
    Calm,
    Reconnect(usize),
    Resume(usize),
    Start(usize),
    Unhang(usize),
    MakeRoom(usize),
}

struct Storm<'a, S> {
    world: &'a mut World<S>,
    undos: BTreeMap<(Duration, u64), Undo>,
    /// Each partition under way, as the links that it cuts.
    partitions: Vec<Vec<(usize, usize)>>,
    /// The one node whose disk may forget, and an earlier copy of that disk.
    forgetful: usize,
    backup: Disk,
}

/// Runs a whole seed.
pub fn run<S: Scenario>(world: &mut World<S>) {
    (0..world.nodes.len()).for_each(|node| world.start(node));
    recover(world);
    for _ in 0..pick(&[1, 1, 2]) {
        let forgetful = fastrand::usize(..world.nodes.len());
        let backup = world.nodes[forgetful].disk.copy();
        let (undos, partitions) = <_>::default();
        Storm { world, undos, partitions, forgetful, backup }.rage();
        let calmed_at = world.now;
        recover(world);
        world.slowest_recovery = world.slowest_recovery.max(world.now - calmed_at);
        // Damage that nobody has come upon would be a second forgetful disk in the next round.
        if world.nodes[forgetful].disk.log.mend() {
            recover(world);
        }
    }
    world.scenario.conclude();
}

pub fn recover<S: Scenario>(world: &mut World<S>) {
    tracing::info!("calm");
    world.scenario.calm();
    let deadline = world.now + RECOVERY_LIMIT;
    while let Some(complaint) = world.scenario.complaint().filter(|_| !check::has_failed()) {
        ensure!(Recovers, world.now < deadline, "{complaint}{}", world.describe());
        world.run_until(world.now + RECOVERY_POLL);
    }
}

impl<S: Scenario> Storm<'_, S> {
    fn rage(mut self) {
        let mut faults = FAULTS.to_vec();
        fastrand::shuffle(&mut faults);
        faults.truncate(fastrand::usize(2..=7));
        faults.extend(FAULTS.last().filter(|_| one_in(2)));
        let end = self.world.now + Duration::from_millis(fastrand::u64(4000..14_000));
        let longest_gap_ms = pick(&[500, 2000, 4000]);
        while self.world.now < end && !check::has_failed() {
            let (fault, name) = pick(&faults);
            check::note(name, ());
            self.inflict(fault);
            self.run_until(self.world.now + random_time(30, longest_gap_ms));
            if one_in(8) {
                self.backup = self.world.nodes[self.forgetful].disk.copy();
            }
        }
        while let Some((_, undo)) = self.undos.pop_first() {
            self.undo(undo);
        }
    }

    fn run_until(&mut self, time: Duration) {
        while let Some(next) = self.undos.first_entry().filter(|next| next.key().0 <= time) {
            let ((at, _), undo) = next.remove_entry();
            self.world.run_until(at);
            self.undo(undo);
        }
        self.world.run_until(time);
    }

    fn later(&mut self, undo: Undo) {
        let delay = if one_in(4) { random_time(8, 500) } else { random_time(500, 12_000) };
        self.undos.insert((self.world.now + delay, fastrand::u64(..)), undo);
    }

    /// Half the time, a node that leads something.
    fn victim(&self) -> usize {
        let (scenario, count) = (&self.world.scenario, self.world.nodes.len());
        let group = pick(&scenario.groups());
        let leads = |&node: &usize| {
            scenario.host(node).and_then(|host| host.status(group)).is_some_and(|it| it.leads)
        };
        (0..count).find(leads).filter(|_| one_in(2)).unwrap_or_else(|| fastrand::usize(..count))
    }

    fn inflict(&mut self, fault: Fault) {
        let (node, count) = (self.victim(), self.world.nodes.len());
        tracing::info!(?fault, node = node + 1);
        match fault {
            Fault::BadNetwork => {
                self.world.network.set_faults(Faults {
                    loss: pick(&[0.0, 0.02, 0.1, 0.3]),
                    duplication: pick(&[0.0, 0.05, 0.3]),
                    min_delay: Duration::ZERO,
                    max_delay: random_time(2, 2000),
                });
                self.later(Undo::Calm);
            }
            Fault::OneWayCut => {
                let (other, is_all, is_inward) = (fastrand::usize(..count), one_in(2), one_in(2));
                self.partition(|from, to| {
                    let (near, far) = if is_inward { (to, from) } else { (from, to) };
                    near == node && (is_all || far == other)
                });
            }
            Fault::Isolation => self.partition(|from, to| from == node || to == node),
            Fault::Split => {
                // Those on side zero reach both of the others.
                let sides: Vec<_> = (0..count).map(|_| pick(&[0, 1, 1, 2, 2])).collect();
                self.partition(|from, to| sides[from] * sides[to] == 2);
            }
            Fault::Pause => {
                self.world.nodes[node].paused_at.get_or_insert(self.world.now);
                self.later(Undo::Resume(node));
            }
            Fault::ClockJump => {
                let micros = random_time(10, 1_000_000_000).as_micros() as i64;
                self.world.nodes[node].skew_micros = pick(&[micros, -micros]);
            }
            Fault::Crash => self.crash(node),
            Fault::Bounce => {
                self.world.crash(node);
                self.world.start(node);
            }
            Fault::PowerCut => {
                let is_everywhere = one_in(2);
                (0..count).filter(|_| is_everywhere || one_in(2)).for_each(|node| self.crash(node));
            }
            Fault::HungDisk => {
                self.world.nodes[node].disk.log.set_hung(true);
                self.later(Undo::Unhang(node));
            }
            Fault::FullDisk => {
                self.world.nodes[node].disk.log.set_space(pick(&[Space::Low, Space::Exhausted]));
                self.later(Undo::MakeRoom(node));
            }
            Fault::Operation => self.world.operate(node),
            Fault::Ambush => self.ambush(node),
            Fault::Amnesia => self.forget(),
        }
    }

    /// A node sleeps through its own deposition. When it wakes, the only one that it can reach has
    /// forgotten that too. Independent faults almost never line up like this.
    fn ambush(&mut self, sleeper: usize) {
        let forgetful = self.forgetful;
        self.backup = self.world.nodes[forgetful].disk.copy();
        self.world.nodes[sleeper].paused_at.get_or_insert(self.world.now);
        self.run_until(self.world.now + random_time(1000, 4000));
        self.partition(|from, to| {
            [from, to].contains(&sleeper) && ![from, to].contains(&forgetful)
        });
        self.forget();
        self.world.start(forgetful);
        self.world.resume(sleeper, one_in(2));
    }

    fn crash(&mut self, node: usize) {
        self.world.crash(node);
        self.later(Undo::Start(node));
    }

    fn forget(&mut self) {
        use Amnesia::{DamagedCheckpoint, DamagedLog, Discard, Empty, Old, OldLog};
        let (node, group) = (self.forgetful, pick(&self.world.scenario.groups()));
        let amnesia = pick(&[
            Empty,
            Empty,
            Old,
            Old,
            Old,
            OldLog,
            DamagedCheckpoint(group),
            DamagedLog(group),
            Discard(group),
        ]);
        tracing::info!(?amnesia, node = node + 1);
        match (amnesia, self.world.scenario.host(node)) {
            (Discard(group), Some(host)) => return host.discard(group),
            _ => self.crash(node),
        }
        let disk = &mut self.world.nodes[node].disk;
        match amnesia {
            Empty => *disk = Disk::empty(self.world.disk_latency),
            Old => *disk = self.backup.copy(),
            // A node refuses to start on the log of another id, which it may have had back then.
            OldLog => {
                let Disk { log, identity, .. } = self.backup.copy();
                (disk.log, disk.identity) = (log, identity);
            }
            DamagedCheckpoint(group) => disk.damage_checkpoint(group),
            DamagedLog(group) => disk.log.damage(group),
            Discard(_) => {}
        }
    }

    fn partition(&mut self, cuts: impl Fn(usize, usize) -> bool) {
        let count = self.world.nodes.len();
        let links = (0..count).flat_map(|from| (0..count).map(move |to| (from, to)));
        self.partitions.push(links.filter(|&(from, to)| from != to && cuts(from, to)).collect());
        self.later(Undo::Reconnect(self.partitions.len() - 1));
        self.rewire();
    }

    fn rewire(&self) {
        self.world.network.heal();
        for &(from, to) in self.partitions.iter().flatten() {
            self.world.network.cut(&address(from), &address(to));
        }
    }

    fn undo(&mut self, undo: Undo) {
        tracing::info!(?undo);
        match undo {
            Undo::Calm => self.world.network.set_faults(Faults::default()),
            Undo::Reconnect(partition) => {
                self.partitions[partition].clear();
                self.rewire();
            }
            Undo::Resume(node) => self.world.resume(node, one_in(2)),
            Undo::Start(node) => self.world.start(node),
            Undo::Unhang(node) => self.world.nodes[node].disk.log.set_hung(false),
            Undo::MakeRoom(node) => self.world.nodes[node].disk.log.set_space(Space::Plenty),
        }
    }
}

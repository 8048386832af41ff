//! The pieces that a scan has yet to read, and how replicas share them.
//!
//! A task that has read its own regions asks the stage's other tasks for *lots*: stretches of
//! positions that they have not begun. Positions mean the same on every replica, however each has
//! flushed and merged. Both tasks note a lot's number in their [`Ledger`].
//!
//! Nothing makes a handover reliable. The gateway accepts a stage only if every number is in exactly
//! two of its results, and else has the tasks that traded run again without trading.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{Error, NodeId, Position, RegionId, Result, env};
use tidemark_net::{Lane, Request, Service};
use tidemark_storage::Piece;

use crate::Engine;

/// A task with nothing to read may ask before the others have begun, so a node waits a little.
const START_CHECKS: usize = 20;
const START_CHECK_EVERY: Duration = Duration::from_millis(2);
/// For this long a node knows that a task has ended, and so need not wait for it.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

/// Says that a job's tasks may trade, and where they are.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Trade {
    pub(crate) id: u64,
    pub(crate) nodes: Vec<NodeId>,
}

/// A task's own regions, and the numbers of the lots that it gave or took.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub(crate) units: Vec<u32>,
    pub(crate) lots: Vec<u64>,
}

/// Whether these tasks together have read each row of their regions once.
pub(crate) fn balance<'a>(ledgers: impl Iterator<Item = &'a Ledger>) -> bool {
    let mut lots: Vec<_> = ledgers.flat_map(|ledger| &ledger.lots).collect();
    lots.sort_unstable();
    lots.chunk_by(|a, b| a == b).all(|entries| entries.len() == 2)
}

/// Some of a region's own rows or of its guests, which are stored apart.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Lot {
    pub(crate) region: RegionId,
    holds_guests: bool,
    positions: RangeInclusive<Position>,
}

impl Lot {
    fn of(region: RegionId, piece: &Piece) -> Self {
        Self { region, holds_guests: piece.holds_guests(), positions: piece.positions() }
    }

    /// Takes in a lot that starts no earlier, if they overlap.
    fn absorb(&mut self, next: &Self) -> bool {
        let overlaps = (self.region, self.holds_guests) == (next.region, next.holds_guests)
            && next.positions.start() <= self.positions.end();
        if overlaps {
            self.positions =
                *self.positions.start()..=*self.positions.end().max(next.positions.end());
        }
        overlaps
    }

    /// Its part of one of its region's pieces.
    pub(crate) fn part_of(&self, piece: Piece) -> Option<Piece> {
        let before = Position(self.positions.start().0.saturating_sub(1));
        let is_alike = piece.holds_guests() == self.holds_guests;
        piece.within(before, *self.positions.end()).filter(|_| is_alike)
    }
}

#[derive(Default)]
pub(crate) struct Pile(Mutex<State>);

#[derive(Default)]
struct State {
    /// The largest first, so that the threads finish together.
    unread: VecDeque<(Lot, Vec<Piece>)>,
    /// The pieces that are this task's for good.
    begun: Vec<(RegionId, Piece)>,
    /// An operator may read its input again. This says how far each *round* has got in `begun`.
    rounds: Vec<usize>,
    /// How often each partition has been opened.
    opened: Vec<usize>,
    /// Absent unless the task trades, and once it has answered.
    trading: Option<Trading>,
}

struct Trading {
    id: u64,
    /// Those that may still have lots to give.
    peers: VecDeque<NodeId>,
    lots: Vec<u64>,
}

impl Pile {
    /// The pile of a task that trades with the nodes that have a region in common with this one.
    pub(crate) fn trading(engine: &Engine, trade: Trade) -> Result<Self> {
        let (own, placement) = (engine.node.id(), engine.node.placement()?);
        let sets = (0..engine.node.regions()).map(|region| placement.replicas(RegionId(region)));
        let neighbours: BTreeSet<_> = sets.filter(|set| set.contains(&own)).flatten().collect();
        let mut peers = VecDeque::from(trade.nodes);
        peers.retain(|node| *node != own && neighbours.contains(node));
        let trading = Some(Trading { id: trade.id, peers, lots: Vec::new() });
        Ok(Self(Mutex::new(State { trading, ..State::default() })))
    }

    /// Puts in the task's own pieces, and says how many partitions should read the pile.
    pub(crate) fn fill(
        self: &Arc<Self>,
        engine: &Engine,
        mut pieces: Vec<(RegionId, Piece)>,
        threads: usize,
    ) -> Result<usize> {
        let mut state = self.0.lock();
        if !state.opened.is_empty() {
            return Err(Error::internal("two scans share a pile"));
        }
        let partitions =
            if state.trading.is_some() { threads } else { pieces.len().clamp(1, threads) };
        pieces.sort_by_key(|(region, it)| (*region, it.holds_guests(), *it.positions().start()));
        let mut lots = Vec::<(Lot, Vec<Piece>)>::new();
        for (region, piece) in pieces {
            let lot = Lot::of(region, &piece);
            match lots.last_mut().and_then(|(last, all)| last.absorb(&lot).then_some(all)) {
                Some(all) => all.push(piece),
                None => lots.push((lot, vec![piece])),
            }
        }
        lots.sort_by_key(|(_, all)| std::cmp::Reverse(all.iter().map(Piece::rows).sum::<u64>()));
        (state.unread, state.opened) = (lots.into(), vec![0; partitions]);
        state.trading.iter().for_each(|trading| engine.piles.enter(trading.id, self));
        Ok(partitions)
    }

    /// The round that a partition is in, now that it has been opened once more.
    pub(crate) fn open(&self, partition: usize) -> usize {
        let mut state = self.0.lock();
        let round = state.opened[partition];
        state.opened[partition] += 1;
        if round == state.rounds.len() {
            state.rounds.push(0);
        }
        round
    }

    pub(crate) fn next(&self, round: usize) -> Option<(RegionId, Piece)> {
        let mut state = self.0.lock();
        let place = state.rounds[round];
        if place == state.begun.len() {
            let (lot, pieces) = state.unread.pop_front()?;
            state.begun.extend(pieces.into_iter().map(|piece| (lot.region, piece)));
        }
        state.rounds[round] += 1;
        Some(state.begun[place].clone())
    }

    /// A lot of another task, with its number, if one has any left.
    pub(crate) async fn ask(&self, engine: &Engine) -> Option<(u64, Lot)> {
        loop {
            let (peer, trade) = {
                let mut state = self.0.lock();
                let Trading { id, peers, .. } = state.trading.as_mut()?;
                let peer = peers.pop_front()?;
                peers.push_back(peer);
                (peer, *id)
            };
            if let Ok(Some(given)) = engine.node.net().call(peer, Take { trade }).await {
                return Some(given);
            }
            self.0.lock().trading.as_mut()?.peers.retain(|other| *other != peer);
        }
    }

    /// Adds the pieces of a lot that was given, unless a round could miss them.
    pub(crate) fn accept(&self, number: u64, region: RegionId, pieces: Vec<Piece>) -> bool {
        let State { begun, rounds, trading, .. } = &mut *self.0.lock();
        let Some(trading) = trading.as_mut().filter(|_| rounds.len() == 1) else { return false };
        trading.lots.push(number);
        begun.extend(pieces.into_iter().map(|piece| (region, piece)));
        true
    }

    fn give(&self, may_have: impl Fn(RegionId) -> bool) -> Option<(u64, Lot)> {
        let State { unread, trading, .. } = &mut *self.0.lock();
        let (trading, number) = (trading.as_mut()?, env::random());
        let (lot, _) = unread.remove(unread.iter().rposition(|(lot, _)| may_have(lot.region))?)?;
        trading.lots.push(number);
        Some((number, lot))
    }

    /// Ends the trading, and returns the numbers of the lots that were given or taken.
    pub(crate) fn close(&self) -> Vec<u64> {
        self.0.lock().trading.take().map(|trading| trading.lots).unwrap_or_default()
    }
}

/// This node's piles that trade, each with when it was filled.
#[derive(Default)]
pub(crate) struct Piles(Mutex<BTreeMap<u64, (Instant, Weak<Pile>)>>);

impl Piles {
    fn enter(&self, trade: u64, pile: &Arc<Pile>) {
        let mut all = self.0.lock();
        all.retain(|_, (since, pile)| pile.strong_count() > 0 || since.elapsed() < REMEMBERED_FOR);
        all.insert(trade, (Instant::now(), Arc::downgrade(pile)));
    }

    async fn find(&self, trade: u64) -> Option<Arc<Pile>> {
        for _ in 0..START_CHECKS {
            if let Some((_, pile)) = self.0.lock().get(&trade) {
                return pile.upgrade();
            }
            tokio::time::sleep(START_CHECK_EVERY).await;
        }
        None
    }
}

#[derive(Serialize, Deserialize)]
struct Take {
    trade: u64,
}

impl Request for Take {
    const SERVICE: Service = Service(607);
    const LANE: Lane = Lane::Control;
    type Reply = Option<(u64, Lot)>;
}

pub(crate) fn serve(engine: &Arc<Engine>) {
    engine.serve(|engine, taker, Take { trade }| async move {
        let pile = engine.piles.find(trade).await;
        let placement = engine.node.placement()?;
        Ok(pile.and_then(|pile| pile.give(|region| placement.replicas(region).contains(&taker))))
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lot_that_is_lost_or_read_twice_leaves_the_ledgers_out_of_balance() {
        let is_balanced = |all: &[&[u64]]| {
            let ledger = |lots: &&[u64]| Ledger { units: Vec::new(), lots: lots.to_vec() };
            balance(all.iter().map(ledger).collect::<Vec<_>>().iter())
        };
        assert!(is_balanced(&[&[1, 2], &[], &[2], &[1]]));
        assert!(!is_balanced(&[&[1, 2], &[], &[2], &[]]));
        assert!(!is_balanced(&[&[], &[], &[2], &[1]]));
    }
}

//! A lazy DFA for each part of a pattern that is asked about. They are stepped here, byte by byte,
//! to see every place where a part matches, and so that a search can be stopped.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::util::start;
use regex_automata::{Anchored, MatchKind};
use regex_syntax::hir::Hir;
use tidemark_base::{Error, Result, stop};

use super::too_large;
use super::tree::{Greed, Kind, Node};
use crate::memory::Allowance;

const MAX_PATTERN_BYTES: usize = 64 << 10;
/// What reading a pattern takes at most, for each of its bytes.
const TREE_BYTES_PER_BYTE: usize = 512;
const MAX_NFA_BYTES: usize = 4 << 20;
const CACHE_BYTES: usize = 128 << 10;
/// For all the automata of a pattern.
const MAX_BYTES: usize = 32 << 20;
/// A step may have to visit every state of the NFA.
const BYTES_BETWEEN_CHECKS: usize = 128;

#[derive(Clone, Copy)]
pub(super) struct Part<'a>(&'a Node, Extent);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Extent {
    Whole,
    FromItem(usize),
    Times(u32, Option<u32>),
}

impl<'a> Part<'a> {
    pub fn whole(node: &'a Node) -> Self {
        Self(node, Extent::Whole)
    }

    /// The items of a sequence from this one on.
    pub fn from_item(sequence: &'a Node, index: usize) -> Self {
        Self(sequence, Extent::FromItem(index))
    }

    pub fn times(node: &'a Node, min: u32, max: Option<u32>) -> Self {
        Self(node, Extent::Times(min, max))
    }

    fn hir(self) -> Hir {
        match (self.1, &self.0.kind) {
            (Extent::FromItem(first), Kind::Sequence(items)) => {
                Hir::concat(items[first..].iter().map(Node::hir).collect())
            }
            (Extent::Times(min, max), _) => self.0.hir_times(min, max),
            _ => self.0.hir(),
        }
    }
}

/// A set of offsets into a text.
#[derive(Default)]
pub(crate) struct Positions {
    first: usize,
    words: Vec<u64>,
}

impl Positions {
    pub fn has(&self, at: usize) -> bool {
        let bit = at - self.first;
        self.words.get(bit / 64).is_some_and(|word| word >> (bit % 64) & 1 == 1)
    }

    pub fn first_from(&self, from: usize) -> Option<usize> {
        (from..self.first + self.words.len() * 64).find(|&at| self.has(at))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Direction {
    Forward,
    Backward,
}

pub(super) struct Automata {
    /// By the address of the part's node.
    built: BTreeMap<(usize, Extent, Direction), (DFA, Cache)>,
    bytes: usize,
    allowance: Allowance,
}

impl Automata {
    pub fn new(pattern_bytes: usize, is_for_view: bool) -> Result<Self> {
        if pattern_bytes > MAX_PATTERN_BYTES {
            return Err(too_large());
        }
        let mut allowance = Allowance::new(is_for_view);
        allowance.grow(pattern_bytes * TREE_BYTES_PER_BYTE)?;
        Ok(Self { built: BTreeMap::new(), bytes: 0, allowance })
    }

    /// Whether the node matches anywhere.
    pub fn occurs(&mut self, node: &Node, text: &str) -> Result<bool> {
        let (mut occurs, way) = (false, (Direction::Forward, Anchored::No));
        self.scan(Part::whole(node), way, text, 0..text.len(), |_| {
            occurs = true;
            false
        })?;
        Ok(occurs)
    }

    /// The preferred one of the acceptable ends of a part that begins with the span.
    pub fn end(
        &mut self,
        part: Part,
        text: &str,
        span: Range<usize>,
        greed: Option<Greed>,
        is_acceptable: impl Fn(usize) -> bool,
    ) -> Result<Option<usize>> {
        let mut end = None;
        self.scan(part, (Direction::Forward, Anchored::Yes), text, span, |at| {
            end = is_acceptable(at).then_some(at).or(end);
            end.is_none() || greed != Some(Greed::Shortest)
        })?;
        Ok(end)
    }

    /// Where a part can begin, if it ends with the span.
    pub fn starts(&mut self, part: Part, text: &str, span: Range<usize>) -> Result<Positions> {
        self.backward(part, Anchored::Yes, text, span)
    }

    pub fn all_starts(&mut self, node: &Node, text: &str) -> Result<Positions> {
        self.backward(Part::whole(node), Anchored::No, text, 0..text.len())
    }

    fn backward(
        &mut self,
        part: Part,
        anchored: Anchored,
        text: &str,
        span: Range<usize>,
    ) -> Result<Positions> {
        let (first, mut words) = (span.start, vec![0; span.len() / 64 + 1]);
        self.scan(part, (Direction::Backward, anchored), text, span, |at| {
            words[(at - first) / 64] |= 1 << ((at - first) % 64);
            true
        })?;
        Ok(Positions { first, words })
    }

    /// Goes through a span, and gives `found` each far end of a match for as long as it says so.
    fn scan(
        &mut self,
        part: Part,
        (direction, anchored): (Direction, Anchored),
        text: &str,
        span: Range<usize>,
        mut found: impl FnMut(usize) -> bool,
    ) -> Result<()> {
        let (dfa, cache) = self.automaton(part, direction)?;
        let is_forward = direction == Direction::Forward;
        let byte = |at: usize, is_after: bool| {
            text.as_bytes().get(at.wrapping_sub(usize::from(!is_after))).copied()
        };
        let origin = if is_forward { span.start } else { span.end };
        let start = start::Config::new().anchored(anchored).look_behind(byte(origin, !is_forward));
        let mut state = dfa.start_state(cache, &start).map_err(Error::internal)?;
        for step in 0..=span.len() {
            if step % BYTES_BETWEEN_CHECKS == 0 {
                stop::check()?;
            }
            // A DFA reports a match once it has seen the byte beyond it.
            let at = if is_forward { origin + step } else { origin - step };
            let next = match byte(at, is_forward) {
                Some(byte) => dfa.next_state(cache, state, byte),
                None => dfa.next_eoi_state(cache, state),
            };
            state = next.map_err(Error::internal)?;
            if state.is_dead() || state.is_match() && text.is_char_boundary(at) && !found(at) {
                break;
            }
        }
        Ok(())
    }

    fn automaton(&mut self, part: Part, direction: Direction) -> Result<&mut (DFA, Cache)> {
        let slot = match self.built.entry((std::ptr::from_ref(part.0).addr(), part.1, direction)) {
            Entry::Occupied(built) => return Ok(built.into_mut()),
            Entry::Vacant(slot) => slot,
        };
        stop::check()?;
        let config = thompson::Config::new()
            .reverse(direction == Direction::Backward)
            .which_captures(WhichCaptures::None)
            .nfa_size_limit(Some(MAX_NFA_BYTES));
        let nfa = thompson::Compiler::new().configure(config).build_from_hir(&part.hir());
        let nfa = nfa.map_err(|_| too_large())?;
        // The cache grows to hold at least a few states, each of which may list the NFA's.
        let bytes = 3 * nfa.memory_usage() + CACHE_BYTES;
        self.bytes += bytes;
        if self.bytes > MAX_BYTES {
            return Err(too_large());
        }
        self.allowance.grow(bytes)?;
        let config = DFA::config()
            .match_kind(MatchKind::All)
            .cache_capacity(CACHE_BYTES)
            .skip_cache_capacity_check(true);
        let dfa = DFA::builder().configure(config).build_from_nfa(nfa).map_err(|_| too_large())?;
        let cache = dfa.create_cache();
        Ok(slot.insert((dfa, cache)))
    }
}

//! A pattern's parts. A stretch without groups is one plain part, as long as it prefers one thing.

use regex_syntax::hir::{Hir, Repetition};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Greed {
    Longest,
    Shortest,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Traits {
    /// Without a preference, a part is taken as long as it can be.
    pub greed: Option<Greed>,
    /// Whether some of it prefers the longest match and some the shortest.
    pub is_mixed: bool,
    pub has_groups: bool,
}

impl Traits {
    pub fn of(greed: Option<Greed>) -> Self {
        Self { greed, ..Self::default() }
    }

    /// The first preference is that of both.
    fn then(self, next: Self) -> Self {
        let differ = self.greed.zip(next.greed).is_some_and(|(a, b)| a != b);
        Self {
            greed: self.greed.or(next.greed),
            is_mixed: self.is_mixed || next.is_mixed || differ,
            has_groups: self.has_groups || next.has_groups,
        }
    }
}

pub(super) struct Node {
    pub kind: Kind,
    pub traits: Traits,
}

pub(super) enum Kind {
    Plain(Hir),
    Group(usize, Box<Node>),
    Either(Vec<Node>),
    Sequence(Vec<Node>),
    Repeat { inner: Box<Node>, min: u32, max: Option<u32> },
}

impl Node {
    pub fn plain(hir: Hir) -> Self {
        Self { kind: Kind::Plain(hir), traits: Traits::default() }
    }

    /// Nothing looks inside a node without groups.
    fn new(kind: Kind, traits: Traits) -> Self {
        let node = Self { kind, traits };
        if traits.has_groups { node } else { Self { kind: Kind::Plain(node.hir()), traits } }
    }

    pub fn group(self, number: usize) -> Self {
        let traits = Traits { has_groups: true, ..self.traits };
        Self::new(Kind::Group(number, self.into()), traits)
    }

    pub fn repeated(self, min: u32, max: Option<u32>, greed: Option<Greed>) -> Self {
        if max == Some(0) {
            return Self::plain(Hir::empty());
        }
        let traits = Traits::of(greed).then(self.traits);
        Self::new(Kind::Repeat { inner: self.into(), min, max }, traits)
    }

    pub fn either(mut branches: Vec<Self>) -> Self {
        if branches.len() == 1 {
            return branches.remove(0);
        }
        let first = Traits::of(Some(Greed::Longest));
        let traits = branches.iter().fold(first, |all, branch| all.then(branch.traits));
        Self::new(Kind::Either(branches), traits)
    }

    pub fn sequence(atoms: Vec<Self>) -> Self {
        let traits = atoms.iter().fold(Traits::default(), |all, atom| all.then(atom.traits));
        let (mut items, mut run, mut of_run) = (Vec::new(), Vec::new(), Traits::default());
        let close = |run: Vec<Hir>, traits| {
            (!run.is_empty()).then(|| Self { kind: Kind::Plain(Hir::concat(run)), traits })
        };
        for atom in atoms {
            let joined = of_run.then(atom.traits);
            if joined.is_mixed || joined.has_groups {
                items.extend(close(std::mem::take(&mut run), std::mem::take(&mut of_run)));
                items.push(atom);
            } else {
                run.push(atom.hir());
                of_run = joined;
            }
        }
        items.extend(close(run, of_run));
        Self::new(Kind::Sequence(items), traits)
    }

    /// The texts that the node matches.
    #[recursive::recursive]
    pub fn hir(&self) -> Hir {
        match &self.kind {
            Kind::Plain(hir) => hir.clone(),
            Kind::Group(_, inner) => inner.hir(),
            Kind::Either(branches) => Hir::alternation(branches.iter().map(Self::hir).collect()),
            Kind::Sequence(items) => Hir::concat(items.iter().map(Self::hir).collect()),
            Kind::Repeat { inner, min, max } => inner.hir_times(*min, *max),
        }
    }

    pub fn hir_times(&self, min: u32, max: Option<u32>) -> Hir {
        Hir::repetition(Repetition { min, max, greedy: true, sub: self.hir().into() })
    }
}

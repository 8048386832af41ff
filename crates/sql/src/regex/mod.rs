//! PostgreSQL's regular expressions, without back-references and look-around.
//!
//! A match starts as early as it can, and is then the longest one, or the shortest if the
//! pattern's first quantifier with a preference is lazy. That span is fixed before any group is.
//! It is then divided among the pattern's parts from left to right, each by its own preference.
//! No engine with Perl's rules gives these answers, so only the automata are borrowed: they say
//! where a part can end, and where what follows it can begin.

mod automaton;
mod bracket;
mod syntax;
mod tree;

use std::ops::Range;

use tidemark_base::{Code, Error, Result};

use self::automaton::{Automata, Part, Positions};
pub(crate) use self::syntax::Options;
use self::tree::{Greed, Kind, Node};

pub(crate) struct Regex {
    /// Boxed, as the automata know nodes by their addresses.
    root: Box<Node>,
    automata: Automata,
    /// Where each group matched. The first is the whole match.
    groups: Vec<Option<Range<usize>>>,
}

fn invalid(why: &str) -> Error {
    Code(*b"2201B").error(format!("invalid regular expression: {why}"))
}

fn too_large() -> Error {
    Code::LIMIT_EXCEEDED.error("the regular expression is too large")
}

impl Regex {
    pub(crate) fn new(pattern: &str, options: Options, is_for_view: bool) -> Result<Self> {
        let automata = Automata::new(pattern.len(), is_for_view)?;
        let (root, groups) = syntax::parse(pattern, options)?;
        Ok(Self { root: root.into(), automata, groups: vec![None; groups + 1] })
    }

    pub(crate) fn is_match(&mut self, text: &str) -> Result<bool> {
        self.automata.occurs(&self.root, text)
    }

    pub(crate) fn has_groups(&self) -> bool {
        self.groups.len() > 1
    }

    /// Every place where a match can begin.
    pub(crate) fn starts(&mut self, text: &str) -> Result<Positions> {
        self.automata.all_starts(&self.root, text)
    }

    /// The match that begins at one of [`Self::starts`].
    pub(crate) fn match_at(&mut self, text: &str, start: usize) -> Result<Range<usize>> {
        let (whole, rest) = (Part::whole(&self.root), start..text.len());
        let end = self.automata.end(whole, text, rest, self.root.traits.greed, |_| true)?;
        Ok(start..end.ok_or_else(no_division)?)
    }

    /// Where each group lies in a match.
    pub(crate) fn groups(
        &mut self,
        text: &str,
        found: Range<usize>,
    ) -> Result<&[Option<Range<usize>>]> {
        self.groups.fill(None);
        self.groups[0] = Some(found.clone());
        Division { text, automata: &mut self.automata, groups: &mut self.groups }
            .divide(&self.root, found)?;
        Ok(&self.groups)
    }
}

fn no_division() -> Error {
    Error::internal("the parts of a regular expression do not match what the whole does")
}

struct Division<'a> {
    text: &'a str,
    automata: &'a mut Automata,
    groups: &'a mut [Option<Range<usize>>],
}

impl Division<'_> {
    /// Finds the groups of a node that is known to match exactly this span.
    #[recursive::recursive]
    fn divide(&mut self, node: &Node, mut span: Range<usize>) -> Result<()> {
        match &node.kind {
            Kind::Plain(_) => {}
            Kind::Group(number, inner) => {
                self.groups[*number] = Some(span.clone());
                self.divide(inner, span)?;
            }
            Kind::Either(branches) => {
                for branch in branches {
                    if self.fits(branch, &span)? {
                        return self.divide(branch, span);
                    }
                }
            }
            Kind::Sequence(items) => {
                let last_group = items.iter().rposition(|item| item.traits.has_groups);
                for (index, item) in items.iter().enumerate().take(last_group.map_or(0, |n| n + 1))
                {
                    let end = match index + 1 == items.len() {
                        true => span.end,
                        false => {
                            let parts = (Part::whole(item), Part::from_item(node, index + 1));
                            self.split(parts, &span, item.traits.greed)?
                        }
                    };
                    self.divide(item, span.start..end)?;
                    span.start = end;
                }
            }
            // Only the last repetition has groups. If there must be one, the others are one part.
            Kind::Repeat { inner, min: min @ 1.., max } => {
                let parts = (Part::times(inner, min - 1, max.map(|n| n - 1)), Part::whole(inner));
                span.start = self.split(parts, &span, node.traits.greed)?;
                self.divide(inner, span)?;
            }
            Kind::Repeat { inner, max, .. } => {
                if let Some(last) = self.last_repetition(inner, *max, span)? {
                    self.divide(inner, last)?;
                }
            }
        }
        Ok(())
    }

    fn fits(&mut self, node: &Node, span: &Range<usize>) -> Result<bool> {
        let is_end = |at| at == span.end;
        Ok(self.automata.end(Part::whole(node), self.text, span.clone(), None, is_end)?.is_some())
    }

    /// The place that the left part prefers, of those where it ends and the right part begins.
    fn split(
        &mut self,
        (left, right): (Part, Part),
        span: &Range<usize>,
        greed: Option<Greed>,
    ) -> Result<usize> {
        let starts = self.automata.starts(right, self.text, span.clone())?;
        let end = self.automata.end(left, self.text, span.clone(), greed, |at| starts.has(at))?;
        end.ok_or_else(no_division)
    }

    /// Each repetition in turn takes what it prefers. None is empty, unless the span is.
    fn last_repetition(
        &mut self,
        inner: &Node,
        mut max: Option<u32>,
        mut span: Range<usize>,
    ) -> Result<Option<Range<usize>>> {
        let greed = inner.traits.greed;
        if span.is_empty() {
            let matches_once = greed != Some(Greed::Shortest) && self.fits(inner, &span)?;
            return Ok(matches_once.then_some(span));
        }
        let mut starts = Positions::default();
        while max != Some(1) {
            if max.is_some() || !starts.has(span.end) {
                max = max.map(|n| n - 1);
                starts =
                    self.automata.starts(Part::times(inner, 0, max), self.text, span.clone())?;
            }
            let goes_on = |at| at > span.start && starts.has(at);
            match self.automata.end(Part::whole(inner), self.text, span.clone(), greed, goes_on)? {
                Some(end) if end < span.end => span.start = end,
                _ => break,
            }
        }
        Ok(Some(span))
    }
}

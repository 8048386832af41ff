//! The tokens of the writes that their gateways may still send again.
//!
//! Each write says which of its gateway's tokens is the oldest that awaits an answer. The region
//! forgets those before it, and refuses one that turns up late. So it holds about as many tokens as
//! there are writes in flight, whatever their rate.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Map, Position};

use crate::entry::Token;

/// How long a silent gateway's tokens are remembered. It must stop retrying a write well before that.
pub const TOKEN_RETENTION: Duration = Duration::from_secs(300);
/// Silent gateways are looked for this often. As much slack covers clocks that differ or jump.
const SWEEP_EVERY_US: u64 = 60_000_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tokens {
    sources: Map<u64, Source>,
    swept_us: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Source {
    oldest_open: u64,
    saved: BTreeMap<u64, Position>,
    heard_us: u64,
}

impl Tokens {
    /// Takes in what a write says of its gateway. Returns whether that still awaits its answer.
    pub fn hear(&mut self, token: Token, oldest_open: u64, now_us: u64) -> bool {
        let source = self.sources.entry(token.source).or_default();
        (source.oldest_open, source.heard_us) = (source.oldest_open.max(oldest_open), now_us);
        while let Some(first) =
            source.saved.first_entry().filter(|first| *first.key() < source.oldest_open)
        {
            first.remove();
        }
        token.sequence >= source.oldest_open
    }

    pub fn position_of(&self, token: Token) -> Option<Position> {
        self.sources.get(&token.source)?.saved.get(&token.sequence).copied()
    }

    pub fn save(&mut self, token: Token, position: Position) {
        self.sources.entry(token.source).or_default().saved.insert(token.sequence, position);
    }

    pub fn expire(&mut self, now_us: u64) {
        if now_us >= self.swept_us + SWEEP_EVERY_US {
            let kept_us = TOKEN_RETENTION.as_micros() as u64 + SWEEP_EVERY_US;
            self.sources.retain(|_, source| source.heard_us + kept_us >= now_us);
            self.swept_us = now_us;
        }
    }
}

//! How long frames take between two nodes and back, which tells a node that it *limps*.
//!
//! A slow machine or link answers every pulse, and so is never dead. But all of its round trips are
//! long, whereas each of its peers has a short one with some other. So every node says how long its
//! shortest takes, and one limps if that is far above its peers'. The time includes waiting for the
//! driver at either end, and so shows a starved processor as well as a bad link.

use serde::{Deserialize, Serialize};

/// A node limps if its shortest round trip takes this many times as long as a peer's, and this much more.
const FACTOR: u32 = 3;
const MARGIN_US: u32 = 8_000;
/// The usual round trip is the median of this many ticks' means, so that one stall counts for nothing.
const WINDOW_TICKS: usize = 9;

/// In a frame's header. Both are microseconds on clocks that wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stamps {
    /// The sender's clock.
    sent_us: u32,
    /// The receiver's last stamp, plus the time for which the sender has held it.
    echo_us: Option<u32>,
}

#[derive(Default)]
pub(crate) struct RoundTrip {
    /// The peer's clock less this node's, as of its last frame.
    offset_us: Option<u32>,
    /// The sum and the number of this tick's samples.
    samples: (u64, u32),
    /// The means of the last ticks that had samples, the newest last.
    recent_us: [u32; WINDOW_TICKS],
    pub usual_us: u32,
}

impl RoundTrip {
    pub fn stamp(&self, now_us: u32) -> Stamps {
        Stamps { sent_us: now_us, echo_us: self.offset_us.map(|it| now_us.wrapping_add(it)) }
    }

    pub fn hear(&mut self, stamps: Stamps, now_us: u32) {
        self.offset_us = Some(stamps.sent_us.wrapping_sub(now_us));
        if let Some(echo_us) = stamps.echo_us {
            // Clocks that run at different rates can make it a little negative.
            let took_us = (now_us.wrapping_sub(echo_us) as i32).max(1);
            self.samples = (self.samples.0 + took_us as u64, self.samples.1 + 1);
        }
    }

    pub fn tick(&mut self) {
        let (sum_us, count) = std::mem::take(&mut self.samples);
        if let Some(latest_us) = sum_us.checked_div(count.into()) {
            self.recent_us.rotate_left(1);
            self.recent_us[WINDOW_TICKS - 1] = latest_us as u32;
            let mut sorted = self.recent_us;
            self.usual_us = *sorted.select_nth_unstable(WINDOW_TICKS / 2).1;
        }
    }
}

/// Judges a node by its shortest round trip, and the shortest that any of its peers has.
pub(crate) fn limps(own_us: u32, peers_us: u32) -> bool {
    own_us > peers_us.saturating_mul(FACTOR).saturating_add(MARGIN_US)
}

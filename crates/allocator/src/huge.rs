//! Huge pages, unless faults have to wait for them.
//!
//! Once the file cache has broken up free memory, a fault in a range that asks for huge pages stops
//! to compact it. That takes milliseconds, and can come to most of a growing node's CPU. Pages that
//! are already huge stay so, and the kernel joins the others later, in the background.

use std::time::Duration;

/// A huge page is two to this power of small ones.
const HUGE_ORDER: usize = 9;
/// Several nodes may share a machine, and each may take hundreds between two looks.
const LEAST_FREE_PAGES: u64 = 512;
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Huge pages are given up when they are few and a fault has waited, and until there are many again.
#[derive(Default)]
pub(super) struct Supply {
    /// How often any process had stopped to compact memory, at the last look.
    stalls: Option<u64>,
    is_short: bool,
}

impl Supply {
    pub fn follow(&mut self) {
        let [Ok(list), Ok(counts)] =
            ["/proc/buddyinfo", "/proc/vmstat"].map(std::fs::read_to_string)
        else {
            return;
        };
        let stalls = counts.lines().find_map(|it| it.strip_prefix("compact_stall ")?.parse().ok());
        allow(self.suffices(free_pages(&list), stalls.unwrap_or(0)));
    }

    fn suffices(&mut self, free_pages: u64, stalls: u64) -> bool {
        let has_stalled = self.stalls.replace(stalls).is_some_and(|last| stalls > last);
        self.is_short = free_pages < LEAST_FREE_PAGES && (self.is_short || has_stalled);
        !self.is_short
    }
}

pub(super) fn allow(_is_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = nix::sys::prctl::set_thp_disable(!_is_allowed);
}

/// Each line names a zone, and counts its free blocks of each order. Zones for devices are held back.
fn free_pages(list: &str) -> u64 {
    let of_zone = |line: &str| -> u64 {
        let counts = line.split_whitespace().skip(4 + HUGE_ORDER).zip(0..);
        counts.map(|(count, doublings)| count.parse().unwrap_or(0u64) << doublings).sum()
    };
    list.lines().filter(|line| !line.contains("DMA")).map(of_zone).sum()
}

#[cfg(test)]
mod tests {
    #[test]
    fn huge_pages_are_given_up_from_a_stall_until_there_are_many() {
        let mut supply = super::Supply::default();
        let looks = [(400, 7), (70, 7), (70, 9), (400, 9), (600, 9), (600, 12), (400, 12)];
        let allowed = looks.map(|(free, stalls)| supply.suffices(free, stalls));
        assert_eq!(allowed, [true, true, false, false, true, true, true]);
    }

    #[test]
    fn only_whole_huge_pages_outside_the_zones_for_devices_count() {
        let list = "Node 0, zone    DMA32  9 9 9 9 9 9 9 9 9 9 700 \n\
                    Node 0, zone   Normal  90000 8000 700 60 5 4 3 2 1 7 10 \n\
                    Node 1, zone   Normal  0 0 0 0 0 0 0 0 900 1 0 \n";
        assert_eq!(super::free_pages(list), 28);
    }
}

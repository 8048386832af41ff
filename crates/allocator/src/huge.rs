//! Huge pages, but only while the system has them at hand.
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

pub(super) fn follow_supply() {
    let Ok(list) = std::fs::read_to_string("/proc/buddyinfo") else { return };
    allow(free_pages(&list) >= LEAST_FREE_PAGES);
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
    fn only_whole_huge_pages_outside_the_zones_for_devices_count() {
        let list = "Node 0, zone    DMA32  9 9 9 9 9 9 9 9 9 9 700 \n\
                    Node 0, zone   Normal  90000 8000 700 60 5 4 3 2 1 7 10 \n\
                    Node 1, zone   Normal  0 0 0 0 0 0 0 0 900 1 0 \n";
        assert_eq!(super::free_pages(list), 28);
    }
}

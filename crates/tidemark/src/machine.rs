//! What the machine has, from which the defaults follow.

use std::fs;
use std::num::NonZero;
use std::path::Path;

use bytesize::ByteSize;

const MIN_MEMORY: ByteSize = ByteSize::mib(128);
/// Assumed where the system does not say.
const UNKNOWN_MEMORY: ByteSize = ByteSize::gib(8);
/// The rest is left to the page cache and to other programs.
const MEMORY_SHARE_PERCENT: u64 = 60;

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

pub fn host_name() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/hostname").ok()?.trim().into())
}

/// The default `--memory` of each of `nodes` that share this machine.
pub fn memory_share(nodes: usize) -> u64 {
    let total = physical_memory().into_iter().chain(cgroup_limits()).min();
    let share = total.unwrap_or(UNKNOWN_MEMORY.0) / 100 * MEMORY_SHARE_PERCENT / nodes as u64;
    (share >> 20 << 20).max(MIN_MEMORY.0)
}

fn physical_memory() -> Option<u64> {
    let info = fs::read_to_string("/proc/meminfo").ok()?;
    let kib = info.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    Some(kib.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// The limits of this process's control group and of those above it.
fn cgroup_limits() -> Vec<u64> {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let root = Path::new("/sys/fs/cgroup");
    let files = Path::new(own).ancestors().map(|group| root.join(group).join("memory.max"));
    let files = files.chain([root.join("memory/memory.limit_in_bytes")]);
    files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).collect()
}

/// Parses the value of `--memory`.
pub fn parse_memory(text: &str) -> Result<u64, String> {
    let size: ByteSize = text.parse().map_err(|_| "expected a size such as 512MiB or 4GiB")?;
    match size >= MIN_MEMORY {
        true => Ok(size.0),
        false => Err(format!("a node needs at least {}MiB", MIN_MEMORY.0 >> 20)),
    }
}

//! A GRANT or REVOKE that has returned holds on every node.
//!
//! A role has one GRANT, which returns before it is first used, and then only REVOKEs.

use std::collections::BTreeMap;

use super::{Promise, Verdict};
use crate::record::{Action, Event, Failure};

/// Whether this is a use that was refused for want of a right or a role.
pub fn is_denied(event: &Event) -> bool {
    let Action::Use(_, Err(Failure::Error(code, _))) = &event.action else { return false };
    ["42501", "28P01"].contains(&code.as_str())
}

pub fn check(events: &[Event], verdict: &mut Verdict) {
    // For each role, since when it may have lost its right, and since when it must have.
    let mut revoked_us = BTreeMap::new();
    for event in events {
        let Action::Revoke(role, result) = &event.action else { continue };
        let (may_us, must_us) = revoked_us.entry(role).or_insert((u64::MAX, u64::MAX));
        if result.as_ref().err().is_none_or(Failure::is_in_doubt) {
            *may_us = event.start_us.min(*may_us);
        }
        if result.is_ok() {
            *must_us = event.end_us.min(*must_us);
        }
    }
    for event in events {
        let Action::Use(role, result) = &event.action else { continue };
        let (may_us, must_us) = revoked_us.get(role).copied().unwrap_or((u64::MAX, u64::MAX));
        if (result.is_ok() && event.start_us > must_us)
            || (is_denied(event) && event.end_us < may_us)
        {
            let Event { start_us, node, .. } = event;
            let detail =
                format!("role {role} got {result:?} at {start_us} us on node index {node}");
            verdict.broken(Promise::Rights, detail);
        }
    }
}

//! Which keys an attempt changed.

use std::sync::Arc;

use tidemark_base::{ArrangementId, Result};

use crate::heads::Heads;
use crate::layer::Layer;
use crate::version::Version;

/// Visits in order, from `start` on and while `visit` is true, at least the keys in which `version`
/// differs from the `base` that it was built on.
pub fn changed_keys(
    [base, version]: [&Version; 2],
    arrangement: ArrangementId,
    start: &[u8],
    visit: &mut dyn FnMut(&[u8]) -> bool,
) -> Result<()> {
    let (old, new) = (base.stack(arrangement), version.stack(arrangement));
    let has = |stack: &[Arc<Layer>], layer| stack.iter().any(|other| Arc::ptr_eq(other, layer));
    // An attempt puts one layer on top. Once that is merged, any layer but the shared ones may tell.
    let candidates = match new.last() {
        Some(top) if top.is_from_log() => vec![top],
        _ => old.iter().chain(new).collect(),
    };
    let own = candidates.into_iter().filter(|layer| !(has(old, layer) && has(new, layer)));
    let mut heads = Heads::new(&own.cloned().collect::<Vec<_>>())?;
    heads.catch_up(start)?;
    while heads.key().is_some_and(&mut *visit) {
        heads.advance()?;
    }
    Ok(())
}

//! Definitions that are harmless one by one, and would lose history in one transaction.

use std::time::Duration;

use tidemark_base::Result;
use tidemark_catalog::Change;
use tidemark_meta::expired_or_held;

use crate::Node;

/// Rows that expire this soon count as history already. The commit checks again, but not before format 5.
const COMMIT_WITHIN: Duration = Duration::from_secs(600);

impl Node {
    /// Fails with `55000` if a transaction's changes would lose history that none of them asks to.
    pub(crate) async fn check_migration(&self, changes: &[Change]) -> Result<()> {
        if !changes.iter().any(|it| matches!(it, Change::Drop { cascade: true, .. })) {
            return Ok(());
        }
        let swept = self.catalog().await?.swept_by_swaps(changes);
        if swept.is_empty() {
            return Ok(());
        }
        let (epoch, stats) = self.cluster()?.census().await?;
        let snapshot = self.snapshot_held(epoch).await?;
        let catalog = &snapshot.catalog;
        catalog.check_swept(
            &swept,
            &expired_or_held(
                catalog,
                &stats,
                snapshot.record(),
                snapshot.pinned_at + COMMIT_WITHIN,
            ),
        )
    }
}

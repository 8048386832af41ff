//! Bringing a checkpoint to a follower that the log no longer reaches.
//!
//! The leader makes one long call, the offer, and holds the checkpoint until it returns. Meanwhile
//! the follower fetches the files in the background, and installs them. So every way in which a
//! transfer can end is the end of that call.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::machine::Checkpoint;
use tidemark_base::{GroupId, NodeId, Position, Result};
use tidemark_net::{Lane, Net, Request, Service};
use tokio::sync::Semaphore;

use crate::context::Errand;
use crate::courier::{Courier, Loan, Priority};
use crate::membership::ReplicaId;
use crate::store::Base;
use crate::wire;

/// Checkpoints that one node receives at a time. Other offers wait, and senders limit their number.
const MAX_RECEIVING: usize = 3;

#[derive(Serialize, Deserialize)]
pub(crate) struct Offer {
    pub group: GroupId,
    pub to: ReplicaId,
    pub term: u64,
    pub base: Base,
    loan: Loan,
}

impl Request for Offer {
    const SERVICE: Service = wire::OFFERS;
    const LANE: Lane = Lane::Bulk;
    type Reply = ();
}

#[derive(Clone)]
pub(crate) struct Transfers {
    net: Net,
    courier: Courier,
    receiving: Arc<Semaphore>,
}

impl Transfers {
    pub fn new(net: Net, courier: Courier) -> Self {
        Self { net, courier, receiving: Arc::new(Semaphore::new(MAX_RECEIVING)) }
    }

    /// Resolves when the follower's log goes on from the checkpoint.
    pub async fn send(self, errand: Errand, base: Base, checkpoint: Checkpoint) -> Result<()> {
        let Errand { group, to, term, .. } = errand;
        let offer = |loan| self.net.call(to.node, Offer { group, to, term, base, loan });
        self.courier.lend(checkpoint, offer).await
    }

    pub async fn receive(&self, from: NodeId, offer: &Offer) -> Result<Checkpoint> {
        offer.base.membership.check()?;
        let _turn = self.receiving.acquire().await.expect("it is never closed");
        // Epochs may be waiting for the other groups, whose state is small beside the regions'.
        let is_region = matches!(offer.group, GroupId::Region(_));
        let priority = if is_region { Priority::Background } else { Priority::Foreground };
        let fetched = self.courier.fetch(from, &offer.loan, priority).await?;
        Ok(Checkpoint { position: Position(offer.base.mark.position), ..fetched })
    }
}

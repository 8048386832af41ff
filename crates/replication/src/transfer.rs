//! Bringing a checkpoint to a follower that the log no longer reaches.
//!
//! The leader makes one long call, the offer, and holds the checkpoint until it returns. Meanwhile
//! the follower fetches the files in the background, and installs them. So every way in which a
//! transfer can end is the end of that call.
//!
//! The follower fetches only the files that it lacks. If the log has moved past a long transfer's
//! checkpoint, the next one is of what was written meanwhile, so they get shorter until one meets it.

use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::machine::{Checkpoint, Shipment, StateMachine};
use tidemark_base::{Code, GroupId, NodeId, Position, Result, env};
use tidemark_net::{Lane, Net, Request, Service};
use tokio::sync::Semaphore;

use crate::context::Errand;
use crate::courier::{Courier, Loan, Priority};
use crate::membership::ReplicaId;
use crate::stock::Stocks;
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
    /// Its one file is the checkpoint's manifest, which may be too large for a message.
    manifest: Loan,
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
    stocks: Stocks,
    receiving: Arc<Semaphore>,
}

impl Transfers {
    pub fn new(net: Net, courier: Courier, stocks: Stocks) -> Self {
        Self { net, courier, stocks, receiving: Arc::new(Semaphore::new(MAX_RECEIVING)) }
    }

    /// Resolves when the follower's log goes on from the checkpoint.
    pub async fn send(self, errand: Errand, base: Base, mut checkpoint: Checkpoint) -> Result<()> {
        let Errand { group, to, term, .. } = errand;
        let (position, files) = (checkpoint.position, vec![take(&mut checkpoint.manifest)]);
        let lend_files = |manifest| {
            let offer = move |loan| Offer { group, to, term, base, manifest, loan };
            self.courier.lend(checkpoint, |loan| self.net.call(to.node, offer(loan)))
        };
        let manifest = Shipment { position, manifest: Bytes::new(), files };
        self.courier.lend_shipment(manifest, lend_files).await
    }

    /// Fetches what `machine` and earlier transfers lack of an offer, and has it installed.
    pub async fn receive<F: Future<Output = Result<()>>>(
        &self,
        (from, offer): (NodeId, Offer),
        machine: impl Future<Output = Option<(Arc<dyn StateMachine>, bool)>>,
        install: impl FnOnce(Offer, Checkpoint) -> F,
    ) -> Result<()> {
        offer.base.membership.check()?;
        let turn = self.receiving.acquire().await.expect("it is never closed");
        let mut shipment = self.courier.fetch_shipment(from, offer.manifest.clone()).await?;
        let (group, manifest) = (offer.group, shipment.files.pop().unwrap_or_default());
        let known = match machine.await.filter(|_| offer.loan.bytes() > 0) {
            Some((machine, is_trusted)) => {
                let manifest = manifest.clone();
                let mut known = env::blocking(move || machine.recognize(&manifest)).await?;
                known.iter_mut().filter(|_| !is_trusted).for_each(|file| file.own = None);
                known
            }
            None => Vec::new(),
        };
        let stock = self.stocks.of(group, known).map(Arc::new);
        // Epochs may be waiting for the other groups, whose state is small beside the regions'.
        let is_region = matches!(group, GroupId::Region(_));
        let priority = if is_region { Priority::Background } else { Priority::Foreground };
        let fetched = self.courier.fetch(from, &offer.loan, priority, stock.as_ref()).await;
        drop(turn);
        let clear = async |has_ended: bool| {
            if let Some(stock) = stock.clone().filter(|_| has_ended) {
                env::blocking(move || stock.clear()).await;
            }
        };
        clear(fetched.as_ref().is_err_and(|error| error.code == Code::DISK_FULL)).await;
        let (fetched, spared_bytes) = fetched?;
        let fetched_bytes = offer.loan.bytes() as u64 - spared_bytes;
        tracing::info!(%group, fetched_bytes, spared_bytes, "a checkpoint has arrived");
        // What is left of its files is deleted off the driver's thread.
        let (hold, position) = (fetched.hold.clone(), Position(offer.base.mark.position));
        let installed = install(offer, Checkpoint { position, manifest, ..fetched }).await;
        env::blocking(|| drop(hold)).await;
        clear(!installed.as_ref().is_err_and(|error| error.code == Code::RETRY)).await;
        match installed {
            // The damage may be in a file from here. The next try uses none, and so tells.
            Err(error) if error.code == Code::CORRUPTED && spared_bytes > 0 => {
                Err(Code::RETRY.error(error.message))
            }
            outcome => outcome,
        }
    }
}

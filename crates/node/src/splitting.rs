//! Taking each region through the [splits](tidemark_base::Homes) that the newest epoch has.
//!
//! An old region logs the split, and from then on refuses the writes that were routed without it. A
//! new one first gets the write names of its producers from its parent. The parent gives them only
//! once an epoch has all that those producers wrote to it, so their writes stay in order.
//!
//! Nothing records how far this has come but the regions themselves. Each leader looks at its own,
//! and every step can be repeated.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{
    Code, Epoch, Error, GroupId, HomeKey, Homes, RegionId, Result, SplitPhase, env,
};
use tidemark_cluster::{Cluster, Known, requests};
use tidemark_meta::{Command, Grow};
use tidemark_storage::{
    Heritage, NAMES_PER_ENTRY, NamesThrough, SavedNames, adopt_names_entry, split_entry,
    watch_names_entry,
};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::Node;
use crate::replicas::Machine;

const GROWTH_PATIENCE: Duration = Duration::from_secs(60);

/// Has a replica of a new region's parent give that region its write names.
#[derive(Serialize, Deserialize)]
struct HandDown {
    child: RegionId,
    homes: Homes,
}

requests! {
    HandDown => Heritage, 575, Bulk;
}

/// The region that a write goes to.
#[derive(Clone, Copy)]
pub struct Route {
    pub region: RegionId,
    /// By how many splits that is its producer's home, unless it was chosen otherwise.
    pub splits: Option<u32>,
}

impl From<RegionId> for Route {
    fn from(region: RegionId) -> Self {
        Self { region, splits: None }
    }
}

pub(crate) async fn keep_splitting(node: Weak<Node>, cluster: Arc<Cluster>) {
    let (mut updates, mut running) = (cluster.known(), BTreeMap::<_, JoinHandle<_>>::new());
    while updates.changed().await.is_ok() {
        let Some(node) = node.upgrade() else { return };
        let homes = cluster.newest_known().map(|it| it.record.homes()).unwrap_or_default();
        if homes.splits.is_empty() {
            continue;
        }
        running.retain(|_, task| !task.is_finished());
        for (group, replica) in node.replicas.all() {
            if let Machine::Region(id, region) = replica.machine
                && cluster.host().status(group).is_some_and(|status| status.leads)
                && region.splits() < homes.split_count()
            {
                let split = node.clone().split(id, region.splits(), homes.clone());
                running.entry(id).or_insert_with(|| tokio::spawn(split));
            }
        }
    }
}

impl Node {
    /// Raises the number of regions, and returns once an epoch has them.
    pub async fn set_regions(&self, regions: u32) -> Result<()> {
        let cluster = self.cluster()?;
        cluster.command(&Command::Grow(Grow::Want(regions))).await?;
        let has_them = |known: &Known| {
            known.current.as_ref().is_some_and(|it| it.0.record.homes().regions >= regions)
        };
        timeout(GROWTH_PATIENCE, cluster.known().wait_for(has_them)).await.map(drop).map_err(|_| {
            let why = "the regions will be added once every node that has replicas is up, and epochs commit";
            Code::OUTCOME_UNKNOWN.error(why)
        })
    }

    /// Raises the number of partitions, and returns once an epoch has them.
    pub async fn set_partitions(&self, partitions: u32) -> Result<()> {
        let cluster = self.cluster()?;
        cluster.command(&Command::Grow(Grow::WantPartitions(partitions))).await?;
        self.await_partitions(partitions).await
    }

    /// Its patience counts from the last epoch that has copied a slice.
    pub async fn await_partitions(&self, partitions: u32) -> Result<()> {
        let (mut updates, mut copied_in) = (self.cluster()?.known(), Epoch(0));
        loop {
            let record_of = |known: &Known| Some(known.current.as_ref()?.0.record.clone());
            let has_advanced = |known: &Known| {
                record_of(known).is_some_and(|it| {
                    let is_copying =
                        it.splitting.is_some_and(|it| it.split.phase == SplitPhase::Copying);
                    it.partitions() >= partitions || is_copying && it.epoch > copied_in
                })
            };
            let known = timeout(GROWTH_PATIENCE, updates.wait_for(has_advanced)).await;
            let record = known.ok().and_then(|known| record_of(&*known.ok()?));
            let record = record.ok_or_else(|| {
                Code::OUTCOME_UNKNOWN.error(
                    "the partitions will be added once every node that has replicas is up, and no \
                     view is behind or suspended",
                )
            })?;
            if record.partitions() >= partitions {
                return Ok(());
            }
            copied_in = record.epoch;
        }
    }

    /// As far as this node has heard.
    pub fn homes(&self) -> Result<Homes> {
        let cluster = self.cluster()?;
        Ok(cluster
            .newest_known()
            .map_or_else(|| cluster.topology().homes(), |it| it.record.homes()))
    }

    pub fn route_of(&self, producer: &str) -> Result<Route> {
        let homes = self.homes()?;
        Ok(Route { region: homes.of(HomeKey::of(producer)), splits: Some(homes.split_count()) })
    }

    /// For a producer whose region has had a split that this node had not heard of.
    pub(crate) async fn reroute(&self, producer: &str, refused: Route) -> Result<Route> {
        if self.route_of(producer)?.splits <= refused.splits {
            Box::pin(self.cluster()?.current()).await?;
        }
        let route = Some(self.route_of(producer)?).filter(|it| it.splits > refused.splits);
        route.ok_or_else(|| being_split(refused.region))
    }

    pub(crate) fn serve_splits(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, asked| node.hand_down(asked));
    }

    /// Takes a region that has had so many splits one step further.
    async fn split(self: Arc<Self>, region: RegionId, had: u32, homes: Homes) {
        let step = async {
            let heritage = match homes.parent(region).filter(|(_, splits)| had < *splits) {
                Some((parent, splits)) => {
                    Heritage { splits, ..self.inherit(region, parent, &homes).await? }
                }
                None => Heritage { splits: homes.split_count(), ..Heritage::default() },
            };
            self.log_in(region, &[split_entry(heritage)]).await
        };
        if let Err(error) = step.await {
            tracing::debug!(%region, %error, "a region cannot be split yet");
        }
    }

    async fn inherit(&self, child: RegionId, parent: RegionId, homes: &Homes) -> Result<Heritage> {
        let mut outcome = Err(being_split(parent));
        for node in self.cluster()?.replicas_up_first(GroupId::Region(parent)) {
            if outcome.is_err() {
                outcome = self.net.call(node, HandDown { child, homes: homes.clone() }).await;
            }
        }
        outcome
    }

    async fn hand_down(self: Arc<Self>, HandDown { child, homes }: HandDown) -> Result<Heritage> {
        let (parent, splits) =
            homes.parent(child).ok_or_else(|| Error::internal("it has no parent"))?;
        let before = self.replicas.region(parent)?.heritage();
        if homes.parent(parent).is_some_and(|(_, its_own)| before.splits < its_own) {
            return Err(being_split(parent));
        }
        let entries =
            [split_entry(Heritage { splits, ..Heritage::default() }), watch_names_entry()];
        let snapshot = self.snapshot(&[self.log_in(parent, &entries).await?]).await?;
        let is_heir =
            move |producer: &str| homes.lineage(HomeKey::of(producer)).any(|it| it == child);
        let (names, epoch) = (self.names_in(&snapshot, parent).await?.0, snapshot.record().epoch);
        self.copy_names((names, epoch), is_heir, child).await?;
        // A recovery may have undone any of these steps.
        let heritage = Some(self.replicas.region(parent)?.heritage());
        heritage.filter(|it| it.resumed_at == before.resumed_at).ok_or_else(|| being_split(parent))
    }

    /// Logs the names of some producers in a region. They may be more than fit in memory.
    async fn copy_names(
        &self,
        (names, epoch): (NamesThrough, Epoch),
        is_wanted: impl Fn(&str) -> bool + Send + 'static,
        to: RegionId,
    ) -> Result<()> {
        let (sender, mut read) = mpsc::channel(2 * NAMES_PER_ENTRY);
        let reading = env::blocking(move || {
            names.visit(|names| match is_wanted(names.producer()) {
                true => {
                    let tables = names.tables.inherited_at(epoch);
                    sender.blocking_send(SavedNames { tables, ..names }).map_err(Error::internal)
                }
                false => Ok(()),
            })
        });
        let logging = async move {
            let mut some = Vec::new();
            while read.recv_many(&mut some, NAMES_PER_ENTRY).await > 0 {
                let entry = adopt_names_entry(std::mem::take(&mut some), self.log_time()?);
                self.log_in(to, &[entry]).await?;
            }
            Ok(())
        };
        tokio::try_join!(reading, logging).map(drop)
    }
}

pub(crate) fn being_split(region: RegionId) -> Error {
    Code::RETRY.error(format!("region {region} is being split"))
}

//! `tidemark backup`: each share of an epoch is read from one of its replicas, and read again from
//! the next if that one fails.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::Error;
use tidemark_net::{Net, Request};
use tidemark_node::backup::{
    BeginBackup, Begun, Contents, File, LEASE, NextFile, Outline, Release, Renew, Share,
};
use tokio::time::{sleep, timeout};

use super::manifest::{Entry, Manifest, sha256};
use super::place::{Place, PlaceArgs};
use super::{Jobs, Progress, is_passing};
use crate::admin::{Target, first_answer};
use crate::process::{say, warn};

const BEGIN_PATIENCE: Duration = Duration::from_secs(180);
const TELL_PATIENCE: Duration = Duration::from_secs(5);
/// A share's replicas are each tried this often, with a pause before every repeat.
const ROUNDS: usize = 6;
const ROUND_PAUSE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: PlaceArgs,
    #[command(flatten)]
    jobs: Jobs,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { place, jobs, target }: Args) -> anyhow::Result<()> {
    let (addresses, secret) = target.resolve()?;
    let place = Place::create(&place).await?;
    let outcome = take(&place, &jobs, &addresses, Net::client(&secret)).await;
    if let Err(error) = place.release().await {
        warn(format_args!("{error:#}"));
    }
    outcome
}

async fn take(place: &Place, jobs: &Jobs, addresses: &[String], net: Net) -> anyhow::Result<()> {
    let begin = |node| net.call_address(node, BeginBackup);
    let begun = first_answer(addresses, BEGIN_PATIENCE, begin).await;
    let Begun { outline, shares, nodes } = begun.context("no node could begin a backup")?;
    say(format_args!("backing up epoch {} to {place}", outline.epoch));
    let copying = async {
        let (progress, loads) = (Progress::start(), RefCell::default());
        let copier = Copier { net: &net, place, outline: &outline, progress, loads };
        let copies = stream::iter(&shares).map(|(share, holders)| copier.copy(*share, holders));
        copies.buffer_unordered(jobs.in_all(nodes.len())).try_concat().await
    };
    let renewing = async {
        loop {
            sleep(LEASE / 8).await;
            tell(&net, &nodes, Renew(outline.id)).await;
        }
    };
    let files = tokio::select! {
        files = copying => files,
        never = renewing => never,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    };
    tell(&net, &nodes, Release(outline.id)).await;
    let mut files = files.with_context(|| format!("{place} is unfinished, and can be deleted"))?;
    files.sort_by(|a, b| a.path.cmp(&b.path));
    let manifest = Manifest { outline, files };
    manifest.write(place).await?;
    say(format_args!("backed up {manifest}"));
    Ok(())
}

/// A node that does not hear this lets go of the epoch by itself.
async fn tell(net: &Net, nodes: &[String], request: impl Request + Clone) {
    let call = |node| timeout(TELL_PATIENCE, net.call_address(node, request.clone()));
    join_all(nodes.iter().map(String::as_str).map(call)).await;
}

struct Copier<'a> {
    net: &'a Net,
    place: &'a Place,
    outline: &'a Outline,
    progress: Progress,
    loads: RefCell<BTreeMap<&'a str, Load>>,
}

/// The node with the least is asked first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Load {
    has_failed: bool,
    shares: usize,
}

impl<'a> Copier<'a> {
    async fn copy(&self, share: Share, holders: &'a [String]) -> anyhow::Result<Vec<Entry>> {
        let mut left: Vec<_> = holders.iter().map(|node| (node.as_str(), 0)).collect();
        loop {
            let load = |node| self.loads.borrow().get(node).copied().unwrap_or_default();
            left.sort_by_key(|(node, tries)| (*tries, load(*node)));
            let (node, tries) = left.remove(0);
            if tries > 0 {
                sleep(ROUND_PAUSE).await;
            }
            self.loads.borrow_mut().entry(node).or_default().shares += 1;
            let outcome = self.copy_from(node, share).await?;
            let ended = Load { has_failed: outcome.is_err(), shares: load(node).shares - 1 };
            self.loads.borrow_mut().insert(node, ended);
            let (error, name) = match outcome {
                Ok(files) => return Ok(files),
                Err(error) => (error, self.stem(share)),
            };
            if is_passing(&error) && tries + 1 < ROUNDS {
                left.push((node, tries + 1));
            }
            ensure!(!left.is_empty(), "no node can give {name}: {error}");
            warn(format_args!("reading {name} again, since {node} failed: {error}"));
        }
    }

    /// The outer error is the place's. After the inner one, the node's, no file of the share is
    /// left, because another replica may cut the same rows into other files.
    async fn copy_from(
        &self,
        node: &str,
        share: Share,
    ) -> anyhow::Result<Result<Vec<Entry>, Error>> {
        let (backup, mut files) = (self.outline.id, Vec::<Entry>::new());
        loop {
            let number = files.len() as u32;
            match self.net.call_address(node, NextFile { backup, share, number }).await {
                Ok(Some(file)) => files.push(self.keep(share, number, file).await?),
                Ok(None) => return Ok(Ok(files)),
                Err(error) => {
                    for file in files {
                        self.place.delete(&file.path).await?;
                    }
                    return Ok(Err(error));
                }
            }
        }
    }

    async fn keep(&self, share: Share, number: u32, file: File) -> anyhow::Result<Entry> {
        let File { rows, parquet } = file;
        let (path, bytes) = (format!("{}-{number:04}.parquet", self.stem(share)), parquet.len());
        let (sha256, put) = tokio::join!(sha256(parquet.clone()), self.place.put(&path, parquet));
        let entry = Entry { path, contents: share.contents(), rows, bytes: bytes as u64, sha256 };
        self.progress.add(&entry);
        put.map(|()| entry)
    }

    /// What the paths of a share's files begin with.
    fn stem(&self, share: Share) -> String {
        let group = share.group();
        let folder = |id| {
            let name = &self.outline.catalog.relations[&id].name;
            let is_plain = |c: &char| c.is_ascii_alphanumeric() || *c == '_';
            format!("tables/{id}-{}", name.chars().filter(is_plain).collect::<String>())
        };
        match share.contents() {
            Contents::State(_) => format!("views/{group}"),
            Contents::Names => format!("names/{group}"),
            Contents::Table(id) => format!("{}/{group}", folder(id)),
            Contents::Tier(id, tier) => format!("{}/held{tier}-{group}", folder(id)),
        }
    }
}

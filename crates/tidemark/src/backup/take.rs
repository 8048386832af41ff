//! `tidemark backup`: each share of an epoch is read from one of its replicas, and read again from
//! the next if that one fails. If they have all restarted, it begins again with a new epoch.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::{Code, Error};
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
const MAX_EPOCHS_TRIED: usize = 10;
const DELETES_AT_ONCE: usize = 16;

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
    let (mut addresses, written) = (addresses.to_vec(), RefCell::default());
    let mut tries = 1;
    let manifest = loop {
        match copy_epoch(place, jobs, (&mut addresses, &net), &written).await {
            Err(error) if is_epoch_lost(&error) && tries < MAX_EPOCHS_TRIED => {
                warn(format_args!("beginning again with a new epoch: {}", error.root_cause()))
            }
            outcome => break outcome?,
        }
        tries += 1;
    };
    // An earlier epoch's shares may have had more files.
    let mut stale = written.into_inner();
    manifest.files.iter().for_each(|file| _ = stale.remove(&file.path));
    let stale = stream::iter(&stale).map(Ok);
    stale.try_for_each_concurrent(DELETES_AT_ONCE, |path| place.delete(path)).await?;
    manifest.write(place).await?;
    say(format_args!("backed up {manifest}"));
    Ok(())
}

fn is_epoch_lost(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| error.code == Code::EPOCH_TOO_OLD)
}

/// Adds the nodes that it learns of to `addresses`, and keeps the place's files listed in `written`.
async fn copy_epoch(
    place: &Place,
    jobs: &Jobs,
    (addresses, net): (&mut Vec<String>, &Net),
    written: &RefCell<BTreeSet<String>>,
) -> anyhow::Result<Manifest> {
    let begin = |node| net.call_address(node, BeginBackup);
    let begun = first_answer(addresses, BEGIN_PATIENCE, begin).await;
    let Begun { outline, shares, nodes } = begun.context("no node could begin a backup")?;
    let others = Vec::from_iter(nodes.iter().filter(|it| !addresses.contains(it)).cloned());
    addresses.extend(others);
    say(format_args!("backing up epoch {} to {place}", outline.epoch));
    let copying = async {
        let (progress, loads) = (Progress::start(), RefCell::default());
        let copier = Copier { net, place, outline: &outline, progress, loads, written };
        // Files on their way must arrive before another epoch's take their names.
        let lost = RefCell::new(None);
        let copy = async |share, holders| match copier.copy(share, holders).await {
            Err(error) if is_epoch_lost(&error) => Ok((lost.replace(Some(error)), Vec::new()).1),
            outcome => outcome,
        };
        let wanted = stream::iter(&shares).take_while(|_| ready(lost.borrow().is_none()));
        let copies = wanted.map(|(share, holders)| copy(*share, holders));
        let files = copies.buffer_unordered(jobs.in_all(nodes.len())).try_concat().await?;
        lost.take().map_or(Ok(files), Err)
    };
    let renewing = async {
        loop {
            sleep(LEASE / 8).await;
            tell(net, &nodes, Renew(outline.id)).await;
        }
    };
    let files = tokio::select! {
        files = copying => files,
        never = renewing => never,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    };
    tell(net, &nodes, Release(outline.id)).await;
    let mut files = files.with_context(|| format!("{place} is unfinished, and can be deleted"))?;
    files.sort_by(|a, b| a.path.cmp(&b.path));
    Ok(Manifest { outline, files })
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
    written: &'a RefCell<BTreeSet<String>>,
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
        let mut has_restarted = false;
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
            has_restarted |= error.code == Code::EPOCH_TOO_OLD;
            if left.is_empty() {
                let code = if has_restarted { Code::EPOCH_TOO_OLD } else { error.code };
                return Err(code.error(format!("no node can give {name}: {error}")).into());
            }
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
                        self.written.borrow_mut().remove(&file.path);
                    }
                    return Ok(Err(error));
                }
            }
        }
    }

    async fn keep(&self, share: Share, number: u32, file: File) -> anyhow::Result<Entry> {
        let File { rows, parquet } = file;
        let (path, bytes) = (format!("{}-{number:04}.parquet", self.stem(share)), parquet.len());
        self.written.borrow_mut().insert(path.clone());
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
            Contents::State(_) => match share {
                Share::Remains(id, ..) => format!("views/expired{id}-{group}"),
                _ => format!("views/{group}"),
            },
            Contents::Names => format!("names/{group}"),
            Contents::Table(id) => format!("{}/{group}", folder(id)),
            Contents::Tier(id, tier) => format!("{}/held{tier}-{group}", folder(id)),
        }
    }
}

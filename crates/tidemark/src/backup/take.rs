//! `tidemark backup`: each share of an epoch is read from one of its replicas, and read again from
//! the next if that one fails. If they have all restarted, it begins again with a new epoch.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::num::NonZero;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use bytesize::ByteSize;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_backup::{
    BeginBackup, Begun, Compare, Contents, File, LEASE, NextFile, Outline, Release, Renew, Share,
    Stretch,
};
use tidemark_base::{Code, Error};
use tidemark_net::{Net, Request};
use tokio::time::{sleep, timeout};

use super::claim::Claim;
use super::manifest::{Entry, Manifest, sha256};
use super::place::{Place, PlaceArgs};
use super::series::{Series, delete_all};
use super::{Jobs, Progress, is_passing};
use crate::admin::{Target, first_answer};
use crate::process::{say, warn};

const BEGIN_PATIENCE: Duration = Duration::from_secs(180);
const TELL_PATIENCE: Duration = Duration::from_secs(5);
/// A share's replicas are each tried this often, with a pause before every repeat.
const ROUNDS: usize = 6;
const ROUND_PAUSE: Duration = Duration::from_secs(2);
const MAX_EPOCHS_TRIED: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: PlaceArgs,
    /// Writes every file, even if an earlier backup in the place has it
    #[arg(long)]
    full: bool,
    /// Afterwards deletes all but this many of the place's newest backups [default: keeps all]
    #[arg(long, value_name = "N")]
    keep: Option<NonZero<usize>>,
    #[command(flatten)]
    jobs: Jobs,
    #[command(flatten)]
    target: Target,
}

/// Where a backup goes, and what is there already.
struct Destination<'a> {
    place: &'a Place,
    number: u32,
    folder: String,
    earlier: Option<Earlier>,
    /// The files that this backup has written, in any of its tries.
    written: RefCell<BTreeSet<String>>,
    /// How often each share has been tried. No two tries share a name, as a store may carry out a
    /// write or a delete long after it has failed.
    tries: RefCell<BTreeMap<Share, u32>>,
}

/// The place's newest backup, as far as its files are still whole.
struct Earlier {
    outline: Outline,
    by_checksum: BTreeMap<String, String>,
    stretches: BTreeMap<Share, BTreeMap<Stretch, Vec<Entry>>>,
}

impl Earlier {
    async fn new(Manifest { outline, files, .. }: Manifest, place: &Place, jobs: usize) -> Self {
        let fault_of = async |file: &Entry| {
            let error = file.read(place).await.err()?;
            warn(format_args!("{error:#}; this backup does without it"));
            Some(file.path.clone())
        };
        let faults = stream::iter(&files).map(fault_of).buffer_unordered(jobs);
        let unsound: BTreeSet<_> = faults.filter_map(ready).collect().await;
        let is_there = |file: &Entry| !unsound.contains(&file.path);
        let present = files.iter().filter(|file| is_there(file));
        let by_checksum = present.map(|file| (file.sha256.clone(), file.path.clone())).collect();
        let mut stretches = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for file in files {
            if let (Contents::Table(table), Some((region, stretch))) = (file.contents, file.stretch)
            {
                let own = stretches.entry(Share::Stream(table, region)).or_default();
                own.entry(stretch).or_default().push(file);
            }
        }
        stretches.values_mut().for_each(|own| own.retain(|_, files| files.iter().all(is_there)));
        Self { outline, by_checksum, stretches }
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (addresses, secret) = args.target.resolve()?;
    let place = Place::create(&args.place)?;
    let claim = Claim::take(&place).await?;
    let outcome = tokio::select! {
        outcome = take((&place, &claim), &args, addresses, Net::client(&secret)) => outcome,
        lost = claim.keep() => lost,
    };
    claim.release().await;
    outcome
}

async fn take(
    (place, claim): (&Place, &Claim<'_>),
    args: &Args,
    mut addresses: Vec<String>,
    net: Net,
) -> anyhow::Result<()> {
    let mut series = Series::list(place).await?;
    let ((number, folder), (written, tries)) = (series.next()?, <_>::default());
    claim.renew().await?;
    let newest = series.newest_sound().await?;
    if newest.is_some() {
        series.tidy().await?;
    }
    let mut to = Destination { place, number, folder, earlier: None, written, tries };
    if let Some(mut newest) = newest {
        newest.files.retain(|_| !args.full);
        to.earlier = Some(Earlier::new(newest, place, args.jobs.in_all(addresses.len())).await);
    }
    let mut tries = 1;
    let manifest = loop {
        match copy_epoch((&to, &series), &args.jobs, (&mut addresses, &net)).await {
            Err(error) if is_epoch_lost(&error) && tries < MAX_EPOCHS_TRIED => {
                warn(format_args!("beginning again with a new epoch: {}", error.root_cause()))
            }
            outcome => break outcome?,
        }
        tries += 1;
    };
    // An earlier epoch's shares may have had more files.
    let mut stale = to.written.into_inner();
    let new = manifest.files.iter().filter(|file| stale.remove(&file.path));
    let new_bytes = ByteSize(new.map(|file| file.bytes).sum());
    delete_all(place, &stale).await?;
    claim.renew().await?;
    manifest.write(place, &to.folder).await?;
    say(format_args!("backed up {manifest}"));
    if number > 1 {
        say(format_args!("it is backup {number} in {place}, and {new_bytes} of it are new"));
    }
    if let Some(keep) = args.keep {
        series.prune((number, to.folder), keep.into()).await?;
    }
    Ok(())
}

fn is_epoch_lost(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| error.code == Code::EPOCH_TOO_OLD)
}

/// Adds the nodes that it learns of to `addresses`.
async fn copy_epoch(
    (to, series): (&Destination<'_>, &Series<'_>),
    jobs: &Jobs,
    (addresses, net): (&mut Vec<String>, &Net),
) -> anyhow::Result<Manifest> {
    let begin = |node| net.call_address(node, BeginBackup);
    let begun = first_answer(addresses, BEGIN_PATIENCE, begin).await;
    let Begun { outline, shares, nodes } = begun.context("no node could begin a backup")?;
    let others = Vec::from_iter(nodes.iter().filter(|it| !addresses.contains(it)).cloned());
    addresses.extend(others);
    let (place, number) = (to.place, to.number);
    let is_own = match &to.earlier {
        Some(earlier) => earlier.outline.cluster == outline.cluster,
        None => series.all_name(outline.cluster).await?,
    };
    if !is_own {
        tell(net, &nodes, Release(outline.id)).await;
        bail!(
            "{place} is not empty: it has backups of another cluster, of the one that this was copied from, or of an earlier release, or an unknown manifest.json"
        );
    }
    say(format_args!("backing up epoch {} to {place}", outline.epoch));
    let copying = async {
        let (progress, loads) = (Progress::start(), RefCell::default());
        let copier = Copier { net, to, outline: &outline, progress, loads };
        // Files on their way must arrive, so that they can be deleted.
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
    let mut files = files.with_context(|| match number {
        1 => format!("{place} is unfinished, and can be deleted"),
        _ => format!("the backup is unfinished, and the earlier ones in {place} are unchanged"),
    })?;
    files.sort_by(|a, b| a.path.cmp(&b.path));
    Ok(Manifest { format: tidemark_base::release::in_force(), number, outline, files })
}

/// A node that does not hear this lets go of the epoch by itself.
async fn tell(net: &Net, nodes: &[String], request: impl Request + Clone) {
    let call = |node| timeout(TELL_PATIENCE, net.call_address(node, request.clone()));
    join_all(nodes.iter().map(String::as_str).map(call)).await;
}

struct Copier<'a> {
    net: &'a Net,
    to: &'a Destination<'a>,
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
        let (mut unchanged, mut kept) = match self.unchanged(node, share).await {
            Ok(found) => found,
            Err(error) => return Ok(Err(error)),
        };
        let (backup, mut files) = (self.outline.id, Vec::<Entry>::new());
        let stem =
            match *self.to.tries.borrow_mut().entry(share).and_modify(|it| *it += 1).or_insert(1) {
                1 => self.stem(share),
                later => format!("{}-try{later}", self.stem(share)),
            };
        loop {
            let (number, unchanged) = (files.len() as u32, std::mem::take(&mut unchanged));
            match self.net.call_address(node, NextFile { backup, share, number, unchanged }).await {
                Ok(Some(file)) => {
                    files.push(self.keep(share, format!("{stem}-{number:04}"), file).await?)
                }
                Ok(None) => {
                    kept.extend(files);
                    return Ok(Ok(kept));
                }
                Err(error) => {
                    let mut written = BTreeSet::from_iter(files.into_iter().map(|file| file.path));
                    written.retain(|path| self.to.written.borrow_mut().remove(path));
                    return delete_all(self.to.place, &written).await.map(|()| Err(error));
                }
            }
        }
    }

    /// The stretches of a share that the earlier backup has as they are now, and their files.
    async fn unchanged(
        &self,
        node: &str,
        share: Share,
    ) -> Result<(Vec<Stretch>, Vec<Entry>), Error> {
        let (Some(earlier), Share::Stream(id, _)) = (&self.to.earlier, share) else {
            return Ok(Default::default());
        };
        let [was, is] = [&earlier.outline, self.outline].map(|it| it.catalog.get(id).ok());
        let is_alike = was.zip(is).is_some_and(|(was, is)| was.columns == is.columns);
        let Some(own) = earlier.stretches.get(&share).filter(|_| is_alike) else {
            return Ok(Default::default());
        };
        let rows = |files: &[Entry]| files.iter().map(|file| file.rows).sum();
        let stretches = own.iter().map(|(stretch, files)| (*stretch, rows(files))).collect();
        let asked =
            Compare { backup: self.outline.id, share, earlier: earlier.outline.id, stretches };
        let unchanged = self.net.call_address(node, asked).await?;
        let files = unchanged.iter().flat_map(|stretch| own[stretch].clone()).collect();
        Ok((unchanged, files))
    }

    async fn keep(&self, share: Share, name: String, file: File) -> anyhow::Result<Entry> {
        let (
            File { rows, stretch, parquet, newest },
            Destination { place, folder, earlier, written, .. },
        ) = (file, self.to);
        let (sha256, bytes) = (sha256(parquet.clone()).await, parquet.len() as u64);
        let path = match earlier.as_ref().and_then(|it| it.by_checksum.get(&sha256)) {
            Some(path) => path.clone(),
            None => {
                let path = format!("{folder}{name}.parquet");
                written.borrow_mut().insert(path.clone());
                place.put(&path, parquet).await.map(|()| path)?
            }
        };
        let stretch =
            if let Share::Stream(_, region) = share { Some(region).zip(stretch) } else { None };
        let entry =
            Entry { path, contents: share.contents(), rows, bytes, sha256, stretch, newest };
        self.progress.add(&entry);
        Ok(entry)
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

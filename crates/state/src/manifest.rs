//! A checkpoint's manifest: each version as a step from the one before, and where each layer lies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Attempt, Budget, Map, Result, codec};

use crate::files::{DataFile, Extent, FileName, Files};
use crate::history::{Edit, Step, Steps, replay};
use crate::layer::{Identity, Layer, Origin};
use crate::ledger::{Image, Progress};
use crate::run::{Fingerprint, malformed};
use crate::version::distinct_layers;

#[derive(Serialize, Deserialize)]
struct Manifest {
    progress: Progress,
    layers: Vec<(Location, Origin)>,
    versions: BTreeMap<Attempt, Outline>,
    /// Each is sealed.
    chunks: Vec<Location>,
    /// The files that are links to the log's.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    links: BTreeSet<FileName>,
    /// Those of the newest versions' layers, by their places.
    #[serde(default, with = "tidemark_base::release::Added::<6>")]
    identities: BTreeMap<usize, Identity>,
}

/// A [`Step`], with places among the manifest's layers.
#[derive(Default, Serialize, Deserialize)]
struct Outline {
    stacks: Vec<(ArrangementId, Vec<usize>)>,
    internal: Vec<ArrangementId>,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pushed: Vec<(ArrangementId, usize)>,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    is_whole: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Location {
    file: FileName,
    offset: u64,
    bytes: u64,
    /// A log that has lost its end may have written another run in the same place since.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    fingerprint: Option<Fingerprint>,
}

/// A sealed manifest, and the files that it names.
#[derive(Clone)]
pub struct Saved {
    pub manifest: Bytes,
    pub files: BTreeMap<FileName, Arc<DataFile>>,
    /// The later versions from which its history could start.
    pub starts: Vec<Attempt>,
}

impl Saved {
    /// Describes an image, all of whose layers and chunks lie at these extents.
    pub fn new(image: &Image, layers: Vec<(Arc<Layer>, Extent)>, chunks: Vec<Extent>) -> Self {
        let places: Map<_, _> = layers.iter().map(|it| Arc::as_ptr(&it.0)).zip(0..).collect();
        let outline = |step: &Step| Outline::of(step, |layer| places[&Arc::as_ptr(layer)]);
        let history = image.history.iter().map(|(at, step)| (*at, outline(step)));
        let newest = image.versions.iter().map(|(at, it)| (*at, outline(&Step::whole(it))));
        let (versions, mut files) = (history.chain(newest).collect(), BTreeMap::new());
        let mut locate = |Extent { file, offset, bytes }, fingerprint| {
            let file = files.entry(file.name).or_insert(file).name;
            Location { file, offset, bytes, fingerprint }
        };
        let chunks = chunks.into_iter().map(|extent| locate(extent, None)).collect();
        let newest = image.versions.values().flat_map(|version| version.layers());
        let identities = newest.map(|it| (places[&Arc::as_ptr(it)], it.identity)).collect();
        let layers = layers.into_iter().map(|(it, at)| (locate(at, it.fingerprint), it.origin));
        let layers = layers.collect();
        let links = files.values().filter(|file| file.is_link).map(|file| file.name).collect();
        let manifest =
            Manifest { progress: image.progress, layers, versions, chunks, links, identities };
        Self { manifest: codec::encode(&manifest), files, starts: manifest.starts() }
    }

    /// The same checkpoint without the history before one of its [starts](Self::starts).
    pub fn starting_at(mut self, start: Attempt) -> Result<Self> {
        let mut manifest: Manifest = codec::decode(&self.manifest)?;
        manifest.start_at(start).ok_or_else(|| malformed("a manifest is inconsistent"))?;
        let names = manifest.file_names();
        manifest.links.retain(|name| names.contains(name));
        self.files.retain(|name, _| names.contains(name));
        Ok(Self {
            manifest: codec::encode(&manifest),
            files: self.files,
            starts: manifest.starts(),
        })
    }

    /// Where its layers lie.
    pub fn runs(&self) -> Result<Vec<(Extent, Option<Fingerprint>)>> {
        let layers = codec::decode::<Manifest>(&self.manifest)?.layers.into_iter();
        layers.map(|(at, _)| Ok((self.extent(at)?, at.fingerprint))).collect()
    }

    fn extent(&self, at: Location) -> Result<Extent> {
        let file = self.files.get(&at.file).ok_or_else(|| malformed("a file is missing"))?;
        Extent::new(file.clone(), at.offset, at.bytes)
    }
}

impl Manifest {
    fn starts(&self) -> Vec<Attempt> {
        let later = self.versions.range(..=self.progress.committed).skip(1);
        later.filter(|(_, outline)| outline.is_whole).map(|(at, _)| *at).collect()
    }

    fn start_at(&mut self, start: Attempt) -> Option<()> {
        self.versions = self.versions.split_off(&start);
        self.versions.get(&start).filter(|first| first.is_whole)?;
        let (all, mut moved) = (std::mem::take(&mut self.layers), Map::default());
        for Outline { stacks, pushed, .. } in self.versions.values_mut() {
            let stacked = stacks.iter_mut().flat_map(|(_, places)| places);
            for place in stacked.chain(pushed.iter_mut().map(|(_, place)| place)) {
                let layer = *all.get(*place)?;
                *place = *moved.entry(*place).or_insert_with(|| {
                    self.layers.push(layer);
                    self.layers.len() - 1
                });
            }
        }
        let identities = self.identities.iter().map(|(at, it)| Some((*moved.get(at)?, *it)));
        self.identities = identities.collect::<Option<_>>()?;
        Some(())
    }

    fn file_names(&self) -> BTreeSet<FileName> {
        self.layers.iter().map(|(at, _)| at).chain(&self.chunks).map(|at| at.file).collect()
    }
}

impl Outline {
    fn of(step: &Step, place: impl Fn(&Arc<Layer>) -> usize) -> Self {
        let mut this =
            Self { internal: step.internal.clone(), is_whole: step.is_whole, ..Self::default() };
        for (id, edit) in &step.edits {
            match edit {
                Edit::Push(layer) => this.pushed.push((*id, place(layer))),
                Edit::Set(stack) => this.stacks.push((*id, stack.iter().map(&place).collect())),
            }
        }
        this
    }

    fn into_step(self, layers: &[Arc<Layer>]) -> Option<Arc<Step>> {
        let layer = |place: &usize| layers.get(*place).cloned();
        let sets = (self.stacks.iter())
            .map(|(id, all)| Some((*id, Edit::Set(all.iter().map(layer).collect::<Option<_>>()?))));
        let pushes = self.pushed.iter().map(|(id, place)| Some((*id, Edit::Push(layer(place)?))));
        let edits = sets.chain(pushes).collect::<Option<_>>()?;
        Some(Arc::new(Step { is_whole: self.is_whole, edits, internal: self.internal }))
    }
}

/// The files that a sealed manifest names.
pub fn file_names(manifest: &[u8]) -> Result<BTreeSet<FileName>> {
    Ok(codec::decode::<Manifest>(manifest)?.file_names())
}

/// Opens a checkpoint whose files are in the store's folder. Only the newest versions' indexes are read.
pub fn load(sealed: Bytes, files: &mut Files, budget: &Budget) -> Result<(Image, Saved)> {
    let manifest: Manifest = codec::decode(&sealed)?;
    let adopt = |name| Ok((name, files.adopt(name, manifest.links.contains(&name))?));
    let files = manifest.file_names().into_iter().map(adopt).collect::<Result<_>>()?;
    let (saved, progress) =
        (Saved { manifest: sealed, files, starts: manifest.starts() }, manifest.progress);
    let name = |(place, (at, origin)): (usize, (Location, _))| {
        let identity = manifest.identities.get(&place).copied();
        let kind = (origin, identity.unwrap_or_else(|| Identity::new(None)));
        Ok(Layer::unopened(saved.extent(at)?, at.fingerprint, kind, budget))
    };
    let layers: Vec<_> =
        manifest.layers.into_iter().enumerate().map(name).collect::<Result<_>>()?;
    let read_chunk = |at: Location| {
        let sealed = saved.extent(at)?.read(0, at.bytes as usize)?;
        Ok(sealed.slice_ref(codec::unseal(&sealed)?))
    };
    let chunks = manifest.chunks.into_iter().map(read_chunk).collect::<Result<_>>()?;

    let steps = manifest.versions.into_iter().map(|(at, it)| Some((at, it.into_step(&layers)?)));
    let steps = steps.collect::<Option<Steps>>().filter(|it| it.contains_key(&progress.committed));
    let mut history = steps.ok_or_else(|| malformed("a manifest is inconsistent"))?;
    let version =
        |(at, _): (&Attempt, _)| (*at, replay(history.range(..=at).map(|it| it.1)).into());
    let versions: BTreeMap<_, _> = history.range(progress.committed..).map(version).collect();
    history.retain(|attempt, _| *attempt < progress.committed);
    let newest = distinct_layers(versions.values());
    newest.iter().try_for_each(|layer| layer.open())?;
    // The first ones' indexes may have taken the room that the last ones' pages need.
    for layer in newest.iter().take_while(|_| budget.is_exceeded()) {
        layer.evict_index()?;
    }
    Ok((Image { progress, history, versions, chunks }, saved))
}

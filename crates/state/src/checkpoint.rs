//! Checkpoints: a manifest that names where each layer of some versions lies.
//!
//! A checkpoint writes only the layers that are not yet on disk. Layers from the log die young, so
//! they get a file apart from merged ones, and a layer that is to last moves out of a file that is
//! mostly dead.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Attempt, Budget, Map, Result, Set, codec};

use crate::files::{DataFile, Extent, FileName, Files};
use crate::layer::{Layer, Origin};
use crate::ledger::{Image, Progress};
use crate::run::malformed;
use crate::version::{Stack, Version, distinct_layers};

/// A file with less than this in use is not worth keeping open.
const MIN_LIVE_BYTES: u64 = if cfg!(test) { 300 } else { 256 << 10 };

#[derive(Serialize, Deserialize)]
struct Manifest {
    progress: Progress,
    layers: Vec<(Location, Origin)>,
    versions: BTreeMap<Attempt, Outline>,
    /// Each is sealed.
    chunks: Vec<Location>,
}

/// A version, by how it differs from the one before it in the manifest.
#[derive(Serialize, Deserialize)]
struct Outline {
    /// Each is a list of places among the manifest's layers, which is empty if the stack is gone.
    stacks: Vec<(ArrangementId, Vec<usize>)>,
    internal: Vec<ArrangementId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Location {
    file: FileName,
    offset: u64,
    bytes: u64,
}

/// A sealed manifest, and the files that it names.
#[derive(Clone)]
pub struct Saved {
    pub manifest: Bytes,
    pub files: BTreeMap<FileName, Arc<DataFile>>,
}

impl Saved {
    /// Where its layers lie.
    pub fn runs(&self) -> Result<Vec<Extent>> {
        let manifest: Manifest = codec::decode(&self.manifest)?;
        let extent = |(at, _): (Location, _)| {
            let file = self.files.get(&at.file).ok_or_else(|| malformed("a file is missing"))?;
            Extent::new(file.clone(), at.offset, at.bytes)
        };
        manifest.layers.into_iter().map(extent).collect()
    }
}

fn addresses<'a>(versions: impl Iterator<Item = &'a Arc<Version>>) -> Set<*const Layer> {
    versions.flat_map(|version| version.layers()).map(Arc::as_ptr).collect()
}

/// A checkpoint that is about to be saved.
pub struct Draft<'a> {
    image: &'a Image,
    layers: Vec<(Arc<Layer>, Target)>,
}

/// Where a layer is to lie.
enum Target {
    Stays(Extent),
    ShortLived,
    LongLived,
}

impl<'a> Draft<'a> {
    pub fn new(image: &'a Image) -> Self {
        let layers = distinct_layers(image.versions.values());
        let mut live_bytes = BTreeMap::<FileName, u64>::new();
        for extent in layers.iter().filter_map(|layer| layer.extent()) {
            *live_bytes.entry(extent.file.name).or_default() += extent.bytes;
        }
        let stays = |extent: &Extent| {
            live_bytes[&extent.file.name] >= MIN_LIVE_BYTES.max(extent.file.bytes() / 2)
        };
        let lasting = addresses(image.versions.range(image.progress.committed..).map(|(_, it)| it));
        let target = |layer: Arc<Layer>| {
            let is_history = !lasting.contains(&Arc::as_ptr(&layer));
            match layer.extent().filter(|extent| is_history || stays(extent)) {
                Some(extent) => (layer, Target::Stays(extent)),
                None if is_history || layer.is_from_log() => (layer, Target::ShortLived),
                None => (layer, Target::LongLived),
            }
        };
        Self { image, layers: layers.into_iter().map(target).collect() }
    }

    /// How much it has to write.
    pub fn bytes(&self) -> u64 {
        let moved = self.layers.iter().filter(|(_, target)| !matches!(target, Target::Stays(_)));
        let chunks = self.image.chunks.iter().map(|chunk| chunk.len() as u64);
        moved.map(|(layer, _)| layer.bytes).chain(chunks).sum()
    }

    /// The size of those of the last checkpoint's files that this one lets go.
    pub fn freed_bytes(&self, last: &[Arc<DataFile>]) -> u64 {
        let kept = self.layers.iter().filter_map(|(_, target)| match target {
            Target::Stays(extent) => Some(extent.file.name),
            _ => None,
        });
        let kept: Set<_> = kept.collect();
        last.iter().filter(|file| !kept.contains(&file.name)).map(|file| file.bytes()).sum()
    }

    /// Puts the data on disk and syncs it. No file that it lies in may be written to again.
    pub fn save(self, files: &mut Files) -> Result<Saved> {
        let mut named = BTreeMap::new();
        let mut locate = |Extent { file, offset, bytes }| {
            let location = Location { file: file.name, offset, bytes };
            named.insert(file.name, file);
            location
        };
        let (mut short_lived, mut long_lived, mut located) = (None, None, Vec::new());
        let (layers, targets): (Vec<_>, Vec<_>) = self.layers.into_iter().unzip();
        for (layer, target) in layers.iter().zip(targets) {
            let extent = match target {
                Target::Stays(extent) => extent,
                Target::ShortLived => layer.write_to(files, &mut short_lived)?,
                Target::LongLived => layer.write_to(files, &mut long_lived)?,
            };
            located.push((locate(extent), layer.origin));
        }
        let write_chunk = |chunk: &Bytes| {
            files.append(&mut short_lived, &codec::seal(chunk.to_vec())).map(&mut locate)
        };
        let chunks = self.image.chunks.iter().map(write_chunk).collect::<Result<_>>()?;
        named.values().for_each(|file| file.sync());

        let (progress, versions) = (self.image.progress, outlines(&self.image.versions, &layers));
        let manifest = codec::encode(&Manifest { progress, layers: located, versions, chunks });
        Ok(Saved { manifest, files: named })
    }
}

/// The files that a sealed manifest names, each once.
pub fn file_names(manifest: &[u8]) -> Result<Vec<FileName>> {
    let manifest: Manifest = codec::decode(manifest)?;
    let locations = manifest.layers.iter().map(|(location, _)| location).chain(&manifest.chunks);
    let mut names: Vec<_> = locations.map(|location| location.file).collect();
    names.sort_unstable();
    names.dedup();
    Ok(names)
}

/// Opens a checkpoint whose files are in the store's folder. Only the indexes are read.
pub fn load(sealed: Bytes, files: &mut Files, budget: &Budget) -> Result<(Image, Saved)> {
    let adopt = |name| Ok((name, files.adopt(name)?));
    let named: BTreeMap<_, _> =
        file_names(&sealed)?.into_iter().map(adopt).collect::<Result<_>>()?;
    let manifest: Manifest = codec::decode(&sealed)?;
    let extent = |at: Location| Extent::new(named[&at.file].clone(), at.offset, at.bytes);
    let open = |(at, origin)| Layer::on_disk(extent(at)?, origin, budget);
    let layers: Vec<_> = manifest.layers.into_iter().map(open).collect::<Result<_>>()?;
    // The first ones' indexes may have taken the room that the last ones' pages need.
    for layer in layers.iter().take_while(|_| budget.is_exceeded()) {
        layer.evict_index()?;
    }
    let read_chunk = |at: Location| {
        let sealed = extent(at)?.read(0, at.bytes as usize)?;
        Ok(sealed.slice_ref(codec::unseal(&sealed)?))
    };
    let chunks = manifest.chunks.into_iter().map(read_chunk).collect::<Result<_>>()?;

    let versions = rebuild(manifest.versions, &layers);
    let versions = versions.filter(|versions| versions.contains_key(&manifest.progress.committed));
    let versions = versions.ok_or_else(|| malformed("a manifest is inconsistent"))?;
    Ok((
        Image { progress: manifest.progress, versions, chunks },
        Saved { manifest: sealed, files: named },
    ))
}

fn outlines(
    versions: &BTreeMap<Attempt, Arc<Version>>,
    layers: &[Arc<Layer>],
) -> BTreeMap<Attempt, Outline> {
    let places: Map<_, _> = layers.iter().map(Arc::as_ptr).zip(0..).collect();
    let mut last = Arc::<Version>::default();
    let outline = |(&attempt, version): (&Attempt, &Arc<Version>)| {
        let gone = last.stacks.keys().filter(|id| !version.stacks.contains_key(id));
        let changed =
            version.stacks.keys().filter(|id| !std::ptr::eq(last.stack(**id), version.stack(**id)));
        let stack =
            |id| version.stack(id).iter().map(|layer| places[&Arc::as_ptr(layer)]).collect();
        let stacks = gone.chain(changed).map(|&id| (id, stack(id))).collect();
        last = version.clone();
        (attempt, Outline { stacks, internal: version.internal.clone() })
    };
    versions.iter().map(outline).collect()
}

fn rebuild(
    outlines: BTreeMap<Attempt, Outline>,
    layers: &[Arc<Layer>],
) -> Option<BTreeMap<Attempt, Arc<Version>>> {
    let mut stacks = BTreeMap::new();
    let version = |(attempt, outline): (Attempt, Outline)| {
        for (id, places) in outline.stacks {
            let stack: Option<Stack> = places.iter().map(|&at| layers.get(at).cloned()).collect();
            match places.is_empty() {
                true => stacks.remove(&id),
                false => stacks.insert(id, stack?),
            };
        }
        Some((attempt, Arc::new(Version { stacks: stacks.clone(), internal: outline.internal })))
    };
    outlines.into_iter().map(version).collect()
}

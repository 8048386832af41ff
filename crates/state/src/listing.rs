//! Versions as they are written down: where each layer lies, and which layers each stack has.
//!
//! A layer is written once, by whichever of archiving and a checkpoint first needs it on disk. Most
//! die young, so those that may last get a file apart.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Attempt, Map, Result};

use crate::files::{DataFile, Extent, FileName, Files};
use crate::layer::{Layer, Origin};
use crate::run::malformed;
use crate::version::{Stack, Version, Versions};

/// The files that something on disk refers to.
pub type Named = BTreeMap<FileName, Arc<DataFile>>;

#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub layers: Vec<(Location, Origin)>,
    pub versions: BTreeMap<Attempt, Outline>,
}

/// A version, by how it differs from the one before it in the listing.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    /// Each is a list of places among the listing's layers, which is empty if the stack is gone.
    stacks: Vec<(ArrangementId, Vec<usize>)>,
    pub internal: Vec<ArrangementId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Location {
    pub file: FileName,
    offset: u64,
    pub bytes: u64,
}

impl Location {
    /// Adds the extent's file to `named`.
    pub fn of(Extent { file, offset, bytes }: Extent, named: &mut Named) -> Self {
        let location = Self { file: file.name, offset, bytes };
        named.entry(file.name).or_insert(file);
        location
    }

    pub fn among(self, named: &Named) -> Result<Extent> {
        let file = named.get(&self.file).ok_or_else(|| malformed("a file is missing"))?;
        Extent::new(file.clone(), self.offset, self.bytes)
    }
}

impl Listing {
    /// `layers` are those of `versions`, each once, and are on disk. Adds their files to `named`.
    pub fn new(versions: &Versions, layers: &[Arc<Layer>], named: &mut Named) -> Self {
        let places: Map<_, _> = layers.iter().map(Arc::as_ptr).zip(0..).collect();
        let mut last = Arc::<Version>::default();
        let outline = |(&attempt, version): (&Attempt, &Arc<Version>)| {
            let gone = last.stacks.keys().filter(|id| !version.stacks.contains_key(id));
            let changed = version
                .stacks
                .keys()
                .filter(|id| !std::ptr::eq(last.stack(**id), version.stack(**id)));
            let stack =
                |id| version.stack(id).iter().map(|layer| places[&Arc::as_ptr(layer)]).collect();
            let stacks = gone.chain(changed).map(|&id| (id, stack(id))).collect();
            last = version.clone();
            (attempt, Outline { stacks, internal: version.internal.clone() })
        };
        let locate = |layer: &Arc<Layer>| {
            let extent = layer.extent().expect("a layer is written before it is listed");
            (Location::of(extent, named), layer.origin)
        };
        Self {
            layers: layers.iter().map(locate).collect(),
            versions: versions.iter().map(outline).collect(),
        }
    }

    /// Where its layers lie.
    pub fn runs(&self, named: &Named) -> Result<Vec<Extent>> {
        self.layers.iter().map(|(location, _)| location.among(named)).collect()
    }

    /// The places of the layers of one version's `wanted` stacks.
    pub fn stacks(
        &self,
        version: Attempt,
        wanted: impl Fn(ArrangementId) -> bool,
    ) -> BTreeMap<ArrangementId, &[usize]> {
        let changes = self.versions.range(..=version).flat_map(|(_, outline)| &outline.stacks);
        let mut stacks = BTreeMap::new();
        stacks.extend(changes.filter(|(id, _)| wanted(*id)).map(|(id, places)| (*id, &places[..])));
        stacks.retain(|_, places| !places.is_empty());
        stacks
    }

    /// All its versions, given its layers.
    pub fn rebuild(self, layers: &[Arc<Layer>]) -> Option<Versions> {
        let mut stacks = BTreeMap::new();
        let version = |(attempt, outline): (Attempt, Outline)| {
            for (id, places) in outline.stacks {
                let stack: Option<Stack> =
                    places.iter().map(|&at| layers.get(at).cloned()).collect();
                match places.is_empty() {
                    true => stacks.remove(&id),
                    false => stacks.insert(id, stack?),
                };
            }
            Some((
                attempt,
                Arc::new(Version { stacks: stacks.clone(), internal: outline.internal }),
            ))
        };
        self.versions.into_iter().map(version).collect()
    }
}

/// The files that are being filled, until a checkpoint names them.
#[derive(Default)]
pub struct Filling {
    pub short_lived: Option<Arc<DataFile>>,
    long_lived: Option<Arc<DataFile>>,
}

impl Filling {
    pub fn write<'a>(
        &mut self,
        files: &mut Files,
        layers: impl Iterator<Item = &'a Arc<Layer>>,
        may_last: impl Fn(&Arc<Layer>) -> bool,
    ) -> Result<()> {
        let (long_lived, short_lived): (Vec<_>, Vec<_>) = layers.partition(|layer| may_last(layer));
        for slot in [&mut self.short_lived, &mut self.long_lived] {
            slot.take_if(|file| file.is_full());
        }
        if self.short_lived.is_none() {
            self.short_lived = files.reuse(short_lived.iter().map(|layer| layer.bytes).sum())?;
        }
        for (layers, slot) in
            [(short_lived, &mut self.short_lived), (long_lived, &mut self.long_lived)]
        {
            if !layers.is_empty() {
                Layer::write_uncached(&layers, files, slot)?;
            }
        }
        Ok(())
    }
}

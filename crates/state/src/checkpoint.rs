//! Checkpoints: a manifest that lists the versions in memory, and names the archives of the rest.
//!
//! A checkpoint writes only the layers that are not yet on disk, and moves those that are to last
//! out of files that are mostly dead.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Budget, Result, codec};

use crate::archive::{Archive, Label};
use crate::files::{Extent, FileName, Files};
use crate::layer::{Layer, Origin};
use crate::ledger::{Image, Progress};
use crate::listing::{Filling, Listing, Location, Named};
use crate::run::malformed;
use crate::version::{addresses, distinct_layers};

/// A file with less than this in use is not worth keeping open.
const MIN_LIVE_BYTES: u64 = if cfg!(test) { 300 } else { 256 << 10 };

#[derive(Serialize, Deserialize)]
struct Manifest {
    progress: Progress,
    listing: Listing,
    /// Each is sealed.
    chunks: Vec<Location>,
    #[serde(default, deserialize_with = "codec::since_2")]
    archives: Vec<Label>,
}

impl Manifest {
    /// Each once.
    fn file_names(&self) -> Vec<FileName> {
        let locations = self.listing.layers.iter().map(|(at, _)| at).chain(&self.chunks);
        let archived = self.archives.iter().flat_map(|label| label.files.iter().copied());
        let mut names: Vec<_> = locations.map(|location| location.file).chain(archived).collect();
        names.sort_unstable();
        names.dedup();
        names
    }
}

/// A sealed manifest, and the files that it names.
#[derive(Clone)]
pub struct Saved {
    pub manifest: Bytes,
    pub files: Named,
}

impl Saved {
    /// Where its layers lie, those of its archives too.
    pub fn runs(&self, budget: &Budget) -> Result<Vec<Extent>> {
        let manifest: Manifest = codec::decode(&self.manifest)?;
        let mut runs = manifest.listing.runs(&self.files)?;
        for label in manifest.archives {
            runs.extend(Archive::of(label, &self.files, budget)?.runs()?);
        }
        Ok(runs)
    }

    pub fn without_archives(mut self) -> Result<Self> {
        let manifest = Manifest { archives: Vec::new(), ..codec::decode(&self.manifest)? };
        let names = manifest.file_names();
        self.files.retain(|name, _| names.binary_search(name).is_ok());
        Ok(Self { manifest: codec::encode(&manifest), ..self })
    }
}

/// Puts an image's data on disk and syncs it. No file that it lies in may be written to again.
pub fn save(mut image: Image, files: &mut Files) -> Result<Saved> {
    let committed = image.progress.committed;
    image.versions.range_mut(..committed).for_each(|(_, old)| *old = old.as_history());
    let layers = distinct_layers(image.versions.values());
    let in_use = addresses(image.versions.range(committed..).map(|(_, version)| version));
    let is_in_use = |layer: &Arc<Layer>| in_use.contains(&Arc::as_ptr(layer));
    let mut live_bytes = BTreeMap::<FileName, u64>::new();
    for extent in layers.iter().filter(|layer| is_in_use(layer)).filter_map(|layer| layer.extent())
    {
        *live_bytes.entry(extent.file.name).or_default() += extent.bytes;
    }
    let stays = |extent: Extent| {
        live_bytes[&extent.file.name] >= MIN_LIVE_BYTES.max(extent.file.bytes() / 2)
    };
    let is_due = |layer: &&Arc<Layer>| match layer.extent() {
        Some(extent) => is_in_use(layer) && !stays(extent),
        None => true,
    };
    let may_last = |layer: &Arc<Layer>| {
        is_in_use(layer) && (layer.origin == Origin::Merge || layer.is_on_disk())
    };
    let mut filling = Filling::default();
    filling.write(files, layers.iter().filter(is_due), may_last)?;

    let mut named = Named::new();
    let write_chunk = |chunk: &Bytes| {
        let extent = files.append(&mut filling.short_lived, &codec::seal(chunk.to_vec()))?;
        Ok(Location::of(extent, &mut named))
    };
    let chunks = image.chunks.iter().map(write_chunk).collect::<Result<_>>()?;
    let listing = Listing::new(&image.versions, &layers, &mut named);
    let archives = image.archives.iter().map(|archive| archive.label(&mut named)).collect();
    named.values().for_each(|file| file.sync());
    let manifest = codec::encode(&Manifest { progress: image.progress, listing, chunks, archives });
    Ok(Saved { manifest, files: named })
}

/// The files that a sealed manifest names, each once.
pub fn file_names(manifest: &[u8]) -> Result<Vec<FileName>> {
    codec::decode(manifest).map(|manifest: Manifest| manifest.file_names())
}

/// Opens a checkpoint whose files are in the store's folder. Only the indexes are read, and none of
/// the archives'.
pub fn load(sealed: Bytes, files: &mut Files, budget: &Budget) -> Result<(Image, Saved)> {
    let manifest: Manifest = codec::decode(&sealed)?;
    let adopt = |name| Ok((name, files.adopt(name)?));
    let named: Named = manifest.file_names().into_iter().map(adopt).collect::<Result<_>>()?;
    let Manifest { progress, listing, chunks, archives } = manifest;
    let open = |&(at, origin): &(Location, _)| Layer::on_disk(at.among(&named)?, origin, budget);
    let layers: Vec<_> = listing.layers.iter().map(open).collect::<Result<_>>()?;
    let read_chunk = |at: Location| {
        let sealed = at.among(&named)?.read(0, at.bytes as usize)?;
        Ok(sealed.slice_ref(codec::unseal(&sealed)?))
    };
    let chunks = chunks.into_iter().map(read_chunk).collect::<Result<_>>()?;
    let archives = archives.into_iter().map(|label| Archive::of(label, &named, budget));
    let archives = archives.collect::<Result<_>>()?;

    let versions = listing.rebuild(&layers).filter(|it| it.contains_key(&progress.committed));
    let versions = versions.ok_or_else(|| malformed("a manifest is inconsistent"))?;
    Ok((Image { progress, versions, archives, chunks }, Saved { manifest: sealed, files: named }))
}

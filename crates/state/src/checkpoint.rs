//! What a checkpoint writes, and where.
//!
//! It writes only the layers that are not yet on disk. History mostly is, in the log's files, which
//! the store then [links](crate::files) to. A layer that outlives the history around it is copied out.
//!
//! Layers from the log die young, so they get a file apart from merged ones, and a layer that is
//! to last moves out of a file that is mostly dead.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Map, Result, Set, codec};

use crate::files::{DataFile, Extent, FileName, Files};
use crate::layer::Layer;
use crate::ledger::Image;
use crate::manifest::Saved;
use crate::version::distinct_layers;

/// A file with less than this in use is not worth keeping open.
const MIN_LIVE_BYTES: u64 = if cfg!(test) { 300 } else { 256 << 10 };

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

impl Target {
    fn file(&self) -> Option<FileName> {
        if let Self::Stays(extent) = self { Some(extent.file.name) } else { None }
    }
}

impl<'a> Draft<'a> {
    /// It names no link that is as old as `link_life`.
    pub fn new(image: &'a Image, files: &mut Files, link_life: Duration) -> Self {
        let lasting = distinct_layers(image.versions.values());
        let mut seen: Set<_> = lasting.iter().map(Arc::as_ptr).collect();
        let history = image.history.values().flat_map(|step| step.layers());
        let history = history.filter(|layer| seen.insert(Arc::as_ptr(layer))).cloned();
        let mut live_bytes = Map::<FileName, u64>::default();
        let mut locate = |layer: Arc<Layer>| {
            let extent = if link_life.is_zero() { layer.extent() } else { layer.link(files) };
            let extent = extent.filter(|it| !it.file.is_link || it.file.age() < link_life);
            extent.iter().for_each(|it| *live_bytes.entry(it.file.name).or_default() += it.bytes);
            (layer, extent.map_or(Target::ShortLived, Target::Stays))
        };
        let mut layers: Vec<_> = history.map(&mut locate).collect();
        let lasting: Vec<_> = lasting.into_iter().map(locate).collect();
        let has_history: Set<_> = layers.iter().filter_map(|(_, target)| target.file()).collect();
        let stays = |file: &DataFile| match file.is_link {
            true => has_history.contains(&file.name),
            false => live_bytes[&file.name] >= MIN_LIVE_BYTES.max(file.bytes() / 2),
        };
        layers.extend(lasting.into_iter().map(|(layer, target)| match target {
            Target::Stays(extent) if stays(&extent.file) => (layer, Target::Stays(extent)),
            _ if layer.is_from_log() => (layer, Target::ShortLived),
            _ => (layer, Target::LongLived),
        }));
        Self { image, layers }
    }

    /// How much it has to write.
    pub fn bytes(&self) -> u64 {
        let moved = self.layers.iter().filter(|(_, target)| target.file().is_none());
        let chunks = self.image.chunks.iter().map(|chunk| chunk.len() as u64);
        moved.map(|(layer, _)| layer.bytes).chain(chunks).sum()
    }

    /// The size of those of the last checkpoint's files that this one lets go.
    pub fn freed_bytes(&self, last: &[Arc<DataFile>]) -> u64 {
        let kept: Set<_> = self.layers.iter().filter_map(|(_, target)| target.file()).collect();
        last.iter().filter(|file| !kept.contains(&file.name)).map(|file| file.bytes()).sum()
    }

    /// Puts the data on disk and syncs it. No file of the store's own that it lies in may be
    /// written to again.
    pub fn save(self, files: &mut Files) -> Result<Saved> {
        let (mut short_lived, mut long_lived, mut layers) = (None, None, Vec::new());
        for (layer, target) in self.layers {
            let extent = match target {
                Target::Stays(extent) => extent,
                Target::ShortLived => layer.write_to(files, &mut short_lived)?,
                Target::LongLived => layer.write_to(files, &mut long_lived)?,
            };
            layers.push((layer, extent));
        }
        let sealed = self.image.chunks.iter().map(|chunk| codec::seal(chunk.to_vec()));
        let chunks = sealed.map(|it| files.append(&mut short_lived, &it)).collect::<Result<_>>()?;
        let saved = Saved::new(self.image, layers, chunks);
        saved.files.values().for_each(|file| file.sync());
        files.sync_links();
        Ok(saved)
    }
}

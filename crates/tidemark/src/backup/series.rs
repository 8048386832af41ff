//! The backups in one place. The first lies at its top, and each later one in a folder of its own.
//!
//! A manifest lists all the files that its backup needs, in whichever folder they were first written.
//! So no backup needs another's manifest, and a file may go once no manifest lists it.
//!
//! A backup deletes only what was listed before it began, while it had the claim. So however long it
//! stalls, it cannot take a later backup's files for those of an unfinished one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tidemark_base::ClusterId;

use super::claim;
use super::manifest::{Damaged, Entry, Manifest, NAME};
use super::place::Place;
use crate::process::warn;

const FOLDER_PREFIX: &str = "backup-";
const DELETES_AT_ONCE: usize = 16;

pub struct Series<'a> {
    place: &'a Place,
    sizes: BTreeMap<String, u64>,
    /// The folders of the finished backups, by their numbers.
    folders: BTreeMap<u32, String>,
}

/// The number and folder of the backup that a path would belong to, and the rest of the path.
fn split(path: &str) -> (u32, &str, &str) {
    let later = || {
        let (folder, rest) = path.split_at(path.find('/')? + 1);
        let (number, _) = folder.strip_prefix(FOLDER_PREFIX)?.split_once('-')?;
        Some((number.parse().ok()?, folder, rest))
    };
    later().unwrap_or((1, "", path))
}

impl<'a> Series<'a> {
    pub async fn list(place: &'a Place) -> anyhow::Result<Self> {
        let sizes = place.sizes().await?;
        let mut folders = BTreeMap::new();
        let files = sizes.keys().filter(|path| !path.starts_with(claim::PREFIX));
        for (number, folder) in files.map(|it| split(it)).map(|it| (it.0, it.1)).unique() {
            let manifest = format!("{folder}{NAME}");
            // Some stores list a new object late.
            if sizes.contains_key(&manifest) || place.get(&manifest).await?.is_some() {
                // A killed backup's manifest can arrive after the next has taken its number.
                let epoch_in =
                    async |it| Manifest::read(place, it).await.map(|it| it.outline.epoch);
                if let Some(rival) = folders.get(&number).map(String::as_str)
                    && epoch_in(rival).await? > epoch_in(folder).await?
                {
                    continue;
                }
                folders.insert(number, folder.to_owned());
            }
        }
        Ok(Self { place, sizes, folders })
    }

    pub fn numbers(&self) -> impl DoubleEndedIterator<Item = u32> {
        self.folders.keys().copied()
    }

    /// The number and folder of the next backup. No two tries share a folder but the first.
    pub fn next(&self) -> anyhow::Result<(u32, String)> {
        let Some(last) = self.numbers().next_back() else {
            // A folder that was made in a store's console is an object with the prefix's own name.
            let is_other = |path: &&String| !path.is_empty() && !path.starts_with(claim::PREFIX);
            let (other, place) = (self.sizes.keys().find(is_other), self.place);
            let name = other.map_or("", String::as_str);
            ensure!(other.is_none(), "{place} is not empty: it has {name}, and no finished backup");
            return Ok((1, String::new()));
        };
        Ok((last + 1, format!("{FOLDER_PREFIX}{:04}-{:08x}/", last + 1, getrandom::u32()?)))
    }

    /// The manifest of a backup, or else of the newest.
    pub async fn read(&self, number: Option<u32>) -> anyhow::Result<Manifest> {
        let place = self.place;
        let absent = || format!("{place} has no {NAME}: it is no backup, or an unfinished one");
        let newest = self.numbers().next_back().with_context(absent)?;
        let number = number.unwrap_or(newest);
        let unknown =
            || format!("{place} has no backup {number}, but {}", self.numbers().join(", "));
        let manifest =
            Manifest::read(place, self.folders.get(&number).with_context(unknown)?).await?;
        ensure!(
            manifest.number.max(1) == number,
            "{place} has backup {} of another place; name that place, with --number",
            manifest.number
        );
        Ok(manifest)
    }

    /// The same, but a damaged one gives only a warning.
    pub async fn read_if_sound(&self, number: u32) -> anyhow::Result<Option<Manifest>> {
        match self.read(Some(number)).await {
            Err(error) if error.is::<Damaged>() => {
                warn(format_args!("backup {number} cannot be restored: {error:#}"));
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    pub async fn newest_sound(&self) -> anyhow::Result<Option<Manifest>> {
        for number in self.numbers().rev() {
            if let found @ Some(_) = self.read_if_sound(number).await? {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// Whether each manifest still names this cluster, however damaged it is. Other programs write
    /// files of that name too.
    pub async fn all_name(&self, cluster: Option<ClusterId>) -> anyhow::Result<bool> {
        let field = format!("\"cluster\": {}", serde_json::to_string(&cluster)?);
        for folder in self.folders.values() {
            let text = self.place.get(&format!("{folder}{NAME}")).await?.unwrap_or_default();
            if memchr::memmem::find(&text, field.as_bytes()).is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Fails unless a file is there, with its size.
    pub fn check(&self, Entry { path, bytes, .. }: &Entry) -> anyhow::Result<()> {
        let place = self.place;
        let size =
            self.sizes.get(path).with_context(|| format!("{path} is missing from {place}"))?;
        ensure!(size == bytes, "{path} in {place} is damaged: it has {size} of {bytes} bytes");
        Ok(())
    }

    /// Takes a backup that has just been finished. Deletes all before the newest `keep` sound ones.
    pub async fn prune(mut self, (own, folder): (u32, String), keep: usize) -> anyhow::Result<()> {
        self.folders.insert(own, folder);
        let mut kept = 0;
        for number in self.numbers().rev().collect_vec() {
            if kept < keep {
                kept += usize::from(self.read_if_sound(number).await?.is_some());
            } else if let Some(folder) = self.folders.remove(&number) {
                let manifest = format!("{folder}{NAME}");
                self.sizes.remove(&manifest);
                self.place.delete(&manifest).await?;
            }
        }
        self.tidy().await
    }

    /// Deletes the files that no backup lists.
    pub async fn tidy(&mut self) -> anyhow::Result<()> {
        let finished: BTreeSet<_> = self.folders.values().map(String::as_str).collect();
        let may_be_dead = |path: &&String| {
            let (_, folder, rest) = split(path);
            let is_ours = ["tables/", "views/", "names/"].iter().any(|it| rest.starts_with(it));
            (is_ours && rest.contains(".parquet") || rest == NAME) && !finished.contains(folder)
        };
        let mut dead: BTreeSet<_> = self.sizes.keys().filter(may_be_dead).cloned().collect();
        for number in self.numbers() {
            if !dead.is_empty() {
                match self.read_if_sound(number).await? {
                    Some(own) => own.files.iter().for_each(|it| _ = dead.remove(&it.path)),
                    None => dead.retain(|path| split(path).0 > number),
                }
            }
        }
        self.sizes.retain(|path, _| !dead.contains(path));
        delete_all(self.place, &dead).await
    }
}

pub async fn delete_all(place: &Place, paths: &BTreeSet<String>) -> anyhow::Result<()> {
    let paths = stream::iter(paths).map(Ok);
    paths.try_for_each_concurrent(DELETES_AT_ONCE, |path| place.delete(path)).await
}

//! `manifest.json`, which is written last: a backup without one is not finished.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidemark_backup::{Contents, Outline, Stretch};
use tidemark_base::codec::FORMAT_VERSION;
use tidemark_base::{RegionId, RelationId, env};

use super::place::Place;

pub const NAME: &str = "manifest.json";

#[derive(Deserialize)]
struct Versioned {
    format: u32,
}

#[derive(Serialize, Deserialize)]
struct Sealed {
    format: u8,
    /// Of the text of `backup`.
    sha256: String,
    backup: Box<RawValue>,
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// The version that its cluster wrote.
    #[serde(skip)]
    pub format: u8,
    /// Backups are counted from one in each place. Formats 1 to 3 had no numbers.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pub number: u32,
    pub outline: Outline,
    pub files: Vec<Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub path: String,
    pub contents: Contents,
    pub rows: u64,
    pub bytes: u64,
    pub sha256: String,
    /// Where a stream's rows are from, if a later backup can tell whether they have changed.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pub stretch: Option<(RegionId, Stretch)>,
    /// The greatest value of a stream's time column, in that column's units.
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    pub newest: Option<i64>,
}

/// The error for a manifest that was read, and is not as it was written.
#[derive(Debug)]
pub struct Damaged(String);

impl fmt::Display for Damaged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} is damaged", self.0)
    }
}

pub async fn sha256(contents: Bytes) -> String {
    env::blocking(move || hex::encode(ring::digest::digest(&ring::digest::SHA256, &contents))).await
}

impl Manifest {
    pub async fn write(&self, place: &Place, folder: &str) -> anyhow::Result<()> {
        let text = serde_json::to_string_pretty(self)?;
        let sha256 = sha256(text.clone().into()).await;
        let sealed = Sealed { format: self.format, sha256, backup: RawValue::from_string(text)? };
        place.put(&format!("{folder}{NAME}"), serde_json::to_vec_pretty(&sealed)?.into()).await
    }

    pub async fn read(place: &Place, folder: &str) -> anyhow::Result<Self> {
        let path = format!("{folder}{NAME}");
        let text =
            place.get(&path).await?.with_context(|| format!("{path} is missing from {place}"))?;
        let damaged = || Damaged(format!("{path} in {place}"));
        let Versioned { format } = serde_json::from_slice(&text).with_context(damaged)?;
        ensure!(
            (1..=FORMAT_VERSION.into()).contains(&format),
            "the backup has format version {format}, and this release reads versions 1 to {FORMAT_VERSION}"
        );
        let sealed: Sealed = serde_json::from_slice(&text).with_context(damaged)?;
        let text = sealed.backup.get();
        let is_whole = sha256(text.to_owned().into()).await == sealed.sha256;
        ensure!(is_whole, anyhow!("it does not match its checksum").context(damaged()));
        Ok(Self { format: sealed.format, ..serde_json::from_str(text).with_context(damaged)? })
    }

    /// How many rows each table has, unless it has none.
    pub fn table_rows(&self) -> BTreeMap<RelationId, u64> {
        let mut rows = BTreeMap::new();
        for file in &self.files {
            if let Some(table) = file.table() {
                *rows.entry(table).or_default() += file.rows;
            }
        }
        rows
    }
}

impl fmt::Display for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outline { epoch, pinned_at, now, catalog, .. } = &self.outline;
        let at = chrono::DateTime::from_timestamp_micros(now.unwrap_or(*pinned_at).0)
            .unwrap_or_default();
        let views = catalog.live().filter(|relation| relation.is_view()).count();
        write!(
            f,
            "epoch {epoch} of {}: {} tables with {} rows, and {views} views, in {}",
            at.format("%F %T UTC"),
            catalog.live().count() - views,
            self.table_rows().values().sum::<u64>(),
            ByteSize(self.files.iter().map(|file| file.bytes).sum()),
        )
    }
}

impl Entry {
    pub fn table(&self) -> Option<RelationId> {
        match self.contents {
            Contents::Table(table) | Contents::Tier(table, _) => Some(table),
            _ => None,
        }
    }

    /// The file's contents, if they are whole.
    pub async fn read(&self, place: &Place) -> anyhow::Result<Bytes> {
        let path = &self.path;
        let contents = place.get(path).await?;
        let contents = contents.with_context(|| format!("{path} is missing from {place}"))?;
        let is_whole = sha256(contents.clone()).await == self.sha256;
        ensure!(is_whole, "{path} in {place} is damaged: it does not match its checksum");
        Ok(contents)
    }
}

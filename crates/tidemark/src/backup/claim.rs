//! Keeping two backups from writing to one place at once.
//!
//! Not every store can create an object only if it is absent. So each backup writes a claim of its own
//! and then lists the place: of two that race, at least one sees the other. A claim is written again
//! and again, and lapses by the store's own clock if its backup has been killed.

use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use tokio::time::sleep;

use super::place::Place;
use crate::process::warn;

pub const PREFIX: &str = "unfinished-";
const TEXT: Bytes = Bytes::from_static(b"A backup is being written here.\n");
const TRIES: u32 = 5;
const PAUSE: Duration = Duration::from_millis(3);
const RENEW_EVERY: Duration = Duration::from_secs(20);
/// Longer than a backup waits for a store that is away.
const LAPSES_AFTER: Duration = Duration::from_secs(300);

pub struct Claim<'a> {
    place: &'a Place,
    name: String,
}

impl<'a> Claim<'a> {
    pub async fn take(place: &'a Place) -> anyhow::Result<Self> {
        let claim = Self { place, name: format!("{PREFIX}{:016x}", getrandom::u64()?) };
        let mut rival = String::new();
        for _ in 0..TRIES {
            // A wrong address fails here, before a write is tried for minutes.
            place.times_of(PREFIX).await?;
            place.put(&claim.name, TEXT).await?;
            let mut others = place.times_of(PREFIX).await?;
            let now = others.remove(&claim.name).with_context(|| claim.lost())?;
            let Some((name, _)) = others.iter().find(|(_, at)| **at + LAPSES_AFTER > now) else {
                for lapsed in others.into_keys() {
                    Self { place, name: lapsed }.release().await;
                }
                return Ok(claim);
            };
            rival.clone_from(name);
            claim.release().await;
            // Both may have stepped back.
            sleep(PAUSE * (getrandom::u32()? % 100)).await;
        }
        bail!(
            "another backup is being written to {place}; if it was killed, wait {} minutes or delete {rival}",
            LAPSES_AFTER.as_secs() / 60
        )
    }

    fn lost(&self) -> String {
        format!("the backup has lost its claim on {}", self.place)
    }

    /// Fails if another backup has taken it for lapsed.
    pub async fn renew(&self) -> anyhow::Result<()> {
        self.place.times_of(PREFIX).await?.get(&self.name).with_context(|| self.lost())?;
        self.place.put(&self.name, TEXT).await
    }

    /// Ends only if it is lost.
    pub async fn keep(&self) -> anyhow::Result<()> {
        loop {
            sleep(RENEW_EVERY).await;
            self.renew().await?;
        }
    }

    pub async fn release(&self) {
        if let Err(error) = self.place.delete(&self.name).await {
            warn(format_args!("{error:#}"));
        }
    }
}

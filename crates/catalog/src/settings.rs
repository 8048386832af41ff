//! What `ALTER SYSTEM SET` changes.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Result};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(86_400);
/// The `epoch_interval` that follows the load.
const AUTOMATIC: Duration = Duration::ZERO;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    EpochInterval,
    EpochHistory,
    WriteIdRetention,
    /// How long a node is down before its replicas are rebuilt elsewhere.
    ReplaceAfter,
    /// How long one view may take in a partition, epoch after epoch, before it is suspended.
    ViewTimeLimit,
    /// How long writes must have been few before rows other than bulk loads go to their homes.
    CompactionDelay,
    /// How long every node must have run a new release before there is no way back.
    FinishUpgradeAfter,
}

impl Setting {
    pub const ALL: [Self; 7] = [
        Self::EpochInterval,
        Self::EpochHistory,
        Self::WriteIdRetention,
        Self::ReplaceAfter,
        Self::ViewTimeLimit,
        Self::CompactionDelay,
        Self::FinishUpgradeAfter,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::EpochInterval => "epoch_interval",
            Self::EpochHistory => "epoch_history",
            Self::WriteIdRetention => "write_id_retention",
            Self::ReplaceAfter => "replace_after",
            Self::ViewTimeLimit => "view_time_limit",
            Self::CompactionDelay => "compaction_delay",
            Self::FinishUpgradeAfter => "finish_upgrade_after",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|setting| setting.name() == name)
    }

    pub fn default_value(self) -> Duration {
        match self {
            Self::EpochInterval => AUTOMATIC,
            Self::EpochHistory | Self::ReplaceAfter | Self::FinishUpgradeAfter => 60 * SECOND,
            Self::WriteIdRetention => 3600 * SECOND,
            Self::ViewTimeLimit => 10 * SECOND,
            Self::CompactionDelay => 300 * SECOND,
        }
    }

    /// The word that stands for a value, if one does.
    pub fn word_for(self, value: Duration) -> Option<&'static str> {
        (self == Self::EpochInterval && value == AUTOMATIC).then_some("auto")
    }

    fn range(self) -> RangeInclusive<Duration> {
        match self {
            Self::EpochInterval => 10 * MILLISECOND..=DAY,
            Self::EpochHistory | Self::ReplaceAfter => SECOND..=DAY,
            Self::WriteIdRetention => SECOND..=366 * DAY,
            Self::ViewTimeLimit => MILLISECOND..=DAY,
            Self::CompactionDelay | Self::FinishUpgradeAfter => SECOND..=366 * DAY,
        }
    }

    pub fn check(self, value: Duration) -> Result<()> {
        if self.range().contains(&value) || self.word_for(value).is_some() {
            return Ok(());
        }
        let (name, (low, high)) = (self.name(), self.range().into_inner());
        Err(Code::INVALID_PARAMETER.error(format!("{name} must be between {low:?} and {high:?}")))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredSettings", into = "StoredSettings")]
pub struct Settings([Duration; Setting::ALL.len()]);

/// Values in the order of [`Setting::ALL`]. A setting that is newer than the data has its default.
#[derive(Serialize, Deserialize)]
struct StoredSettings {
    first: [Duration; 6],
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    later: Vec<Duration>,
}

impl From<StoredSettings> for Settings {
    fn from(StoredSettings { first, later }: StoredSettings) -> Self {
        let mut stored = first.into_iter().chain(later);
        Self(Setting::ALL.map(|setting| stored.next().unwrap_or(setting.default_value())))
    }
}

impl From<Settings> for StoredSettings {
    fn from(Settings(values): Settings) -> Self {
        let (first, later) = values.split_first_chunk().expect("no setting is ever removed");
        Self { first: *first, later: later.to_vec() }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self(Setting::ALL.map(Setting::default_value))
    }
}

impl Settings {
    pub fn get(&self, setting: Setting) -> Duration {
        self.0[setting as usize]
    }

    /// Whether epochs come as often as their cost allows, while there are writes.
    pub fn follows_load(&self) -> bool {
        self.get(Setting::EpochInterval) == AUTOMATIC
    }

    /// The longest time between the starts of epochs that take less.
    pub fn longest_interval(&self) -> Duration {
        if self.follows_load() { SECOND } else { self.get(Setting::EpochInterval) }
    }

    pub fn set(&mut self, setting: Setting, value: Duration) -> Result<()> {
        setting.check(value)?;
        self.0[setting as usize] = value;
        Ok(())
    }
}

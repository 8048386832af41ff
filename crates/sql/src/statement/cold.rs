//! The system settings of the cold tier, as text.

use bytesize::ByteSize;
use tidemark_base::{Code, Result};
use tidemark_catalog::{ColdChange, ColdSettings};

const STORE: &str = "cold_store";
const CACHE: &str = "cold_cache";
pub const NAMES: [&str; 2] = [STORE, CACHE];

/// What setting one of them does. No value resets it.
pub fn change(name: &str, value: Option<String>) -> Option<Result<ColdChange>> {
    let no_size = |_| Code::INVALID_PARAMETER.error("cold_cache is a size, such as '10GiB'");
    let size = |text: String| text.parse().map(|size: ByteSize| size.as_u64()).map_err(no_size);
    match name {
        STORE => Some(Ok(ColdChange::Store(value.filter(|url| !url.is_empty())))),
        CACHE => Some(value.map(size).transpose().map(ColdChange::CacheBytes)),
        _ => None,
    }
}

pub fn show(name: &str, settings: &ColdSettings) -> String {
    match name {
        STORE => settings.store.clone().unwrap_or_default(),
        _ => ByteSize(settings.cache_bytes()).to_string(),
    }
}

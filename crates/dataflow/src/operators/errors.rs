//! The errors that rows have raised, stored for each cohort as `site | error -> rows`.
//!
//! Nothing says which rows those are, so a split leaves a partition's counts to its first child. Another
//! child may then retract an error that it does not have. Such a *credit* goes to the partition before
//! it, one an epoch, until it meets its count. Its views are behind meanwhile.
//!
//! Invariant: over all partitions, the counts less the credits are the rows that raise an error.

use std::collections::BTreeMap;

use tidemark_base::{CohortId, Error, PartitionId, Result, codec as stored};
use tidemark_state::{KeyRange, Next};

use crate::operators::arrangement::Overlay;
use crate::operators::ids::errors_of;
use crate::row::mail::{Address, Letters, Outbox, Port};
use crate::{Arrangement, ByteRows, Edits, add_weights, codec};

/// Set in the site of a credit.
pub(crate) const CREDIT: u64 = 1 << 62;
/// An epoch passes on so many credits of a cohort.
const CREDITS_PER_EPOCH: usize = 4096;

/// Changes to the number of rows that raise each error.
pub(crate) type Errors = BTreeMap<Error, i64>;

/// Sends a reader's errors to be stored.
pub(crate) fn post(errors: &Errors, from: Address, outbox: &mut Outbox) {
    for (error, &weight) in errors {
        let key = stored::to_vec(error);
        let owner = codec::partition_of(&key, outbox.partitions());
        outbox.post(from, owner, &key, |value| codec::put_varint(value, weight));
    }
}

pub(crate) fn receive(letters: &Letters, errors: &mut Errors) -> Result<()> {
    for (key, mut weight) in letters.open()? {
        *errors.entry(stored::from_slice(key)?).or_default() += codec::take_varint(&mut weight)?;
    }
    Ok(())
}

pub(crate) fn store(overlay: &Overlay, cohort: CohortId, site: u64, errors: &Errors) -> Result<()> {
    let keys_at = |site: u64| -> ByteRows {
        let mut keys = ByteRows::default();
        errors.keys().for_each(|it| keys.push(&stored::append(site.to_be_bytes().into(), it)));
        keys
    };
    let (arrangement, keys) = (&mut overlay.arrangement(errors_of(cohort)), keys_at(site));
    let mut weights = Vec::from_iter(errors.values().copied());
    let mut counts = vec![Ok(0); weights.len()];
    let mut sorted = Vec::from_iter(keys.iter().zip(0..));
    sorted.sort_unstable();
    let (wanted, places): (Vec<_>, Vec<usize>) = sorted.into_iter().unzip();
    arrangement.get_many(&wanted, |at, mut it| counts[places[at]] = codec::take_varint(&mut it))?;
    let mut credits = Vec::new();
    for (weight, count) in weights.iter_mut().zip(counts) {
        *weight += *credits.push_mut((-*weight - count?).max(0));
    }
    add_weights(arrangement, &keys_at(site | CREDIT), &credits)?;
    add_weights(arrangement, &keys, &weights)
}

/// Sends some of a partition's credits on.
pub(crate) fn post_credits(
    overlay: &Overlay,
    cohort: CohortId,
    from: PartitionId,
    outbox: &mut Outbox,
) -> Result<()> {
    let to = PartitionId(from.0.checked_sub(1).unwrap_or(outbox.partitions() - 1));
    let (mut arrangement, mut edits) = (overlay.arrangement(errors_of(cohort)), Edits::default());
    let (all, mut count) = (KeyRange { start: CREDIT.to_be_bytes().into(), end: None }, 0);
    arrangement.scan(&[all], |_, key, value| {
        let address = [&stored::to_vec(&cohort), key].concat();
        outbox.post(Port::Credits.into(), to, &address, |it| it.extend_from_slice(value));
        edits.delete(key);
        count += 1;
        if count < CREDITS_PER_EPOCH { Next::Continue } else { Next::Stop }
    })?;
    if count > 0 {
        arrangement.write(edits);
    }
    Ok(())
}

pub(crate) fn receive_credits(overlay: &Overlay, letters: &Letters) -> Result<()> {
    let mut sites = BTreeMap::<(CohortId, u64), Errors>::new();
    for (address, mut weight) in letters.open()? {
        let (cohort, key) = stored::split(address)?;
        let (site, error) = key.split_first_chunk().ok_or_else(codec::malformed)?;
        let errors = sites.entry((cohort, u64::from_be_bytes(*site) & !CREDIT)).or_default();
        *errors.entry(stored::from_slice(error)?).or_default() -= codec::take_varint(&mut weight)?;
    }
    sites.iter().try_for_each(|(&(cohort, site), errors)| store(overlay, cohort, site, errors))
}

/// One error of each site that has any. It reads no others, since there may be one for every row.
pub(crate) fn first_of_each_site(arrangement: &Arrangement) -> Result<BTreeMap<u64, Error>> {
    let (mut errors, mut start) = (BTreeMap::new(), Vec::new());
    loop {
        let mut first = None;
        arrangement.scan(&[KeyRange { start, end: None }], |_, key, _| {
            first = Some(key.to_vec());
            Next::Stop
        })?;
        let Some(key) = first else { return Ok(errors) };
        let (site, error) = key.split_first_chunk().ok_or_else(codec::malformed)?;
        let site = u64::from_be_bytes(*site);
        errors.insert(site, stored::from_slice(error)?);
        start = (site + 1).to_be_bytes().to_vec();
    }
}

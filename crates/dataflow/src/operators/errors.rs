//! The errors that rows have raised, stored for each cohort as `site | error -> rows`.

use std::collections::BTreeMap;

use tidemark_base::{Error, Result, codec as stored};
use tidemark_state::{KeyRange, Next};

use crate::row::mail::{Address, Letters, Outbox};
use crate::{Arrangement, ByteRows, add_weights, codec};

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

pub(crate) fn store(arrangement: &mut Arrangement, site: u64, errors: &Errors) -> Result<()> {
    let mut keys = ByteRows::default();
    errors
        .keys()
        .for_each(|error| keys.push(&[&site.to_be_bytes()[..], &stored::to_vec(error)].concat()));
    add_weights(arrangement, &keys, &errors.values().copied().collect::<Vec<_>>())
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

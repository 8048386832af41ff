//! Where the facts of a rollup's lost groups lie.
//!
//! A group's *attributes* are its keys that a row of the dimension decides. Under the join key of each
//! row that has them, the group's facts lie in one *span*. A scan leaps from span to span and from fact
//! to fact, so a join key costs the lesser of its spans and its facts, beside the facts that are wanted.

use std::ops::Range;

use tidemark_state::KeyRange;

use crate::row::bucket::Bucket;
use crate::{Batch, ByteRows, codec};

const TIME_KEY_BYTES: usize = 9;

/// Which of a rollup's keys say where a group's facts are.
#[derive(Debug)]
pub(super) struct Locator {
    /// Those that the dimension's row alone decides.
    pub attributes: Vec<usize>,
    /// Those that are the facts' keys after the join key, for as long as each has one.
    pub fact_keys: Vec<usize>,
    /// One that is a bucket of the facts' key after those.
    pub time_key: Option<(usize, Bucket)>,
}

/// The spans of some groups. A *tail* is what follows the join key in a fact's key.
pub(super) struct Spans {
    /// Each span's attributes and then its first tail, ascending.
    starts: ByteRows,
    bucket: Option<Bucket>,
}

/// The spans that have the same attributes. There is at least one.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Series {
    spans: Range<usize>,
    attribute_bytes: usize,
}

impl Spans {
    pub fn new(locator: &Locator, groups: &Batch) -> Self {
        let (time, bucket) = locator.time_key.unzip();
        let keys = [&locator.attributes, &locator.fact_keys, time.as_slice()].concat();
        Self {
            starts: codec::encode_keys(&groups.select(&keys), groups.len()).distinct().0,
            bucket,
        }
    }

    pub fn series(&self, attributes: &[u8]) -> Option<Series> {
        let start = self.first_not(0..self.starts.len(), |it| it < attributes);
        let end = self.first_not(start..self.starts.len(), |it| it.starts_with(attributes));
        (start < end).then_some(Series { spans: start..end, attribute_bytes: attributes.len() })
    }

    /// The least range of facts that has all of a series under one join key.
    pub fn hull(&self, series: &Series, join_key: &[u8]) -> KeyRange {
        let (prefix, time) = self.last(self.first(series, series.spans.end - 1));
        let last = [join_key, prefix, time.as_slice().as_flattened()].concat();
        let start = [join_key, self.first(series, series.spans.start)].concat();
        KeyRange { start, end: KeyRange::prefix(&last).end }
    }

    /// The least tail in a series that is not before this one.
    pub fn next<'a>(&'a self, series: &Series, tail: &'a [u8]) -> Option<&'a [u8]> {
        let after =
            self.first_not(series.spans.clone(), |it| it[series.attribute_bytes..] <= *tail);
        if after > series.spans.start {
            let (prefix, time) = self.last(self.first(series, after - 1));
            let is_in_time =
                |rest: &[u8]| time.is_none_or(|last| rest.first_chunk() <= Some(&last));
            if tail.strip_prefix(prefix).is_some_and(is_in_time) {
                return Some(tail);
            }
        }
        (after < series.spans.end).then(|| self.first(series, after))
    }

    fn first(&self, series: &Series, span: usize) -> &[u8] {
        &self.starts.get(span)[series.attribute_bytes..]
    }

    /// What all tails of a span start with, and the last time that may follow that.
    fn last<'a>(&self, first: &'a [u8]) -> (&'a [u8], Option<[u8; TIME_KEY_BYTES]>) {
        let Some((bucket, (prefix, time))) = self.bucket.zip(first.split_last_chunk()) else {
            return (first, None);
        };
        (prefix, Some(codec::map_time_key(*time, |it| it.saturating_add(bucket.width_micros - 1))))
    }

    /// A binary search among some starts.
    fn first_not(&self, mut spans: Range<usize>, is_before: impl Fn(&[u8]) -> bool) -> usize {
        while !spans.is_empty() {
            let middle = spans.start.midpoint(spans.end);
            match is_before(self.starts.get(middle)) {
                true => spans.start = middle + 1,
                false => spans.end = middle,
            }
        }
        spans.start
    }
}

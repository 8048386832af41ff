//! The functions and operators of arrays. Elements are compared by their [keys](super::sort_key).

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int32Array, StringArray, UInt32Array};
use bytes::BytesMut;
use serde::{Deserialize, Serialize};
use tidemark_base::{Result, stop};
use tidemark_catalog::ColumnType;

use super::operands::{Operand, text_at};
use super::{Args, text};
use crate::Zone;
use crate::value::{ColumnWriter, Format, array, utf8};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum OfArrays {
    /// `ARRAY[a, b]`.
    Make,
    Element,
    Slice,
    Cardinality,
    /// The first or last subscript of a dimension.
    Bound {
        is_upper: bool,
    },
    /// All of a dimension's subscripts.
    Subscripts,
    Concat,
    Contains,
    Overlaps,
    /// Whether a value is less than, equal to or greater than some element, as these three allow.
    Any([bool; 3]),
    Position,
    Remove,
    Join(Zone),
    Split,
    /// A value as it stands in the text of an array.
    ElementText,
    /// One of each set of equal elements, in order.
    Distinct {
        descending: bool,
        nulls_first: bool,
    },
}

impl OfArrays {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Make => "new_array",
            Self::Element => "element_at",
            Self::Slice => "elements_between",
            Self::Cardinality => "element_count",
            Self::Bound { is_upper: false } => "first_subscript",
            Self::Bound { is_upper: true } => "last_subscript",
            Self::Subscripts => "subscripts",
            Self::Concat => "append_elements",
            Self::Contains => "has_all_elements",
            Self::Overlaps => "has_any_element",
            Self::Any([false, true, false]) => "equals_any",
            Self::Any([true, false, false]) => "is_below_any",
            Self::Any([true, true, false]) => "is_at_most_any",
            Self::Any([false, false, true]) => "is_above_any",
            Self::Any([false, true, true]) => "is_at_least_any",
            Self::Any(_) => "differs_from_any",
            Self::Position => "element_position",
            Self::Remove => "without_element",
            Self::Join(_) => "join_elements",
            Self::Split => "split_elements",
            Self::ElementText => "element_text",
            Self::Distinct { .. } => "distinct_elements",
        }
    }

    /// Whether a NULL argument always gives NULL.
    pub(super) fn is_strict(self) -> bool {
        use OfArrays::*;
        !matches!(self, Make | Concat | Any(_) | Position | Remove | Join(_) | Split | ElementText)
    }

    pub(super) fn evaluate(self, args: &Args) -> Result<ArrayRef> {
        let all = (0..args.values.len()).map(|it| args.operand(it)).collect::<Result<Vec<_>>>()?;
        let (first, rows) = (&all[0], 0..args.rows);
        let sources: Vec<_> = all.iter().map(|it| &it.values).collect();
        let integers = |of: &dyn Fn(usize) -> Option<usize>| {
            let results = rows.clone().map(|row| stop::check().map(|()| Some(of(row)? as i32)));
            Ok(Arc::new(results.collect::<Result<Int32Array>>()?) as ArrayRef)
        };
        match self {
            Self::Make => args.pick_arrays(&sources, |row, picks| {
                picks.extend(all.iter().map(|it| it.at(row)).enumerate());
                Some(())
            }),
            Self::Element => {
                let place =
                    |row| first.places(row)?.nth(usize::try_from(all[1].integer(row)? - 1).ok()?);
                let places = UInt32Array::from_iter(rows.map(|row| Some(place(row)? as u32)));
                crate::memory::taken(&first.values, &places, args.is_for_view)
            }
            Self::Slice => args.pick_arrays(&sources[..1], |row, picks| {
                let (from, to) =
                    (all[1].integer(row)?.max(1) as usize, all[2].integer(row)?.max(0) as usize);
                picks.extend(first.places(row)?.take(to).skip(from - 1).map(|at| (0, at)));
                Some(())
            }),
            Self::Cardinality => integers(&|row| Some(first.places(row)?.len())),
            Self::Bound { is_upper } => integers(&|row| {
                let length = dimension(first, &all[1], row).filter(|&it| it > 0)?;
                Some(if is_upper { length } else { 1 })
            }),
            Self::Subscripts => {
                let longest = rows.filter_map(|row| dimension(first, &all[1], row)).max();
                let numbers: ArrayRef =
                    Arc::new(Int32Array::from_iter_values(1..=longest.unwrap_or(0) as i32));
                args.pick_arrays(&[&numbers], |row, picks| {
                    picks.extend((0..dimension(first, &all[1], row)?).map(|at| (0, at)));
                    Some(())
                })
            }
            Self::Concat => args.pick_arrays(&sources, |row, picks| {
                for (source, side) in all.iter().enumerate() {
                    picks.extend(side.places(row).into_iter().flatten().map(|at| (source, at)));
                }
                all.iter().any(|side| !side.is_null(row)).then_some(())
            }),
            Self::Contains | Self::Overlaps => {
                contains(args, first, &all[1], self == Self::Contains)
            }
            Self::Any(accepted) => any(args, first, &all[1], accepted),
            Self::Position | Self::Remove => {
                let (elements, values) = (args.keys(first)?, args.keys(&all[1])?);
                let is_equal = |at, row| text_at(&elements, at) == text_at(&values, all[1].at(row));
                if self == Self::Position {
                    return integers(&|row| {
                        Some(first.places(row)?.position(|at| is_equal(at, row))? + 1)
                    });
                }
                args.pick_arrays(&sources[..1], |row, picks| {
                    picks.extend(
                        first.places(row)?.filter(|&at| !is_equal(at, row)).map(|at| (0, at)),
                    );
                    Some(())
                })
            }
            Self::Join(zone) => join(args, &all, zone),
            Self::Split => args.text_arrays(&ColumnType::Text.arrow(), |row| Ok(split(&all, row))),
            Self::ElementText => {
                let values = ColumnWriter::new(&first.values, Format::Text, Zone::UTC)?;
                let mut text = BytesMut::new();
                args.build_texts(|row, out| {
                    text.clear();
                    array::put_element(&values, first.at(row), &mut text)?;
                    out.push(utf8(&text)?).map(Some)
                })
            }
            Self::Distinct { descending, nulls_first } => {
                distinct(args, first, descending, nulls_first)
            }
        }
    }
}

/// The length of an array, if the dimension that is asked for is the first.
fn dimension(arrays: &Operand, dimension: &Operand, row: usize) -> Option<usize> {
    arrays.places(row).filter(|_| dimension.integer(row) == Some(1)).map(|it| it.len())
}

fn set_of(keys: &StringArray, places: Range<usize>) -> HashSet<Option<&str>> {
    places.map(|at| text_at(keys, at)).collect()
}

fn tests(args: &Args, mut test: impl FnMut(usize) -> Option<bool>) -> Result<ArrayRef> {
    let results = (0..args.rows).map(|row| stop::check().map(|()| test(row)));
    Ok(Arc::new(results.collect::<Result<BooleanArray>>()?))
}

/// Whether the left arrays have all of the right ones' elements, or else any. NULL equals nothing.
fn contains(args: &Args, left: &Operand, right: &Operand, needs_all: bool) -> Result<ArrayRef> {
    let (own, wanted) = (args.keys(left)?, args.keys(right)?);
    let mut known = None;
    tests(args, |row| {
        let places = left.places(row)?;
        known.take_if(|_| !left.is_constant());
        let own = known.get_or_insert_with(|| set_of(&own, places));
        let mut found = right
            .places(row)?
            .map(|at| wanted.is_valid(at) && own.contains(&Some(wanted.value(at))));
        Some(if needs_all { found.all(|it| it) } else { found.any(|it| it) })
    })
}

fn any(args: &Args, values: &Operand, arrays: &Operand, accepted: [bool; 3]) -> Result<ArrayRef> {
    let (keys, elements) = (args.keys(values)?, args.keys(arrays)?);
    let is_search = arrays.is_constant() && accepted == [false, true, false];
    let known = is_search.then(|| set_of(&elements, 0..elements.len()));
    tests(args, |row| {
        let mut places = arrays.places(row)?;
        if places.is_empty() {
            return Some(false);
        }
        let key = text_at(&keys, values.at(row))?;
        let passes = |element: &str| accepted[(key.cmp(element) as i8 + 1) as usize];
        let is_found = match &known {
            Some(known) => known.contains(&Some(key)),
            None => places.clone().any(|at| text_at(&elements, at).is_some_and(passes)),
        };
        let is_unknown =
            !is_found && elements.null_count() > 0 && places.any(|at| elements.is_null(at));
        (!is_unknown).then_some(is_found)
    })
}

/// `array_to_string`. A NULL element is left out, unless the third argument stands for it.
fn join(args: &Args, all: &[Operand], zone: Zone) -> Result<ArrayRef> {
    let texts = text::format_array(&all[0].values, zone)?;
    args.build_texts(|row, out| {
        let Some((places, separator)) = all[0].places(row).zip(all[1].text(row)) else {
            return Ok(None);
        };
        let for_null = all.get(2).and_then(|it| it.text(row));
        for (index, text) in
            places.filter_map(|at| text_at(texts.as_string(), at).or(for_null)).enumerate()
        {
            out.push(if index > 0 { separator } else { "" })?;
            out.push(text)?;
        }
        Ok(Some(()))
    })
}

/// `string_to_array`. Without a separator, each character is an element.
fn split(all: &[Operand], row: usize) -> Option<impl Iterator<Item = Option<&str>>> {
    let (text, null) = (all[0].text(row)?, all.get(2).and_then(|it| it.text(row)));
    let parts: Box<dyn Iterator<Item = &str>> = match all[1].text(row) {
        _ if text.is_empty() => Box::new(std::iter::empty()),
        None => Box::new(text.split_inclusive(|_| true)),
        Some("") => Box::new(std::iter::once(text)),
        Some(separator) => Box::new(text.split(separator)),
    };
    Some(parts.map(move |part| Some(part).filter(|&part| Some(part) != null)))
}

fn distinct(
    args: &Args,
    arrays: &Operand,
    descending: bool,
    nulls_first: bool,
) -> Result<ArrayRef> {
    let (keys, texts) = (args.keys(arrays)?, text::format_array(&arrays.values, Zone::UTC)?);
    args.pick_arrays(&[&arrays.values], |row, picks| {
        let mut places = Vec::from_iter(arrays.places(row)?);
        // The text chooses among equal ones, in whatever order they came.
        places.sort_by_key(|&at| (text_at(&keys, at), text_at(texts.as_string(), at)));
        places.dedup_by_key(|at| text_at(&keys, *at));
        if descending {
            places.reverse();
        }
        places.sort_by_key(|&at| keys.is_null(at) != nulls_first);
        picks.extend(places.into_iter().map(|at| (0, at)));
        Some(())
    })
}

//! Other modules' tests, on engines that split their partitions again and again.

use crate::engine::SPLITS;
use crate::{corrections, life, random, shapes, windows};

fn with_splits(test: fn()) {
    SPLITS.set(Some(0));
    test();
    assert!(SPLITS.take() > Some(0), "no split has ended");
}

#[test]
fn views_of_many_shapes() {
    with_splits(shapes::views_of_many_shapes_match_their_queries);
}

#[test]
fn generated_views() {
    with_splits(random::generated_views_match_their_queries);
}

#[test]
fn corrected_views() {
    with_splits(corrections::corrections_reach_views_of_many_shapes);
}

#[test]
fn views_that_are_being_filled() {
    with_splits(life::views_that_are_filled_in_slices_match_their_queries);
}

#[test]
fn views_that_expire() {
    with_splits(life::windows_tops_and_sliding_views_expire_and_catch_up_in_any_order);
}

#[test]
fn large_windows() {
    with_splits(windows::windows_are_right_however_their_partitions_are_cut_and_sliced);
}

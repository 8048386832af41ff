//! A table that gains a column or is truncated, and slices of its history.

use arrow::array::Float64Array;
use arrow::datatypes::Float64Type;
use tidemark_storage::{Amount, Condition, Test, Value, slice_start};

use super::*;

/// How many rows have a price, and their ids' sum.
fn priced(replica: &Replica, table: &Relation) -> (usize, f64) {
    let batches = replica.read(table, &[3], &Filter::default()).unwrap();
    let prices = batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Float64Type>());
    prices.fold((0, 0.0), |(rows, sum), price| (rows + 1, sum + price.unwrap_or(0.0)))
}

fn with_price(replica: &Replica) -> Catalog {
    let price = Column::new("price", ColumnType::Double, true);
    replica.catalog.altered(Change::AddColumn(replica.table().id, price)).unwrap()
}

/// A write of one row, whose price is 0.5.
fn priced_row(wide: &Relation, id: i64) -> WriteBuilder {
    let row: [Arc<dyn arrow::array::Array>; 4] = [
        Arc::new(TimestampMicrosecondArray::from(vec![1]).with_timezone(UTC)),
        Arc::new(Int32Array::from(vec![1])),
        Arc::new(Int64Array::from(vec![id])),
        Arc::new(Float64Array::from(vec![0.5])),
    ];
    let mut write = WriteBuilder::new();
    write
        .push(wide, Op::Insert, &RecordBatch::try_new(wide.schema(), row.into()).unwrap())
        .unwrap();
    write
}

#[test]
fn a_follower_keeps_the_values_of_a_column_that_it_has_not_heard_of() {
    let mut follower = Replica::new();
    let newer = with_price(&follower);
    let wide = newer.find("events").unwrap();
    follower.save(numbered(0..100), None);
    follower.save(priced_row(wide, 100), None);
    for (catalog, flushed_rows) in [(&follower.catalog, 100), (&newer, 101)] {
        follower.region.get_in_step(follower.applied(), catalog).unwrap();
        assert_eq!(priced(&follower, wide), (101, 0.5));
        assert_eq!(follower.region.stats().segment_rows, flushed_rows);
    }
}

#[test]
fn a_later_column_is_null_in_earlier_rows_and_unseen_by_earlier_catalogs() {
    let mut replica = Replica::new();
    replica.save(numbered(0..100), None);
    replica.flush();
    replica.catalog = with_price(&replica);
    let wide = replica.catalog.find("events").unwrap().clone();
    // Enough flushes for a merge, each with a write from before the column and one from after.
    for round in 1..10 {
        replica.save(numbered(round * 100..round * 100 + 99), None);
        replica.save(priced_row(&wide, round * 100 + 99), None);
        let expected = (100 * (round as usize + 1), round as f64 / 2.0);
        assert_eq!(priced(&replica, &wide), expected);
        replica.flush();
        assert_eq!(priced(&replica, &wide), expected);
    }
    assert!(replica.region.stats().segments < 5);
    // To the earlier catalog, column 3 is `_region`.
    let region = Condition { column: 3, test: Test::OneOf(vec![Value::Int(REGION.0.into())]) };
    let batches =
        replica.read(&replica.table(), &ID_AND_POSITION, &Filter { conditions: vec![region] });
    assert!(pairs(&batches.unwrap()).into_iter().map(|(id, _)| id).eq(0..1000));
}

#[test]
fn slices_of_segments_and_of_the_tail_give_each_row_once() {
    let (mut replica, table) = (Replica::new(), catalog().find("events").unwrap().clone());
    for write in 0..40 {
        replica.save(numbered(write * 50..(write + 1) * 50), None);
        if write % 15 == 14 {
            replica.flush();
        }
    }
    let pieces = replica.region.scan(&table, &Cut::through(replica.applied())).unwrap();
    for rows in [1, 170, 900] {
        let (mut end, mut all) = (replica.applied(), Vec::new());
        while end > Position(0) {
            let start = slice_start(pieces.iter(), end, Amount { rows, plain_bytes: u64::MAX });
            let slice = pieces.iter().filter_map(|piece| piece.clone().within(start, end));
            let slice =
                slice.flat_map(|piece| piece.read(&table, &ID_AND_POSITION, &Filter::default()));
            let slice = pairs(&slice.collect::<Result<Vec<_>>>().unwrap());
            assert!(slice.len() as u64 <= rows.max(50));
            all.splice(..0, slice);
            end = start;
        }
        assert!(all.into_iter().map(|(id, _)| id).eq(0..2000));
    }
}

#[test]
fn truncated_rows_are_hidden_at_once_and_deleted_once_no_epoch_has_them() {
    let mut replica = Replica::new();
    replica.save(numbered(0..100), None);
    replica.flush();
    replica.save(numbered(100..200), None);
    let ends = vec![replica.applied(); REGION.index() + 1];
    replica.save(numbered(200..300), None);
    replica.flush();
    replica.catalog = replica.catalog.altered(Change::Truncate(vec![replica.table().id])).unwrap();
    replica.catalog.start_fill(
        Timestamp(5),
        &ends,
        |_| tidemark_catalog::Refill::Cheap,
        &Default::default(),
    );
    let truncated = replica.catalog.find("events").unwrap().clone();
    for (oldest, kept) in [(5, 0..300), (6, 100..300)] {
        replica
            .region
            .maintain(replica.applied(), &replica.catalog, pinned(Timestamp(oldest)))
            .unwrap();
        let rows = pairs(&replica.read(&truncated, &ID_AND_POSITION, &Filter::default()).unwrap());
        assert!(rows.into_iter().map(|(id, _)| id).eq(200..300));
        let is_final = replica.region.salvage().truncations == [(truncated.id, 1)].into();
        assert_eq!(is_final, kept.start > 0, "a recovery is told of rows that cannot return");
        assert!(replica.ids().into_iter().eq(kept));
    }
}

#[test]
fn wide_values_come_out_of_a_segment_in_small_batches() {
    let mut replica = Replica::new();
    let columns = vec![Column::new("x", ColumnType::Text, false)];
    let notes = Relation::new("notes", columns, Kind::Stream { shard_by: None });
    replica.catalog = create(&replica.catalog, notes);
    let table = replica.catalog.find("notes").unwrap().clone();
    let values: Vec<_> = (0..200).map(|n| format!("{n:05}").repeat(20_000)).collect();
    let column = Arc::new(arrow::array::StringArray::from(values.clone()));
    let (rows, mut write) =
        (RecordBatch::try_new(table.schema(), vec![column]), WriteBuilder::new());
    write.push(&table, Op::Insert, &rows.unwrap()).unwrap();
    replica.save(write, None);
    replica.flush();
    assert_eq!(replica.region.stats().segments, 1);
    let batches = replica.read(&table, &[0], &Filter::default()).unwrap();
    assert!(batches.iter().all(|batch| batch.num_rows() <= 42));
    let read = batches.iter().flat_map(|batch| batch.column(0).as_string::<i32>().iter().flatten());
    assert!(read.eq(&values));
}

//! Every type keeps its very bits through the log, a segment and a merge.

use arrow::array::{
    ArrayRef, BinaryArray, BooleanArray, Date32Array, Decimal128Array, FixedSizeBinaryArray,
    Float32Array, Float64Array, Int16Array, IntervalMonthDayNanoArray, ListArray, StringArray,
    StructArray, Time64MicrosecondArray,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{concat_batches, nullif, sort_to_indices, take_record_batch};
use arrow::datatypes::{DataType, Field, IntervalMonthDayNano};
use fastrand::Rng;
use tidemark_base::{Code, codec};
use tidemark_catalog::Element;
use tidemark_storage::{MAX_ROW_BYTES, Part};

use super::*;

const TYPES: [ColumnType; 26] = {
    use ColumnType::*;
    const fn numeric(precision: u8, scale: i8) -> ColumnType {
        Numeric { precision, scale }
    }
    [
        Boolean,
        SmallInt,
        Int,
        BigInt,
        Real,
        Double,
        Text,
        Date,
        Timestamp,
        TimestampTz,
        Interval,
        numeric(1, 0),
        numeric(9, 2),
        numeric(18, -3),
        numeric(20, 20),
        numeric(38, 10),
        Varchar { max_chars: Some(99) },
        AnyNumeric,
        Uuid,
        Time,
        Jsonb,
        Array(Element::Double),
        Array(Element::Text),
        Array(Element::Interval),
        Array(Element::Uuid),
        Array(Element::Json),
    ]
};

/// Values that are either of the usual kind, or any bits at all.
fn array(data_type: ColumnType, rows: usize, is_wild: bool, random: &mut Rng) -> ArrayRef {
    let max_digits = if rows.is_multiple_of(16) { 10 } else { 4 };
    let scale = 10f64.powi(random.i32(0..max_digits));
    let edges = [0, -1, i64::MIN, i64::MAX, 0x7ff0 << 48, 0x8000_0000];
    let number = |_| match (is_wild, random.usize(..12)) {
        (true, edge @ 0..6) => edges[edge],
        (true, _) => random.i64(..),
        (false, _) => random.i64(-3000..3000),
    };
    let numbers = (0..rows).map(number).collect::<Vec<_>>().into_iter();
    let real = |n: i64| if is_wild { f32::from_bits(n as u32) } else { (n as f64 / scale) as f32 };
    let double = |n: i64| if is_wild { f64::from_bits(n as u64) } else { n as f64 / scale };
    let interval = |n: i64| IntervalMonthDayNano::new((n >> 7) as i32, n as i32, !n);
    let text = |n: i64| format!("é{n}").repeat(n.rem_euclid(4) as usize);
    match data_type {
        ColumnType::Boolean => {
            Arc::new(numbers.map(|n| Some(n % 2 == 0)).collect::<BooleanArray>())
        }
        ColumnType::SmallInt => Arc::new(Int16Array::from_iter_values(numbers.map(|n| n as i16))),
        ColumnType::Int => Arc::new(Int32Array::from_iter_values(numbers.map(|n| n as i32))),
        ColumnType::BigInt => Arc::new(Int64Array::from_iter_values(numbers)),
        ColumnType::Real => Arc::new(Float32Array::from_iter_values(numbers.map(real))),
        ColumnType::Double => Arc::new(Float64Array::from_iter_values(numbers.map(double))),
        ColumnType::Date => Arc::new(Date32Array::from_iter_values(numbers.map(|n| n as i32))),
        ColumnType::Interval => {
            Arc::new(IntervalMonthDayNanoArray::from_iter_values(numbers.map(interval)))
        }
        ColumnType::Text | ColumnType::Varchar { .. } => {
            Arc::new(StringArray::from_iter_values(numbers.map(text)))
        }
        ColumnType::Uuid => {
            let bytes = numbers.map(|n| i128::from(n).wrapping_pow(3).to_be_bytes());
            Arc::new(FixedSizeBinaryArray::try_from_iter(bytes).unwrap())
        }
        ColumnType::Json | ColumnType::Jsonb => {
            let DataType::Struct(fields) = data_type.arrow() else { unreachable!() };
            Arc::new(StructArray::new(
                fields,
                vec![Arc::new(StringArray::from_iter_values(numbers.map(text)))],
                None,
            ))
        }
        ColumnType::Array(element) => {
            let offsets =
                OffsetBuffer::<i32>::from_lengths(numbers.map(|n| n.rem_euclid(3) as usize));
            let all = array(element.column_type(), offsets[rows] as usize + 1, is_wild, random);
            let nulls: BooleanArray = (0..all.len()).map(|at| Some(at % 5 == 1)).collect();
            let item = Field::new_list_field(all.data_type().clone(), true);
            Arc::new(ListArray::new(item.into(), offsets, nullif(&all, &nulls).unwrap(), None))
        }
        ColumnType::Time => Arc::new(Time64MicrosecondArray::from_iter_values(numbers)),
        ColumnType::AnyNumeric => {
            Arc::new(BinaryArray::from_iter_values(numbers.map(|n| format!(">5001{}1.", n as u32))))
        }
        ColumnType::Timestamp | ColumnType::TimestampTz => Arc::new(
            TimestampMicrosecondArray::from_iter_values(numbers).with_data_type(data_type.arrow()),
        ),
        ColumnType::Numeric { precision, .. } => {
            let values =
                numbers.map(|n| i128::from(n).wrapping_pow(3) % 10i128.pow(precision.into()));
            Arc::new(Decimal128Array::from_iter_values(values).with_data_type(data_type.arrow()))
        }
    }
}

/// A stream with a column that numbers its rows, and then one of each type.
fn every_type(shard_by: Option<usize>) -> Relation {
    let mut columns = vec![Column::new("_row", ColumnType::BigInt, false)];
    columns.extend(TYPES.map(|data_type| Column::new(data_type.to_string(), data_type, true)));
    Relation::new("all", columns, Kind::Stream { shard_by })
}

fn batch(table: &Relation, first: i64, is_wild: bool, random: &mut Rng) -> RecordBatch {
    let (skipped, rows) = (random.usize(..9), random.usize(1..200));
    let numbers = Int64Array::from_iter_values(first..first + rows as i64);
    let mut arrays: Vec<ArrayRef> = vec![Arc::new(numbers)];
    for data_type in TYPES {
        let values = array(data_type, skipped + rows, is_wild, random);
        let percent = [0, 0, 30, 100][random.usize(..4)];
        let nulls: BooleanArray =
            (0..values.len()).map(|_| Some(random.u8(..100) < percent)).collect();
        arrays.push(nullif(&values, &nulls).unwrap().slice(skipped, rows));
    }
    RecordBatch::try_new(table.schema(), arrays).unwrap()
}

fn write_of(table: &Relation, batch: &RecordBatch) -> Result<WriteBuilder> {
    let mut builder = WriteBuilder::new();
    builder.push(table, Op::Insert, batch).map(|()| builder)
}

fn replica_with(table: Relation) -> (Replica, Arc<Relation>) {
    let mut replica = Replica::new();
    replica.catalog = create(&replica.catalog, table);
    let table = replica.catalog.find("all").unwrap().clone();
    (replica, table)
}

#[test]
fn every_type_keeps_its_bits_whatever_the_rows_are_sorted_by() {
    for seed in 0..=TYPES.iter().take_while(|it| !it.is_nested()).count() {
        let mut random = Rng::with_seed(seed as u64);
        let (mut replica, table) = replica_with(every_type((seed > 0).then_some(seed)));
        let (mut written, mut rows) = (Vec::new(), 0);
        for round in 0..10 {
            let batches = [0, 200]
                .map(|n| batch(&table, rows + n, seed % 2 == 1 && round % 3 == 0, &mut random));
            rows += 400;
            let start = replica.applied();
            batches
                .iter()
                .for_each(|batch| _ = replica.save(write_of(&table, batch).unwrap(), None));
            let range = replica.region.pin(start, usize::MAX).unwrap();
            let parts: Vec<_> = range.writes.iter().flat_map(|write| &write.parts).collect();
            let both = concat_batches(&table.schema(), &batches).unwrap();
            assert_eq!(
                Part::decode_all(&parts, &table).unwrap().columns(),
                both.columns(),
                "seed {seed}"
            );
            written.push(both);
            if round < 9 {
                replica.flush();
            }
        }
        assert!(replica.region.stats().segments < 9);
        let all: Vec<_> = (0..table.columns.len()).collect();
        let read = replica.read(&table, &all, &Filter::default()).unwrap();
        let read = concat_batches(&table.schema(), &read).unwrap();
        let read = take_record_batch(&read, &sort_to_indices(read.column(0), None, None).unwrap());
        assert_eq!(
            read.unwrap(),
            concat_batches(&table.schema(), &written).unwrap(),
            "seed {seed}"
        );
    }
}

#[test]
fn garbled_entries_never_panic() {
    let mut random = Rng::with_seed(1);
    let (mut replica, table) = replica_with(every_type(None));
    for sequence in 0..3000 {
        let batch = batch(&table, 0, random.bool(), &mut random);
        let write = write_of(&table, &batch.slice(0, batch.num_rows().min(24))).unwrap().finish();
        let mut payload = codec::unseal(&entries(&write, None, sequence)[0]).unwrap().to_vec();
        for _ in 0..random.usize(1..20) {
            let at = random.usize(..payload.len());
            payload[at] = random.u8(..);
        }
        let start = replica.applied();
        replica.apply(codec::seal(payload));
        for write in replica.region.pin(start, usize::MAX).unwrap().writes {
            for error in write.parts.iter().filter_map(|part| part.decode(&table).err()) {
                assert_eq!(error.code, Code::CORRUPTED);
            }
        }
    }
}

#[test]
fn a_row_may_span_entries_up_to_its_limit() {
    let columns = vec![Column::new("body", ColumnType::Text, false)];
    let (mut replica, table) =
        replica_with(Relation::new("all", columns, Kind::Stream { shard_by: None }));
    let of = |body: Option<String>| {
        RecordBatch::try_from_iter([("body", Arc::new(StringArray::from(vec![body])) as ArrayRef)])
            .unwrap()
    };
    let mut random = Rng::with_seed(1);
    let large = of(Some((0..3 << 20).map(|_| random.alphanumeric()).collect()));
    let mut write = write_of(&table, &large).unwrap();
    let mut refusal = |body| write.push(&table, Op::Insert, &of(body)).unwrap_err().code;
    assert_eq!(refusal(Some("x".repeat(MAX_ROW_BYTES))), Code::LIMIT_EXCEEDED);
    assert_eq!(refusal(None), Code::NOT_NULL_VIOLATION);

    assert_eq!(replica.save(write, None), Outcome::Saved(Position(4)));
    replica.flush();
    assert_eq!(replica.read(&table, &[0], &Filter::default()).unwrap(), [large]);
}

#[test]
fn columns_of_few_values_long_runs_or_a_bell_shape_are_small_and_exact() {
    type Shape = fn(i64) -> Option<i64>;
    fn bell(id: i64) -> i64 {
        let mut random = Rng::with_seed(tidemark_base::stable_hash(&id.to_le_bytes()));
        (0..12).map(|_| random.i64(0..400)).sum()
    }
    let shapes: [(Shape, f64); 6] = [
        // Packed, these would take over 1.5 and 1.25 bytes.
        (|id| Some(bell(id) - 40_000), 1.45),
        (|id| (id % 10 > 0 && !(4000..9000).contains(&id)).then(|| bell(id)), 1.2),
        (|id| Some(i64::MAX - (id * id + id / 7) % 4), 0.3),
        (|id| Some(i64::MIN + i64::from(id % 100 == 0) * 3), 0.1),
        (|id| (id % 3 > 0 && !(4000..9000).contains(&id)).then_some(id * id % 251 - 100), 0.9),
        (|id| (id > 29_000).then_some(id % 2), 0.2),
    ];
    for (shape, max_bytes_per_row) in shapes {
        let columns = vec![Column::new("value", ColumnType::BigInt, true)];
        let mut replica = Replica::new();
        let table = Relation::new("t", columns, Kind::Stream { shard_by: None });
        replica.catalog = create(&replica.catalog, table);
        let table = replica.catalog.find("t").unwrap().clone();
        let values: Int64Array = (0..30_001).map(shape).collect();
        let batch = RecordBatch::try_new(table.schema(), vec![Arc::new(values)]).unwrap();
        let mut builder = WriteBuilder::new();
        builder.push(&table, Op::Insert, &batch).unwrap();
        replica.save(builder, None);
        replica.flush();
        let read = replica.read(&table, &[0], &Filter::default()).unwrap();
        assert!(arrow::compute::concat_batches(&table.schema(), &read).unwrap() == batch);
        let bytes_per_row = replica.region.stats().segment_bytes as f64 / 30_001.0;
        assert!(bytes_per_row < max_bytes_per_row, "{bytes_per_row}");
    }
}

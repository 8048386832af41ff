//! Damaged files give `XX001`, and never rows.

use std::fs;

use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use tidemark_base::Code;
use tidemark_storage::{Condition, Test, Value};

use super::*;

fn flushed(rows: i64) -> Replica {
    let mut replica = Replica::new();
    replica.save(numbered(0..rows), None);
    replica.flush();
    replica
}

#[test]
fn any_changed_byte_of_a_segment_is_found_by_a_scan_that_needs_it() {
    let replica = flushed(1500);
    let path = replica.files("parquet").remove(0);
    let intact = fs::read(&path).unwrap();
    let any = |column| Condition { column, test: Test::Between { low: None, high: None } };
    let key = Condition { column: 1, test: Test::OneOf(vec![Value::Int(3)]) };
    let filter = Filter { conditions: vec![any(0), key, any(2)] };
    let scan =
        || replica.read(&replica.table(), &[0, 1, 2, 4], &filter).map_err(|error| error.code);
    assert_eq!(scan().unwrap()[0].num_rows(), 1500);

    let last_bytes = intact.len() - 700..intact.len();
    for at in (0..intact.len()).step_by(53).chain(last_bytes) {
        let mut damaged = intact.clone();
        damaged[at] ^= 0x10;
        fs::write(&path, damaged).unwrap();
        assert_eq!(scan(), Err(Code::CORRUPTED), "byte {at} of {}", intact.len());
    }
    fs::write(&path, &intact[..intact.len() - 1]).unwrap();
    assert_eq!(scan(), Err(Code::CORRUPTED));
    assert_eq!(replica.region.stats().damaged_segments, 1);
}

#[test]
fn a_damaged_checkpoint_does_not_open() {
    let replica = flushed(10);
    let open =
        || Region::open(replica.dir.path(), REGION, replica.budget.clone()).err().map(|e| e.code);
    let manifest = replica.dir.path().join("manifest");
    for path in [manifest, replica.files("tail").remove(0), replica.files("parquet").remove(0)] {
        let intact = fs::read(&path).unwrap();
        fs::write(&path, &intact[1..]).unwrap();
        assert_eq!(open(), Some(Code::CORRUPTED), "{path:?}");
        fs::write(&path, intact).unwrap();
    }
    fs::write(replica.dir.path().join("unfinished.parquet"), "PAR1").unwrap();
    assert_eq!((open(), replica.files("parquet").len()), (None, 1));
}

#[test]
fn damage_does_not_spread_by_a_checkpoint() {
    let (source, target, scratch) = (flushed(5000), flushed(2), TempDir::new().unwrap());
    let checkpoint = send(&source.region, &scratch);
    let mut contents = fs::read(&checkpoint.files[0]).unwrap();
    contents[5000] ^= 1;
    fs::write(&checkpoint.files[0], contents).unwrap();
    assert_eq!(target.region.restore(checkpoint).unwrap_err().code, Code::CORRUPTED);
    assert_eq!((target.ids(), target.files("parquet").len()), (vec![0, 1], 1));
}

#[test]
fn a_replica_that_is_behind_offers_its_own_copies_unless_they_are_damaged() {
    let (mut source, target, scratch) = (flushed(5000), flushed(2), TempDir::new().unwrap());
    let own_copies = |checkpoint: &Checkpoint| {
        let known = target.region.recognize(&checkpoint.manifest).unwrap();
        known.into_iter().map(|file| file.own).collect::<Vec<_>>()
    };
    let first = send(&source.region, &scratch);
    assert_eq!(own_copies(&first), [None]);
    target.region.restore(first).unwrap();
    source.save(numbered(5000..6000), None);
    source.flush();
    let (second, own) = (send(&source.region, &scratch), target.files("parquet").remove(0));
    assert_eq!(own_copies(&second), [Some(own.clone()), None]);
    fs::remove_file(&second.files[0]).unwrap();
    fs::hard_link(own, &second.files[0]).unwrap();
    target.region.restore(second.clone()).unwrap();
    let scan = || target.region.scan(&source.table(), &Cut::through(source.applied())).unwrap();
    let read = || -> Result<Vec<_>> {
        let all = Filter::default();
        scan()
            .iter()
            .flat_map(|piece| piece.read(&source.table(), &ID_AND_POSITION, &all))
            .collect()
    };
    assert!(pairs(&read().unwrap()).into_iter().map(|(id, _)| id).eq(0..6000));
    assert_eq!(target.files("parquet").len(), 2);

    fs::write(own_copies(&second)[0].as_ref().unwrap(), "PAR1").unwrap();
    assert!(read().is_err());
    assert_eq!(own_copies(&second).iter().map(Option::is_some).collect::<Vec<_>>(), [false, true]);
}

#[test]
fn a_segment_is_ordinary_parquet() {
    let replica = flushed(10_000);
    let file = fs::File::open(replica.files("parquet").remove(0)).unwrap();
    let batch = ParquetRecordBatchReader::try_new(file, 20_000).unwrap().next().unwrap().unwrap();
    let ids = batch.column_by_name("id").unwrap().as_primitive::<Int64Type>();
    assert_eq!(ids.values().iter().sum::<i64>(), (0..10_000).sum::<i64>());
}

/// The first page of a process's memory is never mapped, so reading it fails as a bad sector does.
#[cfg(target_os = "linux")]
#[test]
fn a_file_that_the_device_cannot_read_is_damaged() {
    for name in ["manifest", "tail", "parquet"] {
        let replica = flushed(10);
        let path = replica.files(name).pop().unwrap_or(replica.dir.path().join(name));
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        let error = match name {
            "parquet" => replica.read(&replica.table(), &[0], &Filter::default()).err(),
            _ => Region::open(replica.dir.path(), REGION, replica.budget.clone()).err(),
        };
        let error = error.unwrap();
        assert!(error.code == Code::CORRUPTED && error.message.contains(name), "{error}");
    }
}

//! Tests of the meters' checker: that it can fail, and that its model agrees with PostgreSQL.

use std::collections::BTreeSet;
use std::sync::Arc;

use rayon::prelude::*;

use super::by_meter::ByMeter;
use super::columns::checksum_sql;
use super::input::Input;
use super::model::Model;
use super::queries::Gathered;
use crate::args::{Profile, Settings};
use crate::check::expected::{ROUNDED_OFTEN, ROUNDED_ONCE, compare, compare_in_order};
use crate::check::testing::{self, Postgres, result};
use crate::check::written::Written;
use crate::clock::{DAY, Micros, SECOND};
use crate::load::{Bench, Ledger};
use crate::workload::meters::{Meters, Read, Topic};
use crate::workload::{self, Purpose, random};

/// The waves cross midnight on the last day of June.
const START: Micros = 21_003 * DAY;
const METERS: u32 = 3000;

fn bench(url: &str) -> (Bench, Ledger, Input) {
    let profile = Settings::of(Profile::Meters, 20);
    let settings = Settings { keys: METERS, offered_rows_per_s: 3000, producers: 3, ..profile };
    let meters = Arc::new(Meters::new(&settings, START));
    let bench = testing::bench(settings, url, START);
    let ledger = Ledger::live(&bench, START);
    let input = Input::new(meters, Written::of(ledger.entries()));
    (bench, ledger, input)
}

#[test]
fn a_wrong_reading_of_a_meter_outside_the_sample_is_caught() {
    let (.., input) = bench("postgresql://127.0.0.1");
    let reads: Vec<_> = input.parts().flatten().collect();
    let results = |change: fn(&mut Vec<Read>)| {
        let (mut reads, mut model) = (reads.clone(), Model::default());
        change(&mut reads);
        for reads in reads.chunk_by(|a, b| a.meter == b.meter) {
            model.add(input.meter(reads[0].meter), reads, false);
        }
        let rows = |(name, _): (String, _)| match ByMeter::named(&name) {
            Some(view) => (vec![model.checksum(view).row()], name),
            None => (model.view(&name, &[]), name),
        };
        Vec::from_iter(workload::views(Profile::Meters).into_iter().map(rows))
    };
    let caught_by = |change| {
        let pairs = results(|_| {}).into_iter().zip(results(change));
        let differing = pairs.filter_map(|((right, name), (rows, _))| {
            compare(right, result(&rows), ROUNDED_ONCE).err().map(|_| name)
        });
        Vec::from_iter(differing).join(" ")
    };
    assert_eq!(caught_by(|_| {}), "");
    let sums = "feeder_quarter feeder_day tariff_hour meter_bill";
    assert_eq!(
        caught_by(|reads| reads[1].wh += 1),
        format!("grid_quarter meter_hour meter_day {sums}")
    );
    assert_eq!(
        caught_by(|reads| _ = reads.remove(1)),
        format!("grid_quarter meter_hour meter_day meter_delta {sums} missing_reads")
    );
    assert_eq!(
        caught_by(|reads| reads.last_mut().unwrap().register += 1),
        "meter_latest meter_delta"
    );
}

/// Run with `scripts/with-postgres --tcp cargo test -p tidemark-bench -- --ignored`.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a PostgreSQL server"]
async fn the_model_agrees_with_postgresql() {
    let (bench, ledger, input) = bench(&Postgres::url());
    let mut postgres = Postgres::after(&bench, &ledger).await;
    let model = Model::of(&input, &BTreeSet::from_iter(0..METERS as i32));
    for (name, sql) in workload::views(Profile::Meters) {
        let rows = postgres.view(&name, &sql).await;
        assert!(name != "meter_bill" || rows.len() > METERS as usize, "no month ends");
        compare(model.view(&name, &rows), rows, ROUNDED_OFTEN)
            .unwrap_or_else(|d| panic!("{name} {d}"));
        if let Some(view) = ByMeter::named(&name) {
            let found = postgres.rows(&checksum_sql(&name, view.columns())).await;
            assert_eq!(found, result(&[model.checksum(view).row()]), "{name}");
        }
    }
    let rng = &mut random(1, Purpose::Analyst, &[]);
    for query in (0..bench.workload.queries().len()).flat_map(|query| [query; 3]) {
        let question = bench.workload.question(rng, query, START, 12 * SECOND);
        let gathered = Gathered::of(&input, &question);
        let expected = gathered.answer(Topic::of(&question), input.meter(question.key));
        compare_in_order(&expected, &postgres.answer(&bench, &question).await, ROUNDED_OFTEN)
            .unwrap_or_else(|d| panic!("{question:?} {d}"));
    }
}

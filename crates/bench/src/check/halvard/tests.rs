//! Tests of the checker itself: that it can fail, and that its model agrees with PostgreSQL.

use rayon::prelude::*;

use super::input::Input;
use super::model::Model;
use super::pooled::{self, is_by_substation};
use crate::args::{Profile, Settings};
use crate::check::expected::{
    Expected, ROUNDED_OFTEN, ROUNDED_ONCE, compare, compare_in_order, count, near,
};
use crate::check::testing::{self, Postgres, result};
use crate::check::written::Written;
use crate::clock::{self, DAY, MINUTE, Micros, SECOND};
use crate::load::{Bench, Ledger};
use crate::value::{Row, Value};
use crate::workload::halvard::{Halvard, Reading, Topic};
use crate::workload::{self, Purpose, random};

/// The load crosses midnight, where every kind of bucket changes.
const START: Micros = 21_000 * DAY - 40 * SECOND;

fn bench(offered_rows_per_s: u64, seconds: u32, url: &str) -> (Bench, Halvard) {
    let settings =
        Settings { offered_rows_per_s, corrections: true, ..Settings::of(Profile::Small, seconds) };
    (testing::bench(settings.clone(), url, START), Halvard::new(&settings, START))
}

fn view(model: &Model, name: &str, now: Micros) -> Vec<Expected> {
    pooled::view(model, name, now, Vec::new())
}

#[test]
fn a_missing_doubled_or_altered_row_of_a_result_is_caught() {
    let expected: Vec<Expected> = (1..=3).map(|key| [count(key), near(1e6, 1e6)].into()).collect();
    let differs = |change: fn(&mut Vec<Row>)| {
        let mut rows = result(&expected);
        change(&mut rows);
        compare(expected.clone(), rows, ROUNDED_ONCE).err().map(|difference| difference.to_string())
    };
    assert_eq!(differs(|rows| rows.reverse()), None);
    assert_eq!(differs(|rows| rows[1][1] = Value::Number(1e6_f64.next_up())), None);
    let caught = |change| differs(change).unwrap().replace("should have 3 rows; ", "");
    assert_eq!(caught(|rows| _ = rows.remove(1)), "1 missing: (2, 1000000)");
    assert_eq!(caught(|rows| rows.push(rows[0].clone())), "1 unexpected: (1, 1000000)");
    assert_eq!(
        caught(|rows| rows[1][1] = Value::Number(1_000_000.000_001)),
        "1 missing: (2, 1000000); 1 unexpected: (2, 1000000.000001)"
    );
    assert!(differs(|rows| rows[1][1] = Value::Null).is_some());
    assert!(differs(|rows| rows[1][1] = Value::Number(f64::NAN)).is_some());
    assert!(differs(|rows| _ = rows[1].pop()).is_some());
    assert!(
        compare_in_order(
            &expected,
            &result(&expected)[..].iter().rev().cloned().collect::<Vec<_>>(),
            0.0
        )
        .is_err()
    );
}

#[test]
fn a_missing_doubled_or_altered_reading_is_caught() {
    let (_, halvard) = bench(5_000, 2, "postgresql://127.0.0.1");
    let generator = &halvard.generator;
    let batches = generator
        .pace
        .producers()
        .flat_map(|producer| generator.pace.batches(producer, START, 0..2));
    let readings: Vec<Reading> =
        batches.flat_map(|batch| generator.rows(&batch).collect::<Vec<_>>()).collect();
    let views = |change: fn(&mut Vec<Reading>)| -> Vec<_> {
        let (mut readings, mut model) = (readings.clone(), Model::new(halvard.grid.clone()));
        change(&mut readings);
        model.add(readings.par_chunks(1000).map(<[Reading]>::to_vec));
        workload::views(Profile::Small)
            .into_par_iter()
            .map(|(name, _)| (view(&model, &name, START), name))
            .collect()
    };
    let right = views(|_| {});
    assert_eq!(right.len(), 150);
    let caught_by = |change| -> Vec<String> {
        let pairs = right.par_iter().zip(views(change));
        let differing = pairs.filter(|((right, _), (rows, _))| {
            compare(right.clone(), result(rows), ROUNDED_ONCE).is_err()
        });
        differing.map(|(_, (_, name))| name).collect()
    };
    assert_eq!(caught_by(|readings| readings.reverse()), [""; 0]);
    let lose: fn(&mut Vec<Reading>) = |readings| _ = readings.remove(77);
    for change in [lose, |readings| readings.push(readings[77]), |readings| readings[77].watts += 1]
    {
        let views = caught_by(change);
        for name in ["grid_load_by_minute", "area_load_by_quarter", "feeder_load_by_quarter"] {
            assert!(views.iter().any(|view| view == name), "{name} is not among {views:?}");
        }
    }
}

#[test]
fn the_shares_of_a_model_give_the_same_views_as_the_whole() {
    let (bench, halvard) = bench(50_000, 2, "postgresql://127.0.0.1");
    let ledger = Ledger::live(&bench, START);
    let model = |is_own: &dyn Fn(u32) -> bool| {
        let mut written = Written::of(ledger.entries());
        written.batches.retain(|batch| is_own(batch.producer));
        Input::new(&halvard, written).model()
    };
    let (whole, mut first, second) = (model(&|_| true), model(&|p| p < 20), model(&|p| p >= 20));
    first.adopt(second.latest().map(|(id, latest)| (id, latest.clone())));
    workload::views(Profile::Small).into_par_iter().for_each(|(name, _)| {
        let rows = match is_by_substation(&name) {
            true => [view(&first, &name, START), view(&second, &name, START)].concat(),
            false => pooled::view(&first, &name, START, vec![pooled::lend(&second, &name, START)]),
        };
        compare(view(&whole, &name, START), result(&rows), 0.0)
            .unwrap_or_else(|difference| panic!("{name} {difference}"));
    });
}

/// Run with `scripts/with-postgres --tcp cargo test -p tidemark-bench -- --ignored`.
/// It works in temporary tables and takes about a minute.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a PostgreSQL server"]
async fn the_model_agrees_with_postgresql() {
    let (bench, halvard) = bench(15_000, 100, &Postgres::url());
    let (ledger, now) = (Ledger::live(&bench, START), START + 110 * SECOND);
    let mut postgres = Postgres::after(&bench, &ledger).await;
    let input = || Input::new(&halvard, Written::of(ledger.entries()));
    let (model, input) = (input().model(), input());
    for (name, sql) in workload::views(Profile::Small) {
        let rows = postgres.view(&name, &sql.replace("now()", &clock::literal(now))).await;
        compare(view(&model, &name, now), rows, ROUNDED_OFTEN)
            .unwrap_or_else(|d| panic!("{name} {d}"));
    }
    let rng = &mut random(1, Purpose::Analyst, &[]);
    for query in (0..3).flat_map(|_| 0..bench.workload.queries().len()) {
        let question = bench.workload.question(rng, query, START, MINUTE);
        let expected = input.gather(&question).answer(Topic::of(&question), &input.grid).unwrap();
        compare_in_order(&expected, &postgres.answer(&bench, &question).await, ROUNDED_OFTEN)
            .unwrap_or_else(|d| panic!("{question:?} {d}"));
    }
}

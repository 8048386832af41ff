//! TPC-H's 22 queries as views, while all their tables change. `tpchgen` has the queries and data.

use std::fmt::Display;
use std::time::Duration;

use datafusion::common::ScalarValue;
use itertools::Itertools;
use tpchgen::distribution::Distributions;
use tpchgen::generators::*;
use tpchgen::text::TextPool;

use crate::schema;
use crate::world::{Row, World};

const SCALE: f64 = 0.002;

pub const TABLES: &str = "
CREATE TABLE region (r_regionkey int PRIMARY KEY, r_name text, r_comment text);
CREATE TABLE nation (n_nationkey int PRIMARY KEY, n_name text, n_regionkey int, n_comment text);
CREATE TABLE supplier (s_suppkey int PRIMARY KEY, s_name text, s_address text, s_nationkey int,
  s_phone text, s_acctbal numeric(15,2), s_comment text);
CREATE TABLE customer (c_custkey int PRIMARY KEY, c_name text, c_address text, c_nationkey int,
  c_phone text, c_acctbal numeric(15,2), c_mktsegment text, c_comment text);
CREATE TABLE part (p_partkey int PRIMARY KEY, p_name text, p_mfgr text, p_brand text, p_type text,
  p_size int, p_container text, p_retailprice numeric(15,2), p_comment text);
CREATE TABLE partsupp (ps_partkey int PRIMARY KEY, ps_suppkey int PRIMARY KEY, ps_availqty int,
  ps_supplycost numeric(15,2), ps_comment text);
CREATE TABLE orders (o_orderkey int PRIMARY KEY, o_custkey int, o_orderstatus text,
  o_totalprice numeric(15,2), o_orderdate date, o_orderpriority text, o_clerk text,
  o_shippriority int, o_comment text);
CREATE TABLE lineitem (l_orderkey int PRIMARY KEY, l_partkey int, l_suppkey int,
  l_linenumber int PRIMARY KEY, l_quantity numeric(15,2), l_extendedprice numeric(15,2),
  l_discount numeric(15,2), l_tax numeric(15,2), l_returnflag text, l_linestatus text,
  l_shipdate date, l_commitdate date, l_receiptdate date, l_shipinstruct text, l_shipmode text,
  l_comment text)";

/// Each query's parameters, chosen so that it has rows at this scale.
const PARAMETERS: [&str; 22] = [
    "90",
    "15||AFRICA",
    "BUILDING|1995-03-15",
    "1993-07-01",
    "AFRICA|1994-01-01",
    "1994-01-01|0.06|24",
    "PERU|CANADA",
    "PERU|AMERICA|ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "PERU|0.005",
    "MAIL|SHIP|1994-01-01",
    "special|requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45|MEDIUM POLISHED|49|14|23|45|19|3|36|9",
    "Brand#13|JUMBO PKG",
    "250",
    "Brand#12|Brand#23|Brand#34|1|10|20",
    "f|1994-01-01|PERU",
    "PERU",
    "13|31|23|29|30|18|17",
];

pub fn query(number: usize) -> String {
    let mut text =
        tpchgen::q_and_a::queries::query(number as i32).unwrap().replace(" day (3)", " day");
    for (index, value) in PARAMETERS[number - 1].split('|').collect_vec().iter().enumerate().rev() {
        text = text.replace(&format!(":{}", index + 1), value);
    }
    // The one query that makes a view of its own has it as a WITH query here.
    match text.replace(":s", "").split(';').collect_vec()[..] {
        [view, select, _, _] => {
            format!("{}) {select}", view.replace("create view", "with").replace(") as", ") as ("))
        }
        _ => text.replace(';', ""),
    }
}

fn rows(generated: impl IntoIterator<Item = impl Display>) -> Vec<Row> {
    let cells = |line: String| line.split_terminator('|').map(ScalarValue::from).collect();
    generated.into_iter().map(|row| cells(row.to_string())).collect()
}

fn generate() -> Vec<(&'static str, Vec<Row>)> {
    let words = Distributions::static_default();
    let text = TextPool::new(1 << 20, words);
    macro_rules! table {
        ($generator:ident $(, $part:expr)*) => {
            rows($generator::new_with_distributions_and_text_pool($($part,)* words, &text).iter())
        };
    }
    let supplies = PartSuppGenerator::new_with_text_pool(SCALE, 1, 1, &text);
    vec![
        ("region", table!(RegionGenerator)),
        ("nation", table!(NationGenerator)),
        ("supplier", table!(SupplierGenerator, SCALE, 1, 1)),
        ("customer", table!(CustomerGenerator, SCALE, 1, 1)),
        ("part", table!(PartGenerator, SCALE, 1, 1)),
        ("partsupp", rows(supplies.iter())),
        ("orders", table!(OrderGenerator, SCALE, 1, 1)),
        ("lineitem", table!(LineItemGenerator, SCALE, 1, 1)),
    ]
}

#[test]
fn tpch_queries_are_kept_while_their_tables_change() {
    let (mut world, data) = (World::new(crate::seeds(1)[0]), generate());
    schema::tables(TABLES).into_iter().for_each(|table| world.create_table(table));
    (1..=22).for_each(|number| world.create_view(&format!("q{number}"), &query(number)));
    data.iter().for_each(|(table, rows)| world.insert(table, rows.clone()));
    world.commit_and_check(Duration::from_secs(1));
    for _ in 0..3 {
        let mut random = world.random.fork();
        for (table, rows) in &data {
            world.delete(table, |_| random.u8(..12) == 0);
            // A row comes back, or changes, with one late column taken from another row.
            let changed = (0..rows.len().div_ceil(8)).map(|_| {
                let mut row = random.choice(rows).unwrap().clone();
                let column = random.usize(row.len() / 2..row.len());
                row[column] = random.choice(rows).unwrap()[column].clone();
                row
            });
            world.insert(table, changed.collect());
        }
        world.commit_and_check(Duration::from_secs(1));
    }
    assert_eq!(world.always_empty(), [""; 0]);
}

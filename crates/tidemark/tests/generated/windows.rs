//! Random queries with window functions.

use itertools::Itertools;

use super::grammar::Type::{self, *};
use super::grammar::{Grammar, names};

impl Grammar {
    /// A query whose first column is a window function, and at times its last one too.
    pub fn window(&mut self, types: &[Type]) -> String {
        let key = self.pick(&[Int, Int, Int, Time, Time, Float, Real, Numeric]);
        let key = if self.has_payloads { self.any_type() } else { key };
        let default = if self.has_payloads { &types[..1] } else { &[] };
        let (own, last) = ([types, default, &[key]].concat(), types.len());
        let mut rows = format!("({}) z ({})", self.rows(&own), names(own.len()));
        let mut items = (0..last).map(|at| format!("c{at}")).collect_vec();
        let order = self.order((0..own.len()).map(|at| format!("z.c{at}")));
        items[0] = self.call(&own, 0, &order);
        if self.one_in(2) {
            return format!("SELECT {} FROM {rows}", items.join(", "));
        }
        // Rows that tie would pair their two results, and meet the limit, in any way.
        rows = format!("(SELECT DISTINCT * FROM {rows}) z");
        items[last - 1] = self.call(&own, last - 1, &order);
        let page = self.fill(&["", "LIMIT #", "LIMIT 4", "LIMIT # OFFSET 1"], Int, 0);
        let order = if page.is_empty() { "" } else { &order };
        format!("SELECT {} FROM {rows} {order} {page}", items.join(", "))
    }

    /// A call that has the type of a column. `total` orders by all columns, and the last is the key.
    fn call(&mut self, columns: &[Type], column: usize, total: &str) -> String {
        let (data_type, last) = (columns[column], columns.len() - 1);
        let partition = self.pick(&[None, None, Some(last), Some(last - 1)]);
        let partition = partition.map(|at| format!("PARTITION BY c{at}")).unwrap_or_default();
        let by_key = self.order([format!("c{last}")]);
        let (calls, order, frames): (&[&str], _, &[&str]) = match self.pick(&[0, 1, 2, 3]) {
            0 if data_type == Int => (&["rank()[]", "dense_rank()[]"], &*by_key, &[""]),
            1 if data_type == Int => (&["row_number()[]", "ntile(#)[]"], total, &[""]),
            1 | 3 if self.has_payloads && self.one_in(2) => {
                let calls: &[&str] = match data_type {
                    Jsonb | Figures if self.one_in(2) => &["jsonb_agg({})[]"],
                    Ints | Texts | Numerics => &["lag({}, #, $)[]"],
                    _ => &["lag({}, #, $)[]", "lead({}, 1, {x})[]", "(array_agg({})[])[#]"],
                };
                (calls, total, &["ROWS # PRECEDING"])
            }
            0 | 1 => {
                let frames = &[
                    "",
                    "RANGE @ PRECEDING",
                    "RANGE BETWEEN CURRENT ROW AND @ FOLLOWING",
                    "RANGE BETWEEN @ PRECEDING AND @ FOLLOWING",
                    "RANGE BETWEEN @ FOLLOWING AND UNBOUNDED FOLLOWING",
                    "GROUPS BETWEEN # PRECEDING AND 1 PRECEDING",
                ];
                (self.aggregates(data_type), &*by_key, frames)
            }
            2 => {
                let frames = &[
                    "ROWS # PRECEDING",
                    "ROWS BETWEEN CURRENT ROW AND # FOLLOWING",
                    "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
                ];
                (self.aggregates(data_type), total, frames)
            }
            _ => {
                let calls = &[
                    "lag({})[]",
                    "lead({}, #)[]",
                    "first_value({})[]",
                    "last_value({})[]",
                    "nth_value({}, #)[]",
                ];
                (calls, total, &["", "ROWS BETWEEN # PRECEDING AND # FOLLOWING"])
            }
        };
        let offsets: &[&str] = match columns[last] {
            Time => &["interval '1 day'", "interval '24 hours'", "interval '# hours'", "'7 mons'"],
            Int => &["#"],
            _ => &["#", "0.5", "#.1"],
        };
        let has_distance = matches!(columns[last], Int | Time | Float | Real | Numeric);
        let frames = frames.iter().filter(|it| has_distance || !it.contains('@')).collect_vec();
        let frame = self.pick(&frames).replace('@', self.pick(offsets));
        let over = format!(" OVER ({partition} {order} {})", self.fill(&[&frame], Int, 0));
        let call = self.pick(calls).replace("{}", &format!("c{column}"));
        let default = columns.iter().rposition(|&it| it == data_type).unwrap();
        let call = call.replace('$', &format!("c{default}"));
        self.fill(&[&call], data_type, 0).replace("[]", &over)
    }
}

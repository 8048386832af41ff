//! Random queries whose answer rests on the order of a subquery, or on that of listed rows.
//!
//! Every relation here has two integers and a text, `c0` to `c2`. In a template `@` is the relation
//! below, and `$` a table.

use itertools::Itertools;

use super::generator::Table;
use super::grammar::Grammar;
use super::grammar::Type::{Int, Text};

/// Each hands the order of its input on.
const STEPS: [&str; 12] = [
    "SELECT * FROM @ WHERE c0 ~ # OR c1 ~ #",
    "SELECT * FROM @ WHERE c1 IS DISTINCT FROM # LIMIT # + 3",
    "SELECT * FROM @ WHERE c0 IN (SELECT c0 FROM $) IS NOT NULL",
    "SELECT c1 % 3, c0 % 2, c2 FROM @",
    "SELECT #, c1, concat(c0, c2) FROM @",
    "SELECT c0, (SELECT count(*) FROM $ t WHERE t.c0 ~ z.c1), c2 FROM @",
    "SELECT * FROM @ LIMIT # + 2",
    "SELECT * FROM @ OFFSET 1",
    "SELECT c0, row_number() OVER (), c2 FROM @",
    "SELECT lag(c0) OVER (), c1, first_value(c2) OVER (ROWS 1 PRECEDING) FROM @",
    "SELECT c0, count(*) OVER (), c2 FROM @",
    "WITH w AS (SELECT * FROM @) SELECT * FROM w",
];

/// Each shows the order of its input in rows that have none themselves.
const ENDS: [&str; 10] = [
    "SELECT * FROM @ LIMIT #",
    "SELECT * FROM @ WHERE c0 IS DISTINCT FROM # LIMIT # OFFSET 1",
    "SELECT count(*), (array_agg(c0))[1], string_agg(concat(c1, c2), ',') FROM @",
    "SELECT row_number() OVER (), lead(c0) OVER (), c2 FROM @",
    "SELECT first_value(c0) OVER (), last_value(c1) OVER (), c2 FROM @",
    "SELECT o.c0, (SELECT c1 FROM @ WHERE z.c0 ~ o.c0 LIMIT 1), ''::text FROM $ o",
    "SELECT o.c0, 0, (SELECT string_agg(concat(c1, c2), ',') FROM @ WHERE z.c0 ~ o.c0) FROM $ o",
    "SELECT o.c0, 0, (SELECT string_agg(concat(c1, o.c0), ',') FROM @) FROM $ o",
    "SELECT o.c0, y.c1, y.c2 FROM $ o, LATERAL (SELECT * FROM @ WHERE z.c0 ~ o.c0 LIMIT 2) y",
    "SELECT y.* FROM $ o, LATERAL (SELECT o.c0, row_number() OVER (), concat(c1, c2) FROM @) y",
];

impl Grammar {
    /// A query, and whether its own rows have one right order.
    pub fn relying_on_order(&mut self, tables: &[Table]) -> (String, bool) {
        let (mut query, is_ordered) = (self.ordered_rows(tables), self.one_in(4));
        let steps = std::iter::repeat_n(&STEPS[..], self.pick(&[0, 1, 1, 2, 3]));
        for templates in steps.chain((!is_ordered).then_some(&ENDS[..])) {
            let step = self.fill(templates, Int, 0).replace('$', &self.pick(tables).name);
            query = step.replace('@', &format!("({query}) z (c0, c1, c2)"));
        }
        (query, is_ordered)
    }

    /// Rows that are listed, or are ordered by all their columns or by a unique key alone.
    fn ordered_rows(&mut self, tables: &[Table]) -> String {
        self.budget = self.pick(&[0, 1, 2]);
        let any = format!("({}) y (c0, c1, c2)", self.rows(&[Int, Int, Text]));
        // PostgreSQL 15 leaves a comparison with an empty array false where an outer join pads it.
        if any.contains("{ }") && any.contains("JOIN") {
            return self.ordered_rows(tables);
        }
        let listed = (0..self.pick(&[2, 5, 12])).map(|_| self.fill(&["#, # * #, {s}"], Int, 0));
        let listed = listed.collect_vec();
        match self.pick(&[0, 1, 2, 3, 4, 5, 6]) {
            0 => format!("VALUES ({})", listed.join("), (")),
            1 => format!("SELECT {}", listed.join(" UNION ALL SELECT ")),
            2 => self.fill(&["SELECT n % 4, n, n::text FROM generate_series(1#, 0, -#) n"], Int, 0),
            3 => format!("SELECT * FROM {any} {}", self.order(1..=3)),
            4 => format!("SELECT c0, count(*), min(c2) FROM {any} GROUP BY 1 {}", self.order([1])),
            5 => format!(
                "SELECT min(c0), count(*), min(c2) FROM {any} GROUP BY c1 {}",
                self.order(["c1"])
            ),
            _ => {
                let table = self.pick(&tables.iter().filter(|it| it.keys > 0).collect_vec());
                let order = self.order((0..table.keys).map(|at| format!("t.c{at}")));
                format!("SELECT c0 % 3, c0 % 5, (c0 % 7)::text FROM {} t {order}", table.name)
            }
        }
    }
}

//! The views of these lives. Each gives a time, a site and a value, and the number of its definition.

use fastrand::Rng;
use itertools::Itertools;

use crate::lives::model::Name;

pub const TABLE: Name = "t";
/// In the order in which they may read each other. The first three have a retention.
pub const VIEWS: [Name; 6] = ["near", "far", "layer", "r1", "r2", "r3"];
/// Huge writes have a site of their own, which an audit leaves out.
pub const SMALL_SITES: &str = "site < 3";

pub fn retention_ms(view: Name) -> Option<i64> {
    match view {
        "near" => Some(3_600_000),
        "layer" => Some(3_600_700),
        "far" => Some(3_601_400),
        _ => None,
    }
}

#[derive(Clone, Debug)]
pub struct Definition {
    pub name: Name,
    /// No two definitions of a life have the same.
    pub number: u32,
    /// The number of the one with which the view's history began. It names the last column.
    pub birth: u32,
    pub inputs: Vec<Name>,
    time: &'static str,
    aggregate: Option<&'static str>,
    /// It weighs each value by its site's row in `k`.
    joins: bool,
    /// Over the table it fails on a zero, and over a view on a negative value.
    can_fail: bool,
    /// It takes time by the table's `size`.
    is_slow: bool,
}

impl Definition {
    /// A view over some of those that exist, unless it needs one and there is none.
    pub fn any(random: &mut Rng, name: Name, number: u32, existing: &[Name]) -> Option<Self> {
        let mut inputs = match name {
            "near" | "far" => vec![TABLE],
            "layer" => VIEWS[..2].to_vec(),
            _ => VIEWS[..3].to_vec(),
        };
        inputs.retain(|it| *it == TABLE || existing.contains(it));
        random.shuffle(&mut inputs);
        inputs.truncate(if random.u8(..4) == 0 { 2 } else { 1 });
        let time = match random.u8(..4) {
            0 => "date_trunc('second', ts)",
            1 if retention_ms(name).is_none() => "date_trunc('year', ts)",
            _ => "ts",
        };
        let (aggregate, joins, can_fail, is_slow) = Default::default();
        let plain =
            Self { name, number, birth: number, inputs, time, aggregate, joins, can_fail, is_slow };
        (!plain.inputs.is_empty()).then(|| plain.varied(random, number))
    }

    /// Another query with the same inputs and times.
    pub fn varied(&self, random: &mut Rng, number: u32) -> Self {
        Self {
            number,
            aggregate: [None, Some("sum"), Some("sum"), Some("min")][random.usize(..4)],
            joins: random.u8(..5) < 2,
            can_fail: random.bool(),
            is_slow: random.u8(..3) == 0 && self.inputs == [TABLE],
            ..self.clone()
        }
    }

    /// Its query, with each input read from what `from` gives for it.
    pub fn query(&self, from: impl Fn(Name) -> String) -> String {
        let Self { number, birth, time, .. } = self;
        let delay = if self.is_slow { " + strpos(md5(repeat('x', size)), 'x')" } else { "" };
        let select = |&input| format!("SELECT ts, site, kw{delay} AS kw FROM {}", from(input));
        let inputs = self.inputs.iter().map(select).join(" UNION ALL ");
        let (weight, join) =
            if self.joins { (" * k.kw", " JOIN k ON k.site = x.site") } else { ("", "") };
        let risk = match self.can_fail {
            true if self.inputs == [TABLE] => " + 1 / x.kw",
            true => " + 1 / greatest(x.kw + 1, 0)",
            false => "",
        };
        let (function, groups) = self.aggregate.map_or(("", ""), |it| (it, " GROUP BY 1, 2"));
        format!(
            "SELECT {time} AS ts, x.site, {function}(x.kw{weight}{risk})::bigint AS kw, \
             {number} AS n{birth} FROM ({inputs}) x{join}{groups}"
        )
    }

    pub fn statement(&self, replaces: bool) -> String {
        let retention =
            retention_ms(self.name).map(|ms| format!("time_column = 'ts', retention = '{ms} ms'"));
        let forgets = (replaces && self.birth == self.number).then(|| "forget_expired".into());
        let options = retention.or(forgets).map_or(String::new(), |it| format!(" WITH ({it})"));
        let verb = if replaces { "CREATE OR REPLACE" } else { "CREATE" };
        format!("{verb} MATERIALIZED VIEW {}{options} AS {}", self.name, self.query(String::from))
    }
}

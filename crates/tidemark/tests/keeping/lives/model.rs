//! What views must hold, worked out from every row that was ever written.

use std::collections::{BTreeMap, BTreeSet};

pub type Name = &'static str;

/// The first two have a retention.
pub const STREAMS: [Name; 3] = ["a", "b", "c"];
pub const RETENTION: &str = "WITH (time_column = 'ts', retention = '1 hour')";

#[derive(Clone, Debug)]
pub struct Row {
    pub id: u64,
    pub site: i64,
    pub kw: i64,
    /// Rows with the same number have the same time.
    pub moment: u64,
    pub is_expired: bool,
}

/// Sums and maxima by site, over the rows of some inputs.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Query {
    pub inputs: Vec<Name>,
    /// A table or view with a factor for each site.
    pub dimension: Option<Name>,
    pub factor: i64,
    /// It sums `100 / kw`, and so fails on a zero.
    pub divides: bool,
    /// It also groups by time, and has a retention.
    pub is_timed: bool,
    /// Its last expressions cannot fail.
    pub is_deferrable: bool,
    pub shape: Shape,
}

/// What becomes of the inputs' rows before they are added up.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Shape {
    #[default]
    Plain,
    /// Each gains its rank within its site.
    Ranked,
    /// Only each site's two greatest count.
    Top,
    /// A stream's rows count until `now()` is an hour past them, which is when they expire.
    Fresh,
    /// They count from then on.
    Stale,
}

impl Shape {
    pub const ALL: [Self; 5] = [Self::Plain, Self::Ranked, Self::Top, Self::Fresh, Self::Stale];

    fn condition_on(self, input: Name) -> &'static str {
        match self {
            Self::Fresh if STREAMS.contains(&input) => " WHERE ts >= now() - interval '1 hour'",
            Self::Stale if STREAMS.contains(&input) => " WHERE ts < now() - interval '1 hour'",
            _ => "",
        }
    }

    fn sql_over(self, rows: String) -> String {
        let by_site = "OVER (PARTITION BY site ORDER BY kw DESC)";
        match self {
            Self::Ranked => format!(
                "SELECT site, kw + rank() {by_site} AS kw FROM ({rows}) r {}",
                super::load::OTHER_ROWS
            ),
            Self::Top => format!(
                "SELECT site, kw FROM (SELECT *, row_number() {by_site} AS n FROM ({rows}) r) t \
                 WHERE n <= 2"
            ),
            _ => rows,
        }
    }

    fn apply(self, mut rows: Vec<Group>) -> Vec<Group> {
        rows.sort_by_key(|row| (row.site, -row.kw));
        let ranked = |site: &[Group], row: &Group| Group {
            kw: row.kw + 1 + site.partition_point(|it| it.kw > row.kw) as i64,
            ..*row
        };
        let of_site = |site: &[Group]| match self {
            Self::Ranked => site.iter().map(|row| ranked(site, row)).collect(),
            Self::Top => site[..site.len().min(2)].to_vec(),
            _ => site.to_vec(),
        };
        rows.chunk_by(|a, b| a.site == b.site).flat_map(of_site).collect()
    }
}

impl Query {
    pub fn sources(&self) -> impl Iterator<Item = Name> {
        self.inputs.iter().copied().chain(self.dimension)
    }

    pub fn sql(&self) -> String {
        let time = if self.is_timed { ", ts" } else { "" };
        let select =
            |&it| format!("SELECT site, kw{time} FROM {it}{}", self.shape.condition_on(it));
        let inputs = self.inputs.iter().map(select).collect::<Vec<_>>().join(" UNION ALL ");
        let inputs = self.shape.sql_over(inputs);
        let value = if self.divides { "100 / x.kw" } else { "x.kw" };
        let (weight, join) = match self.dimension {
            Some(name) => (" * d.kw", format!("JOIN {name} d ON d.site = x.site")),
            None => ("", String::new()),
        };
        let (input, output) = if self.is_deferrable { ("::float8", "") } else { ("", "::bigint") };
        format!(
            "SELECT x.site{time}, (sum({value}{input}{weight}) * {}){output} AS kw, max(x.kw)::bigint AS top \
             FROM ({inputs}) x {join} GROUP BY x.site{time}",
            self.factor
        )
    }
}

#[derive(Clone, Debug, Default)]
pub struct View {
    pub query: Query,
    /// Whether a statement has suspended this very view.
    pub is_stopped: bool,
    /// The rows that had expired when it was created, or was told to forget them.
    lacks: BTreeSet<u64>,
    /// The rows of views with a retention, as they were when they expired.
    kept: Vec<(Name, Group)>,
}

#[derive(Clone, Copy, Debug)]
struct Group {
    site: i64,
    moment: u64,
    kw: i64,
    top: i64,
}

#[derive(Debug, Default)]
pub struct Model {
    pub tables: BTreeMap<Name, Vec<Row>>,
    pub views: BTreeMap<Name, View>,
    /// The times that have expired in the streams, but not yet by the clock of a view with a retention.
    held: BTreeSet<u64>,
}

impl Model {
    /// The rows that a table or view shows, as `site kw` with a view's `top`.
    pub fn shown(&self, name: Name) -> Vec<String> {
        let show = |Group { site, kw, top, .. }| match self.views.contains_key(name) {
            true => format!("{site} {kw} {top}"),
            false => format!("{site} {kw}"),
        };
        let mut rows: Vec<_> = self.groups(name).into_iter().map(show).collect();
        rows.sort();
        rows
    }

    fn groups(&self, name: Name) -> Vec<Group> {
        let Some(view) = self.views.get(name) else { return self.rows(name, |it| !it.is_expired) };
        let Query { inputs, dimension, factor, divides, is_timed, shape, .. } = &view.query;
        let weights = dimension.map(|name| self.groups(name));
        let mut groups = BTreeMap::new();
        for row in shape.apply(inputs.iter().flat_map(|input| self.given(view, input)).collect()) {
            let weight = match &weights {
                Some(weights) => weights.iter().find(|it| it.site == row.site).map(|it| it.kw),
                None => Some(1),
            };
            let Some(weight) = weight else { continue };
            let moment = if *is_timed { row.moment } else { 0 };
            let empty = Group { site: row.site, moment, kw: 0, top: row.kw };
            let group = groups.entry((row.site, moment)).or_insert(empty);
            group.kw += if *divides { 100 / row.kw } else { row.kw } * weight * factor;
            group.top = group.top.max(row.kw);
        }
        groups.into_values().collect()
    }

    /// The rows of one input that count in a view.
    fn given(&self, view: &View, input: Name) -> Vec<Group> {
        if self.views.contains_key(input) {
            let kept = view.kept.iter().filter(|(from, _)| *from == input);
            return kept.map(|(_, group)| *group).chain(self.groups(input)).collect();
        }
        let is_hidden = |row: &Row| match row.is_expired {
            true if view.query.is_timed => !self.held.contains(&row.moment),
            true => view.query.shape == Shape::Fresh,
            false => view.query.shape == Shape::Stale,
        };
        self.rows(input, |row| !view.lacks.contains(&row.id) && !is_hidden(row))
    }

    fn rows(&self, table: Name, is_wanted: impl Fn(&Row) -> bool) -> Vec<Group> {
        let group = |&Row { site, moment, kw, .. }: &Row| Group { site, moment, kw, top: kw };
        self.tables[table].iter().filter(|row| is_wanted(row)).map(group).collect()
    }

    /// Lets the rows of one time expire in the streams.
    pub fn expire(&mut self, moment: u64) {
        let rows = self.tables.values_mut().flatten();
        rows.filter(|row| row.moment == moment).for_each(|row| row.is_expired = true);
        self.held.insert(moment);
    }

    fn timed_view(&self) -> Option<Name> {
        self.views.iter().find(|(_, view)| view.query.is_timed).map(|(name, _)| *name)
    }

    /// Whether the view with a retention, or one that reads it, is suspended.
    pub fn is_clock_stopped(&self) -> bool {
        let mut views = self.timed_view().into_iter().flat_map(|name| self.readers(name));
        views.any(|name| self.is_suspended(name))
    }

    /// Lets those rows expire in that view too, unless its clock is stopped. Returns the view if they did.
    pub fn run_clock(&mut self) -> Option<Name> {
        if self.held.is_empty() || self.is_clock_stopped() {
            return None;
        }
        let name = self.timed_view();
        let groups = name
            .into_iter()
            .flat_map(|name| self.groups(name).into_iter().map(move |it| (name, it)));
        let expiring: Vec<_> = groups.filter(|(_, it)| self.held.contains(&it.moment)).collect();
        for view in self.views.values_mut() {
            view.kept.extend(expiring.iter().filter(|(name, _)| view.query.inputs.contains(name)));
        }
        self.held.clear();
        name
    }

    /// Whether a view has been given rows that have expired.
    pub fn has_history(&self, name: Name) -> bool {
        let view = &self.views[name];
        let mut rows = view.query.inputs.iter().filter_map(|it| self.tables.get(it)).flatten();
        !view.kept.is_empty() || rows.any(|row| row.is_expired && !view.lacks.contains(&row.id))
    }

    /// Has a view go on from the rows that are left.
    pub fn forget_expired(&mut self, name: Name) {
        let expired = self.tables.values().flatten().filter(|row| row.is_expired);
        let view = self.views.entry(name).or_default();
        (view.lacks, view.kept) = (expired.map(|row| row.id).collect(), Vec::new());
    }

    /// Removes a stream's rows, and what views have kept of the views that are made of it alone.
    pub fn truncate(&mut self, stream: Name) {
        self.tables.insert(stream, Vec::new());
        let is_own = |name: &Name| STREAMS.iter().all(|it| (*it == stream) == self.reads(name, it));
        let own: Vec<_> = self.views.keys().copied().filter(is_own).collect();
        self.views.values_mut().for_each(|view| view.kept.retain(|(from, _)| !own.contains(from)));
    }

    /// Whether a view is this relation, or reads it, however indirectly.
    pub fn reads(&self, name: Name, source: Name) -> bool {
        let reads = |view: &View| view.query.sources().any(|it| self.reads(it, source));
        name == source || self.views.get(name).is_some_and(reads)
    }

    pub fn is_suspended(&self, name: Name) -> bool {
        self.views.iter().any(|(other, view)| view.is_stopped && self.reads(name, other))
    }

    /// The views that are, or read, this relation.
    pub fn readers(&self, source: Name) -> Vec<Name> {
        self.views.keys().copied().filter(|name| self.reads(name, source)).collect()
    }
}

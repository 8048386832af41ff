//! Shared aggregates. Views with the same input and keys meet in one vertex, whose calls carry each
//! view's WHERE as their filter. A view's groups are those in which its own count is not zero.

use datafusion::logical_expr::{Expr, lit};
use tidemark_base::{RelationId, Result};
use tidemark_dataflow::{Aggregate, Call, Rollup, RollupCall, VertexId};

use super::{Builder, Flow};
use crate::Rules;
use crate::bucket::Bucket;
use crate::calls::count;
use crate::draft::{Node, Spec};
use crate::expr::{
    Bindings, as_column, canonical, col, columns_of, is_blurred_as_key, is_time_bucket, may_fail,
    never_fails, position, replace, substitute, tells_zeros_apart,
};
use crate::tree::{Id, Ids, Op, Tree};

/// The keys of an aggregate below a join, over the columns of its stream.
#[derive(PartialEq)]
pub(super) struct FactKeys {
    stream: RelationId,
    join: Vec<Expr>,
    others: Vec<Expr>,
    bucket: Expr,
}

impl FactKeys {
    pub fn collect(tree: &Tree, found: &mut Vec<FactKeys>) {
        tree.inputs.iter().for_each(|input| Self::collect(input, found));
        if let Some(keys) = Self::of(tree).filter(|keys| !found.contains(keys)) {
            found.push(keys);
        }
    }

    fn of(rollup: &Tree) -> Option<Self> {
        let Op::Rollup { on, .. } = &rollup.op else { return None };
        let Op::Aggregate { keys, .. } = &rollup.inputs[0].op else { return None };
        let mut scan = &rollup.inputs[0].inputs[0];
        while let Op::Filter(_) = scan.op {
            scan = &scan.inputs[0];
        }
        let Op::Scan { relation, columns } = &scan.op else { return None };
        let positions: Bindings = columns.iter().copied().zip((0..).map(col)).collect();
        let mut join: Vec<_> =
            keys.iter().map(|(_, k)| substitute(k.clone(), &positions)).collect();
        let mut others = canonical(join.split_off(on.len()));
        let bucket = others.pop().filter(|last| Bucket::of(last).is_some())?;
        Some(Self { stream: relation.id, join, others, bucket })
    }

    /// The finest bucket that any view has with the same other keys, and from which ours derives.
    fn finest<'a>(&'a self, all: &'a [FactKeys]) -> &'a Expr {
        let ours = (self.stream, &self.join, &self.others);
        let alike = all.iter().filter(|other| (other.stream, &other.join, &other.others) == ours);
        alike.fold(&self.bucket, |finest, other| {
            let buckets = Bucket::of(&other.bucket).zip(Bucket::of(finest));
            let is_finer =
                buckets.is_some_and(|(new, old)| new.refines(&old) && !old.refines(&new));
            if is_finer { &other.bucket } else { finest }
        })
    }
}

/// Orders keys for storage, and says how many of them choose the partition. Rows stay where they
/// are if the columns that place them are among the keys.
pub(super) fn stored_keys(keys: Vec<Expr>, placed_by: Option<&[usize]>) -> (Vec<Expr>, usize) {
    let mut keys = canonical(keys);
    let placed: Vec<_> = placed_by.unwrap_or_default().iter().copied().map(col).collect();
    if placed.is_empty() || !placed.iter().all(|column| keys.contains(column)) {
        let partition_keys = keys.iter().filter(|key| !is_time_bucket(key)).count();
        return (keys, partition_keys);
    }
    keys.retain(|key| !placed.contains(key));
    let partition_keys = placed.len();
    ([placed, keys].concat(), partition_keys)
}

fn has_rows(count: usize) -> Expr {
    col(count).gt(lit(0i64))
}

impl Builder<'_> {
    pub(super) fn aggregate(
        &mut self,
        input: &Tree,
        keys: &[(Id, Expr)],
        calls: &[(Id, Call)],
        needed: &Ids,
    ) -> Result<Flow> {
        let calls: Vec<_> = calls.iter().filter(|(id, _)| needed.contains(id)).collect();
        let mut rows = self.rows_to_group(input, keys, &calls)?;
        let mut own_keys = rows.translate_all(keys.iter().map(|(_, key)| key));
        if let Some((groups, stored)) =
            self.groups_of_operands(&rows, &own_keys).filter(|_| calls.is_empty())
        {
            let present = stored.len() + self.add_call(groups, &rows, &count(Vec::new()));
            let over_groups =
                |key| replace(key, |part| stored.iter().position(|k| k == part).map(col));
            let columns = own_keys.into_iter().map(over_groups).collect();
            rows = Flow::of(self.map(groups, vec![has_rows(present)], columns)?, []);
            own_keys = (0..keys.len()).map(col).collect();
        }
        let placed_by = self.draft.facts(rows.vertex).placed_by.as_deref();
        let (stored, partition_keys) = stored_keys(own_keys.clone(), placed_by);
        let positions = own_keys.iter().map(|key| position(&stored, key));
        let mut columns: Vec<_> = keys.iter().map(|&(id, _)| id).zip(positions).collect();
        let first_call = stored.len();
        let aggregate =
            Aggregate { input: rows.vertex, keys: stored, partition_keys, calls: vec![] };
        let vertex = self.draft.add(Node::Aggregate(aggregate))?;
        let present = first_call + self.add_call(vertex, &rows, &count(Vec::new()));
        for (id, call) in calls {
            columns.push((*id, first_call + self.add_call(vertex, &rows, call)));
        }
        let filter = if keys.is_empty() { Vec::new() } else { vec![has_rows(present)] };
        Ok(Flow { presence: filter.len(), filter, ..Flow::of(vertex, columns) })
    }

    /// An aggregate's input, with its filter still pending if the aggregate can take that over.
    fn rows_to_group(
        &mut self,
        input: &Tree,
        keys: &[(Id, Expr)],
        calls: &[&(Id, Call)],
    ) -> Result<Flow> {
        let parts = calls.iter().flat_map(|(_, call)| call.argument.iter().chain(&call.filter));
        let needed = columns_of(keys.iter().map(|(_, key)| key).chain(parts));
        let flow = self.flow(input, &needed)?;
        let types = &self.draft.facts(flow.vertex).types;
        // Shared keys are computed for every row, even those that this view's filter rejects.
        // An infinite time there still fails only the views that count its row.
        let is_safe = |(_, key): &(Id, Expr)| {
            let key = flow.translate(key);
            never_fails(&key, types, true)
                && (self.rules == Rules::Format1 || !may_fail(&key, types, true))
        };
        if self.is_grouped(flow.vertex) || !flow.filter.is_empty() && !keys.iter().all(is_safe) {
            let projected = self.project(flow, &needed, Vec::new())?;
            return Ok(projected.through(projected.vertex));
        }
        Ok(flow)
    }

    /// The cohort's aggregate, if it has one, by the columns that computed keys are made from, and
    /// its keys. The distinct values of `a * 4 + b` follow from the new groups of `(a, b)`.
    fn groups_of_operands(&self, rows: &Flow, keys: &[Expr]) -> Option<(VertexId, Vec<Expr>)> {
        let operands = keys.iter().flat_map(|key| match is_time_bucket(key) {
            true => vec![key.clone()],
            false => columns_of([key]).into_iter().map(col).collect(),
        });
        let operands = canonical(operands.collect());
        let types = &self.draft.facts(rows.vertex).types;
        let is_blurred = operands.iter().any(|key| is_blurred_as_key(key, types))
            || self.rules != Rules::Format1 && keys.iter().any(|key| tells_zeros_apart(key, types));
        if operands == canonical(keys.to_vec()) || is_blurred {
            return None;
        }
        self.draft.ids().find_map(|vertex| match self.draft.node(vertex) {
            Node::Aggregate(Aggregate { input, keys, .. })
                if *input == rows.vertex && canonical(keys.clone()) == operands =>
            {
                Some((vertex, keys.clone()))
            }
            _ => None,
        })
    }

    fn add_call(&mut self, aggregate: VertexId, rows: &Flow, call: &Call) -> usize {
        let filter = canonical([rows.filter.clone(), rows.translate_all(&call.filter)].concat());
        let argument = call.argument.as_ref().map(|argument| rows.translate(argument));
        self.draft.add_call(aggregate, Call { argument, filter, ..call.clone() })
    }

    pub(super) fn rollup(&mut self, tree: &Tree, needed: &Ids) -> Result<Flow> {
        let (Op::Rollup { on, filter, keys, calls }, [facts, dimension]) =
            (&tree.op, &tree.inputs[..])
        else {
            unreachable!("the caller saw a rollup")
        };
        let Op::Aggregate { keys: fact_keys, calls: fact_calls } = &facts.op else {
            unreachable!("a rollup's facts are an aggregate")
        };
        let calls: Vec<_> = calls.iter().filter(|(id, ..)| needed.contains(id)).collect();
        let fact_calls: Vec<_> =
            fact_calls.iter().filter(|(id, _)| calls.iter().any(|call| call.1 == *id)).collect();
        let rows = self.rows_to_group(&facts.inputs[0], fact_keys, &fact_calls)?;
        let (facts, mut joined, width) = self.facts(tree, &rows, fact_keys, on.len())?;
        let dimension = self.dimension(dimension, on, &columns_of(tree.op.exprs()), |id, at| {
            joined.columns.insert(id, col(width + at));
        })?;

        let own_keys = joined.translate_all(keys.iter().map(|(_, key)| key));
        let mut stored = canonical(own_keys.clone());
        // Readers look groups up by the dimension's columns sooner than by the stream's.
        let is_time = |key: &Expr| is_time_bucket(key) || self.is_fact_bucket(facts, key);
        stored.sort_by_key(|key| (is_time(key), columns_of([key]).iter().any(|&c| c < width)));
        let partition_keys = stored.iter().filter(|key| !is_time(key)).count();
        let positions = own_keys.iter().map(|key| position(&stored, key));
        let mut columns: Vec<_> = keys.iter().map(|&(id, _)| id).zip(positions).collect();
        let rollup = Rollup { facts, dimension, keys: stored, partition_keys, calls: Vec::new() };
        let vertex = self.draft.add(Node::Rollup(rollup))?;

        let mut total = |call: &Call, further: &[Expr]| {
            let filter = canonical(joined.translate_all(filter.iter().chain(further)));
            let total = RollupCall { call: self.add_call(facts, &rows, call), filter };
            self.draft.add_rollup_call(vertex, total, call.output.clone())
        };
        let present = total(&count(Vec::new()), &[]);
        for ((id, _, further), (_, call)) in calls.into_iter().zip(fact_calls) {
            columns.push((*id, total(call, further)));
        }
        let filter = if keys.is_empty() { Vec::new() } else { vec![has_rows(present)] };
        Ok(Flow { presence: filter.len(), filter, ..Flow::of(vertex, columns) })
    }

    pub(super) fn is_fact_bucket(&self, facts: VertexId, key: &Expr) -> bool {
        let Node::Aggregate(facts) = self.draft.node(facts) else { return false };
        as_column(key).and_then(|at| facts.keys.get(at)).is_some_and(is_time_bucket)
    }

    /// The aggregate below a rollup, what the tree's keys are in terms of its own, and how many it
    /// has. Its time bucket is the cohort's finest, since each changed group is written every epoch.
    fn facts(
        &mut self,
        rollup: &Tree,
        rows: &Flow,
        keys: &[(Id, Expr)],
        partition_keys: usize,
    ) -> Result<(VertexId, Flow, usize)> {
        let own_keys = rows.translate_all(keys.iter().map(|(_, key)| key));
        let (join, others) = own_keys.split_at(partition_keys);
        let mut stored = [join.to_vec(), canonical(others.to_vec())].concat();
        let mut columns: Vec<_> = own_keys.iter().map(|key| col(position(&stored, key))).collect();
        let is_over_source = matches!(self.draft.node(rows.vertex), Node::Source(_));
        if let Some(ours) = FactKeys::of(rollup).filter(|_| is_over_source) {
            let (finest, last) = (ours.finest(&self.fact_keys), stored.len() - 1);
            if let Some(bucket) = Bucket::of(&ours.bucket).filter(|_| *finest != ours.bucket) {
                let coarse =
                    replace(ours.bucket.clone(), |part| (part == bucket.time()).then(|| col(last)));
                columns[position(&own_keys, &ours.bucket)] = coarse;
                stored[last] = finest.clone();
            }
        }
        let width = stored.len();
        let aggregate =
            Aggregate { input: rows.vertex, keys: stored, partition_keys, calls: vec![] };
        let vertex = self.draft.add(Node::Aggregate(aggregate))?;
        let columns = keys.iter().map(|&(id, _)| id).zip(columns).collect();
        Ok((vertex, Flow { columns, ..Flow::of(vertex, []) }, width))
    }

    /// The arrangement of a rollup's dimension. `found` hears where it has each of `needed`.
    fn dimension(
        &mut self,
        tree: &Tree,
        on: &[Expr],
        needed: &Ids,
        mut found: impl FnMut(Id, usize),
    ) -> Result<VertexId> {
        // Joined tables keep all their columns, so that every view's join is the same one.
        let kept = if has_only_tables(tree) { tree.columns() } else { needed & &tree.columns() };
        let flow = self.flow(tree, &kept)?;
        let rows = self.project(flow, &kept, on.iter().collect())?;
        let (input, keys) = (rows.vertex, on.len());
        let input = self.draft.add(Spec::Dimension { keys, columns: rows.extra }.over([input]))?;
        for &(id, column) in rows.columns.iter().filter(|(id, _)| needed.contains(id)) {
            found(id, self.draft.add_dimension_column(input, column));
        }
        let (partition_keys, keys) = (keys, Vec::from_iter(0..keys));
        let is_unique = self.draft.facts(input).is_unique_on(&keys);
        self.draft.add(Node::Arrange { input, keys, partition_keys, is_unique })
    }
}

fn has_only_tables(tree: &Tree) -> bool {
    matches!(tree.op, Op::Scan { .. } | Op::Filter(_) | Op::Join { .. })
        && tree.inputs.iter().all(has_only_tables)
}

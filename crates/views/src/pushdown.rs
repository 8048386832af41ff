//! Moves each predicate as near to its source as it can go, and orders inner joins so that each
//! has a key.

use datafusion::logical_expr::Expr;

use crate::deferred::raises;
use crate::expr::{Bindings, is_strict, join_key, substitute, uses_any, uses_now, uses_only};
use crate::tree::{Ids, JoinKind, Op, Tree};

/// `tree`, filtered by `predicates`.
pub fn push_filters(tree: Tree, mut predicates: Vec<Expr>) -> Tree {
    let Tree { op, mut inputs } = tree;
    let mut below = vec![Vec::new(); inputs.len()];
    let op = match op {
        Op::Filter(own) => return push_filters(inputs.remove(0), [own, predicates].concat()),
        Op::Join { kind: JoinKind::Inner, .. } => {
            return inner_join(Tree { op, inputs }, predicates);
        }
        Op::Join { kind, mut on } => {
            let (left, right) = (inputs[0].columns(), inputs[1].columns());
            if kind == JoinKind::Left && predicates.iter().any(|p| rejects_padding(p, &right)) {
                let op = Op::Join { kind: JoinKind::Inner, on };
                return inner_join(Tree { op, inputs }, predicates);
            }
            if kind != JoinKind::Full {
                below[0] = take(&mut predicates, |term| uses_only(term, &left));
                below[1] = take(&mut on, |term| uses_only(term, &right));
            }
            if kind == JoinKind::Semi {
                below[0].extend(take(&mut on, |term| uses_only(term, &left)));
            }
            Op::Join { kind, on }
        }
        Op::Map(ref added) => {
            let added = added.iter().map(|&(id, _)| id).collect();
            below[0] = take(&mut predicates, |term| !uses_any(term, &added));
            op
        }
        Op::Expand { .. } => {
            let own = inputs[0].columns();
            below[0] = take(&mut predicates, |term| uses_only(term, &own));
            op
        }
        Op::Aggregate { ref keys, .. } | Op::Group { ref keys, .. } if !keys.is_empty() => {
            let ids = keys.iter().map(|&(id, _)| id).collect();
            let keys: Bindings = keys.iter().cloned().collect();
            // A now() filter keeps its input, and there are fewer groups than rows.
            let sinks = |term: &Expr| uses_only(term, &ids) && !uses_now(term) && !raises(term);
            let terms = take(&mut predicates, sinks);
            below[0] = terms.into_iter().map(|term| substitute(term, &keys)).collect();
            op
        }
        Op::Union { ref columns, ref branches } => {
            let terms = std::mem::take(&mut predicates);
            for (below, branch) in below.iter_mut().zip(branches) {
                let branch = columns.iter().copied().zip(branch.iter().cloned()).collect();
                *below = terms.iter().map(|term| substitute(term.clone(), &branch)).collect();
            }
            op
        }
        _ => op,
    };
    let inputs = inputs.into_iter().zip(below).map(|(input, terms)| push_filters(input, terms));
    Tree { op, inputs: inputs.collect() }.filter(predicates)
}

/// Removes and returns the terms that pass the test. One with `random()` must stay where it is.
pub fn take(terms: &mut Vec<Expr>, test: impl Fn(&Expr) -> bool) -> Vec<Expr> {
    terms.extract_if(.., |term| test(term) && !term.is_volatile()).collect()
}

/// Whether the predicate discards every row in which `padded` are all NULL.
fn rejects_padding(predicate: &Expr, padded: &Ids) -> bool {
    let operand = match predicate {
        Expr::IsNotNull(operand) => operand,
        predicate => predicate,
    };
    is_strict(operand, padded)
}

/// Rebuilds a nest of inner joins.
///
/// A stream's rows far outnumber the others', so the others are joined first, as far as they have
/// keys among themselves, and the stream passes through as few joins as it can.
fn inner_join(tree: Tree, mut predicates: Vec<Expr>) -> Tree {
    let (mut inputs, mut terms) = (Vec::new(), Vec::new());
    flatten(tree, &mut inputs, &mut terms);
    terms.append(&mut predicates);
    let inputs = inputs.into_iter().map(|input| {
        let columns = input.columns();
        push_filters(input, take(&mut terms, |term| uses_only(term, &columns)))
    });
    let (mut streams, mut others): (Vec<_>, Vec<_>) = inputs.partition(Tree::has_stream_rows);
    while !others.is_empty() {
        streams.push(join_connected(others.remove(0), &mut others, &mut terms));
    }
    let mut inputs = streams;
    let mut joined = join_connected(inputs.remove(0), &mut inputs, &mut terms);
    while !inputs.is_empty() {
        let next = join_connected(inputs.remove(0), &mut inputs, &mut terms);
        joined = join(joined, next, &mut terms);
    }
    joined.filter(terms)
}

fn flatten(tree: Tree, inputs: &mut Vec<Tree>, terms: &mut Vec<Expr>) {
    match tree.op {
        Op::Join { kind: JoinKind::Inner, on: own, .. } | Op::Filter(own) => {
            tree.inputs.into_iter().for_each(|input| flatten(input, inputs, terms));
            terms.extend(own);
        }
        _ => inputs.push(tree),
    }
}

/// Joins to `tree` each of `rest` that a chain of keys leads to.
fn join_connected(mut tree: Tree, rest: &mut Vec<Tree>, terms: &mut Vec<Expr>) -> Tree {
    loop {
        let left = tree.columns();
        let keys_to = |input: &Tree| {
            let right = input.columns();
            let keys = terms.iter().filter_map(|term| join_key(term, &left, &right));
            keys.map(|(_, right, _)| right.clone()).collect::<Vec<_>>()
        };
        // A join on the input's own primary key cannot multiply rows.
        let by_primary_key = rest.iter().position(|input| input.is_unique_on(&keys_to(input)));
        let by_any_key = || rest.iter().position(|input| !keys_to(input).is_empty());
        let Some(next) = by_primary_key.or_else(by_any_key) else { return tree };
        tree = join(tree, rest.remove(next), terms);
    }
}

fn join(left: Tree, right: Tree, terms: &mut Vec<Expr>) -> Tree {
    let columns = &left.columns() | &right.columns();
    let on = take(terms, |term| uses_only(term, &columns) && !uses_now(term));
    left.join(JoinKind::Inner, right, on)
}

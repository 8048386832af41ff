//! Whether a view can follow a change to the columns of what it reads.

use std::collections::BTreeSet;

use tidemark_base::{RelationId, Result};
use tidemark_catalog::{Catalog, ColumnType, Relation};

use crate::Rules;
use crate::convert::{Converter, Query};
use crate::expr::columns_of;
use crate::normal::{bind, mark_constants};
use crate::tree::{Ids, Op, Tree};

/// The positions of a source on which a view's rows depend.
pub fn used_columns(
    catalog: &Catalog,
    view: &Relation,
    source: RelationId,
) -> Result<BTreeSet<usize>> {
    let rules = Rules::of_view(catalog, view);
    let plan = mark_constants(bind(catalog, view, rules)?.plan)?;
    let (Query { tree, outputs }, mut used) = (Converter::by(rules).query(&plan)?, BTreeSet::new());
    collect(&tree, columns_of(&outputs), source, &mut used);
    Ok(used)
}

fn collect(tree: &Tree, mut needed: Ids, source: RelationId, used: &mut BTreeSet<usize>) {
    let places = |columns: &[_]| {
        Vec::from_iter((0..columns.len()).filter(|&at| needed.contains(&columns[at])))
    };
    let more = match &tree.op {
        Op::Scan { relation, columns } if relation.id == source => {
            return used.extend(places(columns));
        }
        Op::Union { columns, branches } => columns_of(
            places(columns).into_iter().flat_map(|at| branches.iter().map(move |it| &it[at])),
        ),
        Op::Map(added) => {
            columns_of(added.iter().filter(|(id, _)| needed.contains(id)).map(|(_, expr)| expr))
        }
        op => columns_of(op.exprs()),
    };
    needed.extend(more);
    tree.inputs.iter().for_each(|input| collect(input, needed.clone(), source, used));
}

/// The types of a view's columns once a text that it reads may be longer, if its state stays right.
pub fn types_after(before: &Catalog, after: &Catalog, view: RelationId) -> Option<Vec<ColumnType>> {
    // With its columns, it would be given the types that they have.
    let [old, new] = [before, after].map(|catalog| {
        let untyped =
            Relation { columns: Vec::new(), ..Relation::clone(&catalog.relations[&view]) };
        bind(catalog, &untyped, Rules::of_view(before, &untyped)).ok()
    });
    let (old, new) = old.zip(new)?;
    let columns = before.relations[&view].columns.iter().zip(old.columns.iter().zip(&new.columns));
    let types =
        columns.map(
            |(own, (old, new))| {
                if old.data_type == new.data_type { own.data_type } else { new.data_type }
            },
        );
    (old.plan == new.plan).then(|| types.collect())
}

//! A fragment's plan on the wire: a flat list of its operators, each after its inputs.
//!
//! Expressions are in DataFusion's encoding, with our functions inside. Its encoding of whole plans
//! nests, and its decoder follows only 100 levels, which a few joins would use up.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{NullEquality, TableReference};
use datafusion::error::Result as DataFusionResult;
use datafusion::execution::{FunctionRegistry, TaskContext};
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, Expr, Extension, Filter, Join, JoinConstraint, JoinType, Limit,
    LogicalPlan, LogicalPlanBuilder, Projection, ScalarUDF, Sort, SortExpr, SubqueryAlias,
    TableSource, Window,
};
use datafusion_proto::logical_plan::{LogicalExtensionCodec, from_proto, to_proto};
use datafusion_proto::protobuf;
use prost::Message;
use serde::{Deserialize, Serialize};
use tidemark_base::{Error, RelationId, Result, codec};
use tidemark_sql::{Function, error, external};

use super::sieve::{self, Sieve};
use crate::run::Context;
use crate::tables::Source;

/// Protobuf's decoder follows 100 nested messages, and an expression's node takes up to 3.
const MAX_EXPR_DEPTH: usize = 30;
const JOIN_TYPES: [JoinType; 10] = [
    JoinType::Inner,
    JoinType::Left,
    JoinType::Right,
    JoinType::Full,
    JoinType::LeftSemi,
    JoinType::RightSemi,
    JoinType::LeftAnti,
    JoinType::RightAnti,
    JoinType::LeftMark,
    JoinType::RightMark,
];

/// The rows of an earlier stage, until a task decides which of them it reads.
#[derive(Debug)]
pub(crate) struct StageSource {
    pub(crate) stage: usize,
    pub(crate) schema: SchemaRef,
}

impl TableSource for StageSource {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

/// Whether an operator can be part of a fragment.
pub(crate) fn can_send(node: &LogicalPlan) -> bool {
    !matches!(node, LogicalPlan::Join(join) if join.null_aware)
        && node.expressions().iter().all(can_send_expr)
}

pub(crate) fn can_send_expr(expr: &Expr) -> bool {
    fn fits(expr: &Expr, depth: usize) -> bool {
        let is_subquery =
            matches!(expr, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_));
        let mut all_fit = depth > 0 && !is_subquery;
        let _never_fails = expr.apply_children(|child| {
            all_fit = all_fit && fits(child, depth - 1);
            Ok(TreeNodeRecursion::Continue)
        });
        all_fit
    }
    fits(expr, MAX_EXPR_DEPTH)
}

/// An operator, apart from its expressions.
#[derive(Serialize, Deserialize)]
enum Operator {
    Scan {
        name: String,
        table: Table,
        projection: Option<Vec<usize>>,
    },
    Filter,
    Projection,
    Alias(String),
    /// Its expressions are the keys in pairs, and then the filter.
    Join {
        kind: usize,
        nulls_match: bool,
    },
    Aggregate {
        keys: usize,
    },
    Window,
    /// With whether each key ascends, and has its NULLs first.
    Sort {
        orders: Vec<(bool, bool)>,
        fetch: Option<usize>,
    },
    Limit {
        has_skip: bool,
    },
    Unnest,
}

#[derive(Serialize, Deserialize)]
enum Table {
    Relation(RelationId),
    Stage { stage: usize, schema: Bytes },
}

type Wire = Vec<(Operator, Vec<Bytes>)>;

pub(crate) fn encode(plan: &LogicalPlan) -> Result<Bytes> {
    let mut wire = Wire::new();
    encode_into(plan, &mut wire)?;
    Ok(codec::to_vec(&wire).into())
}

fn encode_into(plan: &LogicalPlan, wire: &mut Wire) -> Result<()> {
    plan.inputs().into_iter().try_for_each(|input| encode_into(input, wire))?;
    let unknown = || Error::internal(format!("a fragment cannot hold {}", plan.display()));
    let operator = match plan {
        LogicalPlan::TableScan(scan) => {
            let table = match (Source::of(scan), scan.source.downcast_ref()) {
                (Some(Source::Relation(relation)), _) => Table::Relation(relation.id),
                (_, Some(StageSource { stage, schema })) => {
                    let schema = protobuf::Schema::try_from(&**schema).map_err(Error::internal)?;
                    Table::Stage { stage: *stage, schema: schema.encode_to_vec().into() }
                }
                _ => return Err(unknown()),
            };
            let name = scan.table_name.to_quoted_string();
            Operator::Scan { name, table, projection: scan.projection.clone() }
        }
        LogicalPlan::Filter(_) => Operator::Filter,
        LogicalPlan::Projection(_) => Operator::Projection,
        LogicalPlan::SubqueryAlias(alias) => Operator::Alias(alias.alias.to_quoted_string()),
        LogicalPlan::Join(join) => Operator::Join {
            kind: JOIN_TYPES.iter().position(|kind| *kind == join.join_type).ok_or_else(unknown)?,
            nulls_match: join.null_equality == NullEquality::NullEqualsNull,
        },
        LogicalPlan::Aggregate(it) => Operator::Aggregate { keys: it.group_expr.len() },
        LogicalPlan::Window(_) => Operator::Window,
        LogicalPlan::Sort(sort) => Operator::Sort {
            orders: sort.expr.iter().map(|key| (key.asc, key.nulls_first)).collect(),
            fetch: sort.fetch,
        },
        LogicalPlan::Limit(limit) => Operator::Limit { has_skip: limit.skip.is_some() },
        LogicalPlan::Unnest(_) => Operator::Unnest,
        _ => return Err(unknown()),
    };
    let encode = |expr: &Expr| {
        let message = to_proto::serialize_expr(expr, &Functions(None)).map_err(Error::internal)?;
        Ok(message.encode_to_vec().into())
    };
    wire.push((operator, plan.expressions().iter().map(encode).collect::<Result<_>>()?));
    Ok(())
}

pub(crate) fn decode(plan: &[u8], context: &Context) -> Result<LogicalPlan> {
    let task = &context.lane().task;
    let decode = |expr: &Bytes| {
        let message = protobuf::LogicalExprNode::decode(&expr[..]).map_err(Error::internal)?;
        let functions = Functions(Some(task.clone()));
        from_proto::parse_expr(&message, task, &functions).map_err(Error::internal)
    };
    let mut stack = Vec::new();
    for (operator, exprs) in codec::from_slice::<Wire>(plan)? {
        let exprs = exprs.iter().map(decode).collect::<Result<_>>()?;
        let node = operator.build(exprs, &mut stack, context).map_err(error)?;
        stack.push(node);
    }
    stack.pop().ok_or_else(malformed)
}

fn malformed() -> Error {
    Error::internal("a fragment's plan is malformed")
}

impl Operator {
    fn build(
        self,
        mut exprs: Vec<Expr>,
        stack: &mut Vec<LogicalPlan>,
        context: &Context,
    ) -> DataFusionResult<LogicalPlan> {
        let missing = || external(malformed());
        let mut input = || stack.pop().map(Arc::new).ok_or_else(missing);
        Ok(match self {
            Self::Scan { name, table, projection } => {
                let source = table.source(context).map_err(external)?;
                LogicalPlanBuilder::scan_with_filters(name, source, projection, exprs)?.build()?
            }
            Self::Filter => {
                LogicalPlan::Filter(Filter::try_new(exprs.pop().ok_or_else(missing)?, input()?)?)
            }
            Self::Projection => LogicalPlan::Projection(Projection::try_new(exprs, input()?)?),
            Self::Alias(name) => {
                LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input()?, name)?)
            }
            Self::Join { kind, nulls_match } => {
                let (right, left) = (input()?, input()?);
                let (pairs, filter) = exprs.as_chunks();
                let on = pairs.iter().cloned().map(|[left, right]| (left, right)).collect();
                let kind = *JOIN_TYPES.get(kind).ok_or_else(missing)?;
                let nulls = match nulls_match {
                    true => NullEquality::NullEqualsNull,
                    false => NullEquality::NullEqualsNothing,
                };
                let (filter, constraint) = (filter.first().cloned(), JoinConstraint::On);
                LogicalPlan::Join(Join::try_new(
                    left, right, on, filter, kind, constraint, nulls, false,
                )?)
            }
            Self::Aggregate { keys } => {
                let calls = exprs.split_off(keys.min(exprs.len()));
                LogicalPlan::Aggregate(Aggregate::try_new(input()?, exprs, calls)?)
            }
            Self::Window => LogicalPlan::Window(Window::try_new(exprs, input()?)?),
            Self::Sort { orders, fetch } => {
                let keys = exprs.into_iter().zip(orders);
                let keys =
                    keys.map(|(key, (asc, nulls_first))| SortExpr::new(key, asc, nulls_first));
                LogicalPlan::Sort(Sort { expr: keys.collect(), input: input()?, fetch })
            }
            Self::Unnest => {
                let lists = exprs.iter().filter_map(|list| list.try_as_col().cloned());
                tidemark_sql::unnested(input()?, lists.collect())?
            }
            Self::Limit { has_skip } => {
                let mut bounds = exprs.into_iter().map(Box::new);
                let skip = if has_skip { bounds.next() } else { None };
                LogicalPlan::Limit(Limit { skip, fetch: bounds.next(), input: input()? })
            }
        })
    }
}

impl Table {
    fn source(self, context: &Context) -> Result<Arc<dyn TableSource>> {
        Ok(match self {
            Self::Relation(id) => {
                Arc::new(Source::Relation(context.snapshot()?.catalog.get(id)?.clone()))
            }
            Self::Stage { stage, schema } => {
                let schema = protobuf::Schema::decode(schema).map_err(Error::internal)?;
                let schema = Schema::try_from(&schema).map_err(Error::internal)?.into();
                Arc::new(StageSource { stage, schema })
            }
        })
    }
}

/// Encodes the functions that a name alone does not give. Decoding needs those that it does.
#[derive(Debug)]
struct Functions(Option<Arc<TaskContext>>);

impl LogicalExtensionCodec for Functions {
    fn try_decode(
        &self,
        _: &[u8],
        _: &[LogicalPlan],
        _: &TaskContext,
    ) -> DataFusionResult<Extension> {
        Err(external(malformed()))
    }

    fn try_encode(&self, _: &Extension, _: &mut Vec<u8>) -> DataFusionResult<()> {
        Err(external(malformed()))
    }

    fn try_decode_table_provider(
        &self,
        _: &[u8],
        _: &TableReference,
        _: SchemaRef,
        _: &TaskContext,
    ) -> DataFusionResult<Arc<dyn TableProvider>> {
        Err(external(malformed()))
    }

    fn try_encode_table_provider(
        &self,
        _: &TableReference,
        _: Arc<dyn TableProvider>,
        _: &mut Vec<u8>,
    ) -> DataFusionResult<()> {
        Err(external(malformed()))
    }

    fn try_decode_udf(&self, name: &str, bytes: &[u8]) -> DataFusionResult<Arc<ScalarUDF>> {
        let function = match name {
            sieve::NAME => codec::from_slice::<Sieve>(bytes).map(|it| Arc::new(it.into())),
            _ => codec::from_slice(bytes).map(Function::into_udf),
        };
        function.map_err(external)
    }

    fn try_encode_udf(&self, udf: &ScalarUDF, out: &mut Vec<u8>) -> DataFusionResult<()> {
        match udf.inner().downcast_ref::<Sieve>() {
            Some(sieve) => *out = codec::to_vec(sieve),
            None => out.extend(Function::from_udf(udf).iter().flat_map(codec::to_vec)),
        }
        Ok(())
    }

    fn try_decode_udaf(&self, name: &str, _: &[u8]) -> DataFusionResult<Arc<AggregateUDF>> {
        if name == tidemark_sql::running_text().name() {
            return Ok(tidemark_sql::running_text());
        }
        let task = self.0.as_ref().ok_or_else(|| external(malformed()))?;
        task.udaf(name).map(tidemark_sql::recomputed)
    }

    fn try_encode_udaf(&self, udaf: &AggregateUDF, out: &mut Vec<u8>) -> DataFusionResult<()> {
        out.extend(tidemark_sql::is_recomputed(udaf).then_some(1));
        Ok(())
    }
}

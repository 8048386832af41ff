//! FROM: tables, subqueries, functions and joins.

use datafusion::sql::sqlparser::ast::{
    Join, JoinConstraint, JoinOperator, ObjectName, TableAlias, TableAliasColumnDef, TableFactor,
    TableFunctionArgs, TableWithJoins,
};
use tidemark_base::{Error, Result};

use super::Parser;
use super::lexer::Token;

type JoinKind = fn(JoinConstraint) -> JoinOperator;

const JOINS: [(&str, JoinKind); 8] = [
    ("join", JoinOperator::Join),
    ("inner join", JoinOperator::Inner),
    ("left join", JoinOperator::Left),
    ("left outer join", JoinOperator::LeftOuter),
    ("right join", JoinOperator::Right),
    ("right outer join", JoinOperator::RightOuter),
    ("full join", JoinOperator::FullOuter),
    ("full outer join", JoinOperator::FullOuter),
];

/// Each with whether it keeps the left rows that have no match.
const AS_OF_JOINS: [(&str, bool); 4] = [
    ("asof join", false),
    ("asof inner join", false),
    ("asof left join", true),
    ("asof left outer join", true),
];

pub(super) fn alone(relation: TableFactor) -> TableWithJoins {
    TableWithJoins { relation, joins: Vec::new() }
}

pub(super) fn table(name: ObjectName, alias: Option<TableAlias>) -> TableFactor {
    table_or_function(name, None, false, alias)
}

fn table_or_function(
    name: ObjectName,
    args: Option<TableFunctionArgs>,
    with_ordinality: bool,
    alias: Option<TableAlias>,
) -> TableFactor {
    TableFactor::Table {
        name,
        alias,
        args,
        with_hints: Vec::new(),
        version: None,
        with_ordinality,
        partitions: Vec::new(),
        json_path: None,
        sample: None,
        index_hints: Vec::new(),
    }
}

impl Parser<'_> {
    pub(super) fn joined_table(&mut self) -> Result<TableWithJoins> {
        self.nested(|parser| {
            let mut tables = alone(parser.factor()?);
            loop {
                tables.joins.push(if parser.is_as_of() {
                    parser.as_of_join()?
                } else if let Some((relation, join_operator)) = parser.join()? {
                    Join { relation, global: false, join_operator }
                } else {
                    return Ok(tables);
                });
            }
        })
    }

    fn is_as_of(&self) -> bool {
        !self.is_lax && { *self }.choice(AS_OF_JOINS).is_some()
    }

    /// The tree has no place for its LEFT, so `global` says that.
    fn as_of_join(&mut self) -> Result<Join> {
        let (global, relation) = (self.choice(AS_OF_JOINS) == Some(true), self.factor()?);
        self.refuse("using", "USING in an ASOF JOIN")?;
        self.expect_words("on")?;
        let (match_condition, constraint) = (self.expr()?, JoinConstraint::None);
        Ok(Join {
            relation,
            global,
            join_operator: JoinOperator::AsOf { match_condition, constraint },
        })
    }

    fn join(&mut self) -> Result<Option<(TableFactor, JoinOperator)>> {
        if self.words("cross join") {
            return Ok(Some((self.factor()?, JoinOperator::CrossJoin(JoinConstraint::None))));
        }
        if self.words("natural") {
            let kind = self.choice(JOINS).ok_or_else(|| self.unexpected())?;
            return Ok(Some((self.factor()?, kind(JoinConstraint::Natural))));
        }
        let Some(kind) = self.choice(JOINS) else { return Ok(None) };
        // Joins before the condition belong to the right side.
        let right = match self.joined_table()? {
            tables if tables.joins.is_empty() => tables.relation,
            tables => TableFactor::NestedJoin { table_with_joins: tables.into(), alias: None },
        };
        if let Some(condition) = self.clause("on", Self::expr)? {
            return Ok(Some((right, kind(JoinConstraint::On(condition)))));
        }
        self.expect_words("using")?;
        let columns = self.group(Self::name)?;
        // The tree has no place for an alias of the merged columns, so it qualifies each of them.
        let alias = self.clause("as", Self::name)?;
        let qualified = |column| Vec::from_iter(alias.clone().into_iter().chain([column])).into();
        Ok(Some((right, kind(JoinConstraint::Using(columns.into_iter().map(qualified).collect())))))
    }

    fn factor(&mut self) -> Result<TableFactor> {
        let lateral = self.words("lateral");
        if self.is(b'(') {
            let mut factor = self.enclosed(|parser| parser.enclosed_factor(lateral))?;
            if let TableFactor::Derived { alias, .. } | TableFactor::NestedJoin { alias, .. } =
                &mut factor
            {
                *alias = self.optional_alias()?;
            }
            return Ok(factor);
        }
        self.refuse("rows from", "ROWS FROM")?;
        self.refuse("xmltable", "XMLTABLE")?;
        // As in `FROM current_date` or `FROM cast(1 AS int)`.
        let is_keyword = matches!(self.token, Token::Word(_)) && !self.is_name() && !self.is_lax;
        if is_keyword && { *self }.operand().is_ok() {
            return Err(Error::unsupported("a function of one value in FROM"));
        }
        let name = self.relation()?;
        if !self.is(b'(') && !lateral {
            let alias = self.optional_alias()?;
            self.refuse("tablesample", "TABLESAMPLE")?;
            return Ok(table(name, alias));
        }
        let args = self.arguments()?.args;
        let with_ordinality = self.words("with ordinality");
        if self.is_word("as") && self.ahead().is(b'(') {
            return Err(Error::unsupported("a list of column definitions in FROM"));
        }
        let alias = self.optional_alias()?;
        // A function sees the earlier entries with or without LATERAL.
        let args = Some(TableFunctionArgs { args, settings: None });
        Ok(table_or_function(name, args, with_ordinality, alias))
    }

    /// A subquery or a join. Either may itself begin with a parenthesis.
    fn enclosed_factor(&mut self, lateral: bool) -> Result<TableFactor> {
        let subquery = match self.is_query() || lateral {
            true => self.query()?,
            false => match self.joined_table()? {
                tables if !tables.joins.is_empty() => {
                    let table_with_joins = tables.into();
                    return Ok(TableFactor::NestedJoin { table_with_joins, alias: None });
                }
                tables => match tables.relation {
                    TableFactor::Derived { subquery, alias: None, .. } => {
                        self.query_from(subquery)?
                    }
                    joined @ TableFactor::NestedJoin { alias: None, .. } => return Ok(joined),
                    _ => return Err(self.unexpected()),
                },
            },
        };
        Ok(TableFactor::Derived { lateral, subquery, alias: None, sample: None })
    }

    /// A table's name. No table inherits, so `ONLY t` and `t *` are both `t`.
    pub(super) fn relation(&mut self) -> Result<ObjectName> {
        if self.words("only") && self.is(b'(') {
            return self.enclosed(Self::qualified_name);
        }
        let name = self.qualified_name()?;
        self.take(Token::Operator("*"));
        Ok(name)
    }

    fn optional_alias(&mut self) -> Result<Option<TableAlias>> {
        let is_bare = self.is_name() && !self.is_as_of() || { *self }.text_as_alias().is_some();
        if self.words("as") || is_bare { self.alias().map(Some) } else { Ok(None) }
    }

    /// A name, and perhaps names for the columns.
    pub(super) fn alias(&mut self) -> Result<TableAlias> {
        let name = self.text_as_alias().map_or_else(|| self.name(), Ok)?;
        let columns = self.optional_group(|parser| {
            let name = parser.name()?;
            if !parser.is(b',') && !parser.is(b')') {
                parser.data_type()?;
                return Err(Error::unsupported("a list of column definitions in FROM"));
            }
            Ok(TableAliasColumnDef { name, data_type: None })
        })?;
        Ok(TableAlias { explicit: true, name, columns, at: None })
    }
}
